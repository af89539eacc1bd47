package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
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
	o.Fit(0, 0)
	o.await("the log to shrink", func() bool { return o.size() < before })
	grow() // Its last segments were made for a larger budget.
	o.await("the least budget", func() bool { return o.size() <= minBudget })
	o.Fit(freeShare*DefaultBudget, 0)
	if grow(); o.size() < 4*minBudget {
		t.Fatalf("with room again, the log keeps only %d bytes", o.size())
	}
	o.expect(m)
}

// Before a segment goes, every shard's base is written again. With this many shards, that is more than a segment.
func TestTrimmingFreesMoreThanItWrites(t *testing.T) {
	o := newOwner(t).open(vfs.NewMem(), minBudget)
	defer o.Close()
	const entryBytes, entries = 1 << 14, 3 * minBudget >> 14
	m := model{}
	for id := range shard.ID(shard.MaxShards) {
		if id > 0 {
			o.Append(id, []shard.Entry{entryAfter(shard.Point{}, 1, 1)})
			o.Commit(id, 1)
			o.setDurable(id, 1)
		}
	}
	for i := 0; i < entries && o.size() < 4*minBudget; i++ {
		m.extend(o.Log, 0, entryBytes)
		o.setDurable(0, m[0].end())
		o.sync()
	}
	o.await("the budget", func() bool { return o.size() <= minBudget || o.size() > 4*minBudget })
	if size := o.size(); size > 2*minBudget {
		t.Fatalf("the log has grown to %d bytes", size)
	}
}
