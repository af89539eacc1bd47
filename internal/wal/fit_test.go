package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheLogGivesSpaceBackToAFillingDisk(t *testing.T) {
	o, m := newOwner(t).open(vfs.NewMem(), 0), model{}
	defer o.Close()
	grow := func() {
		for range 4 * minBudget >> 16 {
			m.extend(o.Log, 0, 1<<16)
			o.sync()
		}
		o.setDurable(0, m[0].end())
	}
	grow()
	before := o.size()
	o.Fit(0)
	o.await("the log to shrink", func() bool { return o.size() < before })
	grow() // Its last segments were made for a larger budget.
	o.await("the least budget", func() bool { return o.size() <= minBudget })
	o.Fit(freeShare * DefaultBudget)
	if grow(); o.size() < 4*minBudget {
		t.Fatalf("with room again, the log keeps only %d bytes", o.size())
	}
	o.expect(m)
}
