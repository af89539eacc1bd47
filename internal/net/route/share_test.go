package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAClientKeepsInFlightWhatAFloodedPrimaryHasLetItKeep(t *testing.T) {
	t.Parallel()
	const sent, refused = 10, 6
	r := newFakeCluster(t).dialDirect(t, Options{})
	must(t, r, putIn(0))
	r.mu.Lock()
	defer r.unlock()
	p, now := r.primary(0), r.now()
	p.flood.heardAt = now // So it retries none.
	var open []wire.CallID
	fill := func() (started int) {
		for ; started < sent && r.floodRefusal(0, now) == nil; started++ {
			c := r.newCall(putIn(0), Plan{}, make(waiter, 1), now)
			open = append(open, c.id)
			r.start(c, now)
		}
		return started
	}
	answer := func(count int, why wire.Refusal) {
		for _, id := range open[:count] {
			r.answered(p, &wire.Response{Call: id, Verb: wire.Change, Refusal: why}, now)
		}
		open = open[count:]
	}
	fill()
	answer(refused, *ErrFlood)
	if now = now.Add(2 * keptQueue); fill() != 0 {
		t.Fatal("it sent more before any was confirmed")
	}
	if answer(2, wire.Refusal{}); fill() != 2 {
		t.Error("two answers did not make room for two writes")
	}
	if now = now.Add(limitLife); fill() != sent {
		t.Error("the limit outlasted the flood")
	}
}
