package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each segment costs syncs, and a slow disk is what makes batches large.
func TestALargeBatchTakesFewSegments(t *testing.T) {
	fs := vfs.NewCrashableMem()
	o, m := newOwner(t).open(fs, modelBudget), model{}
	before := len(o.store.list())
	m.extend(o.Log, 0, 6*int(o.store.maxSectors())*sectorBytes)
	o.sync()
	if added := len(o.store.list()) - before; added > 2 { // The second is added ahead of need.
		t.Errorf("a batch of six segments' size added %d", added)
	}
	must(t, o.Close())
	o.open(powerLoss(fs), modelBudget).expect(m)
	must(t, o.Close())
}
