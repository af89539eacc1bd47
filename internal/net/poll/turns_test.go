package poll

import (
	"sync"
	"testing"
)

// Every turn blocks until all connections are in one, so each must begin without the ones before it.
func TestATurnThatBlocksHoldsUpNoOther(t *testing.T) {
	const conns, most = 100, 7
	var begun sync.WaitGroup
	begun.Add(conns)
	served := make(chan int, conns)
	turns := NewTurns(most, func(ready []int) {
		if len(ready) == 0 || len(ready) > most {
			t.Errorf("a turn has %d connections", len(ready))
		}
		begun.Add(-len(ready))
		begun.Wait()
		for _, c := range ready {
			served <- c
		}
	})
	for c := range conns {
		turns.Add(c)
	}
	seen := map[int]bool{}
	for range conns {
		seen[<-served] = true
	}
	if len(seen) != conns {
		t.Errorf("%d of %d connections were served", len(seen), conns)
	}
}
