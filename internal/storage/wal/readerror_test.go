package wal

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// failingOnce fails the nth operation on a file system, and no other. The count
// is negative once that has happened.
func failingOnce(fs vfs.FS, n int64) (vfs.FS, *atomic.Int64) {
	var left atomic.Int64
	left.Store(n)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if left.Add(-1) == -1 {
			return syscall.EIO
		}
		return nil
	})), &left
}

func syncedImage(t *testing.T, entries int) (image, model) {
	fs := vfs.NewMem()
	o, m := newOwner(t).open(fs, 0), model{}
	for i := range entries {
		m.extend(o.Log, shard.ID(i%testShards), 300)
	}
	must(t, o.Close())
	return imageOf(t, fs), m
}

// openThroughOneError fails each operation of Open in turn, and hands on the disk after it.
func openThroughOneError(t *testing.T, files image, then func(n int64, o *owner, fs vfs.FS)) {
	for n := int64(0); ; n++ {
		mem, o := files.mount(t), newOwner(t)
		fs, left := failingOnce(mem, n)
		l, err := Open(o.options(fs, 0))
		if reached := left.Swap(-1) < 0; err == nil {
			_ = l.Close() // The keeper may have met the error.
			if !reached {
				return
			}
		} else if errors.Is(err, ErrDamaged) || !errors.Is(err, syscall.EIO) {
			t.Fatalf("operation %d: %v", n, err)
		}
		then(n, o, mem)
	}
}

func TestAPassingErrorAtStartLosesNothing(t *testing.T) {
	files, m := syncedImage(t, 1000)
	openThroughOneError(t, files, func(_ int64, o *owner, fs vfs.FS) {
		o.open(fs, 0).expect(m)
		must(t, o.Close())
	})
}

func TestAPassingErrorDuringARepairLosesNothingMore(t *testing.T) {
	files, m := syncedImage(t, 30)
	delete(files, HeadName)
	openThroughOneError(t, files, func(n int64, o *owner, fs vfs.FS) {
		if got := o.open(fs, 0).snapshot(); !o.matches(got, m) {
			t.Fatalf("operation %d: the log holds %v, want %v", n, got, m)
		}
		must(t, o.Close())
	})
}

func TestAFailedReadIsNotDamage(t *testing.T) {
	files, _ := syncedImage(t, 30)
	var on atomic.Bool
	o := newOwner(t).open(failing(files.mount(t), errorfs.OpFileReadAt, &on), 0)
	defer o.Close()
	on.Store(true)
	if _, err := o.Read(0, 1, 10, 1<<20); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v, want the device's error", err)
	}
}
