package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestForgetDropsWhatWasSealedAndIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	o := newOwner(t).open(fs, DefaultBudget)
	var m model
	extend := func() {
		for i := range 3 * testShards {
			m.extend(o.Log, shard.ID(i%testShards), 100)
		}
	}
	extend()
	sealed, err := o.Seal(t.Context())
	must(t, err)
	extend()
	o.setDurable(0, 6)
	o.setDurable(1, 2)
	must(t, o.Forget(t.Context(), sealed))
	must(t, o.Forget(t.Context(), 1<<60))
	o.sync()
	crashed := powerLoss(fs)
	must(t, o.Close())

	o.open(crashed, DefaultBudget)
	defer o.Close()
	if got := o.snapshot(); !o.matches(got, m) || len(o.repairs) > 0 {
		t.Errorf("got %v and the repairs %v, want the ends of %v", got, o.repairs, m)
	}
	for id, want := range []shard.Position{3, 2, 0} {
		if got := o.Extent(shard.ID(id)).Base.Position; got != want {
			t.Errorf("shard %d starts after %d, want %d", id, got, want)
		}
	}
	if first := o.store.list()[0].first.address(); first != address(sealed) {
		t.Errorf("the files start at %d, want %d", first, sealed)
	}
}
