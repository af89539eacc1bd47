package sim

import (
	"testing"
	"time"
)

func TestF5AClockCheckPassesNoStopThatItHasNotFound(t *testing.T) {
	for _, id := range []int{0, 1, 4} {
		c := calmCluster(t, shape{nodes: 5})
		n := c.nodes[id]
		n.freeze()
		c.advance(3 * time.Second)
		n.resume()
		core, woke := n.process.core, n.process.now()
		if check := core.ClockCheck(); check.Through > woke {
			t.Fatalf("%s has %+v before any host has answered", n.ID, check)
		}
		if !c.await(time.Second, watchStep/10, func() bool { return core.ClockCheck().Through > woke }) {
			t.Fatalf("%s has no new check: %v", n.ID, c.err)
		}
		if check := core.ClockCheck(); check.StoppedAt < woke {
			t.Errorf("%s woke at %v, and has %+v", n.ID, woke, check)
		}
	}
}
