package admit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestARecoveringNodeLetsFewClientsIn(t *testing.T) {
	h, began := NewHandshakes(func() bool { return true }), time.Now()
	for range runtime.NumCPU() + 1 {
		if err := h.Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < recoveringGap {
		t.Errorf("a place was free again after %v", took)
	}
}

func TestClientsThatCannotBeToldToWaitLeaveTurnsToTheLine(t *testing.T) {
	const crowd = 200
	h := NewHandshakes(func() bool { return false })
	h.places = make(chan struct{}, 1)
	h.places <- struct{}{}
	var admitted atomic.Int32
	var all, started sync.WaitGroup
	defer all.Wait()
	for range crowd {
		started.Add(1)
		all.Go(func() {
			if started.Done(); h.Wait(t.Context()) == nil {
				admitted.Add(1)
			}
		})
	}
	started.Wait()
	<-h.places
	if !h.Take(t.Context()) || admitted.Load() > crowd*3/4 {
		t.Errorf("the line waited for %d others", admitted.Load())
	}
}
