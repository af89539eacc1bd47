package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
)

// A rebuild of the control store believes a copy that is not marked, and this one lacks the end of its log.
func TestS11AHalfErasedCopyDoesNotSpeakForItsDisk(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5, shards: 1, fanout: 2})
	c.snapshotTime = time.Hour // The state outlasts the log by up to that.
	p, leaving := c.newPlanner(), c.holders(0)[0]
	c.newLoad(10*time.Millisecond, 10)
	c.advance(time.Second)
	leaving.disk.flushState()
	c.advance(time.Second)
	p.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, leaving.ID) })
	if !c.await(time.Minute, lookEvery, func() bool { return leaving.disk.logs[0].last() == 0 }) {
		t.Fatalf("the log is not erased: %s", p.undone())
	}
	c.advance(100 * time.Millisecond)
	leaving.cutPower(false)
	if leaving.start(); len(leaving.disk.stored()) == 0 {
		t.Fatal("the state is erased too")
	}
	if seats := leaving.process.core.Seats()[0]; !seats.Refilled {
		t.Errorf("the copy passes for a whole one: %+v", seats)
	}
}
