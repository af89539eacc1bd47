package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recycledLog is a log whose last batch went over an older segment's sectors.
type recycledLog struct {
	before, after       image // That batch. Only before's head is durable.
	earlier, model      model
	batchFrom, batchEnd sectorNumber
}

func newRecycledLog(t *testing.T) *recycledLog {
	r, fs := &recycledLog{}, vfs.NewCrashableMem()
	o := newOwner(t).open(fs, modelBudget)
	o.churn(&r.model)
	for range 200 {
		o.awaitBudget()
		r.batchFrom = address(o.End()).sector()
		if g, ok := o.store.find(r.batchFrom); ok && g.shift != 0 && r.batchFrom > g.first && r.batchFrom+8 < g.end {
			break
		}
		r.model.extend(o.Log, 0, 1000)
		o.sync()
		o.setDurable(0, r.model[0].end())
	}
	must(t, o.Close())
	r.before, r.earlier = imageOf(t, fs), r.model
	// With a larger budget nothing more is trimmed, so the next batch is the only write.
	o.open(fs, 4*modelBudget)
	r.batchFrom = address(o.End()).sector()
	r.model.extend(o.Log, 1, 1200)
	o.sync()
	r.batchEnd = address(o.End()).sector()
	must(t, o.Close())
	r.after = imageOf(t, fs)
	if _, b := r.before.sector(r.batchEnd - 1); sector(b).blank() {
		t.Fatalf("the last batch went over zeros, so no file was used again")
	}
	return r
}

// revert puts back what a sector held before the last batch.
func (r *recycledLog) revert(files image, n sectorNumber) {
	_, b := files.sector(n)
	_, old := r.before.sector(n)
	copy(b, old)
}

func TestATornBatchOverOldSectorsIsNoDamage(t *testing.T) {
	r := newRecycledLog(t)
	sectors := r.batchEnd - r.batchFrom
	for lost := range 1 << sectors {
		files := r.after.clone()
		files[headName] = bytes.Clone(r.before[headName])
		for i := range sectors {
			if lost>>i&1 == 1 {
				r.revert(files, r.batchFrom+i)
			}
		}
		want := r.earlier
		if lost == 0 {
			want = r.model
		}
		o := newOwner(t).open(files.mount(t), 4*modelBudget)
		o.setDurable(0, want[0].end())
		o.expect(want)
		must(t, o.Close())
	}
}

func TestDamageOverOldSectorsIsFound(t *testing.T) {
	r := newRecycledLog(t)
	for name, damage := range map[string]func(image){
		"a synced sector has its old bytes again": func(files image) { r.revert(files, r.batchEnd-1) },
		"a bit of the last sector is flipped": func(files image) {
			files[headName] = bytes.Clone(r.before[headName])
			_, b := files.sector(r.batchEnd - 1)
			b[100] ^= 1
		},
	} {
		files := r.after.clone()
		damage(files)
		o := newOwner(t).open(files.mount(t), 4*modelBudget)
		if must(t, o.Close()); len(o.repairs) != 1 {
			t.Errorf("%s: repairs %v, want one", name, o.repairs)
		}
	}
}
