package meter

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestFullnessIsTheMeanOfTheLastFiveMinutes(t *testing.T) {
	var f Fullness
	times := wire.ProcessorTimes{Processors: "p", Count: 2}
	pass := func(d time.Duration, worked, stolen time.Duration) float64 {
		for range d / time.Second {
			times.Lived, times.Worked, times.Stolen = times.Lived+time.Second, times.Worked+worked, times.Stolen+stolen
			f.Note(times)
		}
		return f.Share()
	}
	if got := pass(4*time.Minute, time.Second, time.Second/2); got != 0 {
		t.Errorf("after four minutes it is %v", got)
	}
	if got := pass(2*time.Minute, time.Second, time.Second/2); got != 0.75 {
		t.Errorf("after six it is %v", got)
	}
	if got := pass(6*time.Minute, time.Second/2, 0); got != 0.25 || len(f.readings) > 12 {
		t.Errorf("after the load it is %v, from %d readings", got, len(f.readings))
	}
}
