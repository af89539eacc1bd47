package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpenDoesNotReadWhatTheStateHolds(t *testing.T) {
	readsToOpen := func(entries int) int64 {
		fs, m := vfs.NewMem(), model{}
		o := newOwner(t).open(fs, 0)
		for range entries {
			m.extend(o.Log, 0, 1<<16)
		}
		o.setDurable(0, m[0].end())
		must(t, o.Close())
		var reads atomic.Int64
		o.open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
			}
			return nil
		})), 0)
		defer o.Close()
		return reads.Load()
	}
	if short, long := readsToOpen(50), readsToOpen(400); long > 2*short {
		t.Errorf("eight times the log takes %d reads, against %d", long, short)
	}
}
