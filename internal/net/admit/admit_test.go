package admit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// On one thread, a goroutine that yields runs again once all that are runnable
// have. So the turns taken meanwhile are those that a ping would wait behind.
func TestCrowdSleepsInLineAndNotInTheScheduler(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 2000
	line := &Line{places: make(chan struct{}, leastPlaces)}
	var turns atomic.Int64
	var all sync.WaitGroup
	for range crowd {
		all.Go(func() {
			turn := line.Turn()
			turn.Begin(yieldBytes / 2)
			turns.Add(1)
			turn.End()
		})
	}
	for last := int64(0); last < crowd; last = turns.Load() {
		if runtime.Gosched(); turns.Load()-last > crowd/4 {
			t.Errorf("waited behind %d turns", turns.Load()-last)
		}
	}
	all.Wait()
}

func TestSmallRequestsDoNotWait(t *testing.T) {
	turn := (&Line{places: make(chan struct{})}).Turn()
	if turn.Begin(SmallBytes); turn.held {
		t.Error("a small request took a place")
	}
	turn.End()
}
