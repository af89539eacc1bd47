package admit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARecoveringNodeLetsFewClientsIn(t *testing.T) {
	h, began := NewHandshakes(func() bool { return true }), time.Now()
	for range runtime.NumCPU() + 1 {
		if err := h.Wait(t.Context(), func() bool { return false }); err != nil {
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
			if started.Done(); h.Wait(t.Context(), func() bool { return false }) == nil {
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

func TestAMemberTakesFewSpareClientsOnlyWhileForwardersReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 2000
		h := NewHandshakes(func() bool { return false })
		wantAdmitted := func(when string, want int) {
			got := 0
			for range crowd {
				if h.AdmitsSpare() {
					got++
				}
			}
			if got != want {
				t.Errorf("%s, it took %d, want %d", when, got, want)
			}
		}
		wantAdmitted("at its start", 0)
		time.Sleep(settleFor)
		for range 3 {
			time.Sleep(time.Second)
			h.Forwarded()
			wantAdmitted("beside a forwarder", sparesPerSecond)
		}
		time.Sleep(forwardedFor)
		wantAdmitted("with its forwarders cut off", crowd)
	})
}

func TestAClientThatHasGoneTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := NewHandshakes(func() bool { return false }), time.Now()
		for range 1000 {
			if h.Wait(t.Context(), func() bool { return true }) == nil {
				t.Fatal("it was let in")
			}
		}
		h.Outwait()
		if time.Since(began) > 0 {
			t.Errorf("the clients behind them waited %v", time.Since(began))
		}
	})
}
