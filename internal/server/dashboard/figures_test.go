package dashboard

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestALagThatStillGrowsIsMarked(t *testing.T) {
	var all tally
	all.add(new(wire.Pulse), []meter.Lag{{Time: 5 * time.Second, Growing: true}, {Time: time.Millisecond}, {Time: time.Millisecond}})
	if got, want := *all.finish().Lag, (Spread{P50: time.Millisecond, P99: 5 * time.Second, P99Growing: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestCutKeysAreMarkedAndNotAddedUp(t *testing.T) {
	keys := keyLoads([]*wire.Pulse{{Traffic: wire.Traffic{Period: time.Second, HotKeys: []wire.HotKey{
		{Key: []byte("k"), Whole: 1, Reads: 10, Samples: minKeySamples}, {Key: []byte("k"), Whole: 2, Reads: 10, Samples: minKeySamples},
	}}}})
	if len(keys) != 2 || !keys[0].Cut || keys[0].Reads != 10 {
		t.Errorf("got %+v", keys)
	}
}

func TestAPageThatIsReopenedMeasuresAnew(t *testing.T) {
	f := startFake(t, 3, 1)
	f.staleAnswers.Store(3)
	_, server := f.dashboard(t)
	o, _ := await(t, server.URL+"/api/overview", func(o Overview) bool { return o.Total.Up == 3 })
	if o.Total.Writes != writesEach {
		t.Errorf("got %v writes a second, want %v", o.Total.Writes, writesEach)
	}
}
