package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The nodes are back before the control store has elected a leader. The members use that time to dial the whole
// group, so what is left is one trip to the store, one to the followers, and the swaps.
func TestS9AGroupRecoversSoonAfterItsStore(t *testing.T) {
	t.Parallel()
	x := newTimeline(t, 8, 0)
	x.withheld = 0.9
	x.store.keepVisiting()
	x.advance(time.Second / 2)
	for _, n := range x.nodes {
		n.cutPower(false)
	}
	x.store.down = true
	x.advance(time.Second)
	for _, n := range x.nodes {
		n.start()
	}
	x.advance(2 * time.Second)
	x.store.down, x.faultAt = false, x.now
	x.store.restart(func([]shard.Config) int { return 0 })
	x.watchSteps()
	for x.err == nil && x.writable() < 100 && x.now.sub(x.faultAt) < 10*time.Second {
		x.advance(sampleEvery)
	}
	took := x.now.sub(x.faultAt)
	t.Logf("writable after %v, with the steps %v", took, x.steps)
	if x.err != nil || took > 1100*time.Millisecond || x.sets() != 1 {
		t.Errorf("%d sync sets took writes %v after the store's return: %v", x.sets(), took, x.err)
	}
}
