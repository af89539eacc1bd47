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
		if check := core.ClockCheck(); min(check.StoppedAt, check.Pauses.FoundAt) < woke {
			t.Errorf("%s woke at %v, and has %+v", n.ID, woke, check)
		}
	}
}

func TestF5AStopIsSuspectedIfEveryPeerHasRestarted(t *testing.T) {
	c := calmCluster(t, shape{nodes: 5})
	n := c.nodes[4]
	n.freeze()
	for _, other := range c.nodes[:4] {
		other.kill()
		other.start()
	}
	c.advance(6 * time.Second)
	n.wallSkew = -6 * time.Second // So its wall clock shows nothing either.
	n.resume()
	core, woke := n.process.core, n.process.now()
	if !c.await(5*time.Second, watchStep, func() bool { return core.ClockCheck().Through > woke }) {
		t.Fatalf("%s has no new check: %v", n.ID, c.err)
	}
	if check := core.ClockCheck(); max(check.Pauses.FoundAt, check.Pauses.SuspectAt) < woke {
		t.Errorf("%s woke at %v, and has %+v", n.ID, woke, check)
	}
}

func TestF5ARollingRestartRaisesNoSuspicion(t *testing.T) {
	c := calmCluster(t, shape{nodes: 5})
	n := c.nodes[4]
	core, began := n.process.core, n.process.now()
	for _, other := range c.nodes[:4] {
		other.kill()
		other.start()
		c.advance(3 * time.Second)
	}
	if check := core.ClockCheck(); check.Through < n.process.now().Add(-2*time.Second) || max(check.Pauses.FoundAt, check.Pauses.SuspectAt) > began {
		t.Errorf("%s has %+v since %v", n.ID, check, began)
	}
}
