package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
)

func TestOnlyTheSnapshotThatWritesWaitForIsUrgent(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 5})
	a := c.byID["a"]
	a.disk.keep, a.disk.flushes, c.snapshotTime = 0, 1, time.Hour
	c.newLoad(20*time.Millisecond, 10)
	c.advance(3 * time.Second)
	if got := a.process.core.Urgency(0, "f1"); got != core.Ordinary {
		t.Errorf("a healthy primary ranks a snapshot as %d", got)
	}
	empty := c.nodes[1:]
	for _, n := range empty {
		n.wipe()
		n.start()
	}
	c.advance(3 * time.Second)
	urgent := 0
	for _, n := range empty {
		giving, taking := a.process.core.Urgency(0, n.ID), n.process.core.Urgency(0, n.ID)
		if giving == core.Urgent && taking == core.Urgent {
			urgent++
		} else if giving != core.Yielding {
			t.Errorf("the primary ranks the snapshot of %s as %d, and that node as %d", n.ID, giving, taking)
		}
	}
	if urgent != 1 {
		t.Errorf("%d snapshots are urgent:%s", urgent, c.describe(0))
	}
}
