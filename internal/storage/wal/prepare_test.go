package wal

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestPreparedEntriesAreReadWithoutTheDevice(t *testing.T) {
	var device sync.RWMutex
	var reads atomic.Int64
	o := newOwner(t).open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			device.RLock()
			defer device.RUnlock()
			reads.Add(1)
		}
		return nil
	})), DefaultBudget)
	defer o.Close()
	var m model
	for range 9 {
		m.extend(o.Log, 0, 100)
	}
	o.sync()

	device.Lock()
	upTo := o.Prepare(0, 3, 7, 1<<20)
	if device.Unlock(); upTo != 3 {
		t.Fatalf("entries up to %d are ready while the device hangs", upTo)
	}
	for ; upTo == 3; time.Sleep(time.Millisecond) {
		upTo = o.Prepare(0, 3, 7, 1<<20)
	}
	before := reads.Load()
	entries, err := o.Read(0, 3, upTo, 1<<20)
	if must(t, err); len(entries) != 5 || entries[4].Point != m[0].at(7) || reads.Load() != before {
		t.Errorf("got %d entries with %d more reads of the device", len(entries), reads.Load()-before)
	}

	cut := entryAfter(m[0].at(5), 9, 50)
	o.Append(0, append(entries[:0], cut))
	entries, err = o.Read(0, 6, 6, 1)
	if must(t, err); entries[0].Point != cut.Point {
		t.Errorf("got %v, which was cut off after it was prepared", entries[0].Point)
	}
}
