package meter

import (
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// FullnessOver is the time over which a Fullness is the mean.
const FullnessOver = 5 * time.Minute

// Fullness follows how much of a node's processors has been taken. It needs no timer, since it keeps
// some of the readings that the planner asks for.
type Fullness struct {
	mu       sync.Mutex
	readings []wire.ProcessorTimes // Oldest first, and a tenth of FullnessOver apart or more.
	share    float64
}

// Share returns what was taken in the FullnessOver before the last reading. It is zero until that is known.
func (f *Fullness) Share() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.share
}

// Note takes a reading.
func (f *Fullness) Note(now wire.ProcessorTimes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.readings) == 0 || now.Lived-f.readings[len(f.readings)-1].Lived >= FullnessOver/10 {
		f.readings = append(f.readings, now)
	}
	for len(f.readings) > 1 && now.Lived-f.readings[1].Lived >= FullnessOver {
		f.readings = f.readings[1:]
	}
	f.share = 0
	if times, same := now.Since(f.readings[0]); same && times.Lived >= FullnessOver {
		f.share = times.Taken()
	}
}
