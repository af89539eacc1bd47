package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/knownbug"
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

func TestF5AStopIsFoundAlthoughEveryPeerHasRestarted(t *testing.T) {
	bug := knownbug.Open(t, "restarted-peers-hide-the-pause")
	c := calmCluster(t, shape{nodes: 5})
	n := c.nodes[4]
	n.freeze()
	for _, other := range c.nodes[:4] {
		other.kill()
		other.start()
	}
	c.advance(6 * time.Second)
	n.resume()
	core, woke := n.process.core, n.process.now()
	c.await(5*time.Second, watchStep, func() bool { return core.ClockCheck().Through > woke })
	if check := core.ClockCheck(); check.Through > woke && check.StoppedAt < woke {
		bug.Errorf("%s woke at %v, and has %+v", n.ID, woke, check)
	}
}
