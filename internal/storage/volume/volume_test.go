package volume

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	testBytes = 320 << 20
	testUnit  = testBytes / unitShare
)

// testDisk shows whatever free space the test sets. With a quota it refuses all writes.
type testDisk struct {
	vfs.FS
	free  atomic.Int64
	quota atomic.Bool
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testBytes, AvailBytes: uint64(d.free.Load())}, nil
}

func newVolume(ctx context.Context) (*Volume, *testDisk) {
	d := new(testDisk)
	d.free.Store(testBytes)
	d.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.quota.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFilePreallocate) {
			return syscall.EDQUOT
		}
		return nil
	}))
	return New(ctx, d, "/", slog.New(slog.DiscardHandler)), d
}

// write starts to write a file, and returns where its result will be.
func write(v *Volume, category vfs.DiskWriteCategory) chan error {
	result := make(chan error, 1)
	go func() {
		f, err := v.FS().Create("file-"+string(category), category)
		if err == nil {
			_, err = f.Write([]byte("data"))
		}
		result <- err
	}()
	synctest.Wait()
	return result
}

func TestSpaceFollowsWhatIsFree(t *testing.T) {
	const workspace = 50 << 20
	v, d := newVolume(t.Context())
	space := wire.Ample
	for _, step := range []struct {
		free int64
		want wire.Space
	}{
		{workspace + fullUnits*testUnit, wire.Ample},
		{workspace + fullUnits*testUnit - 1, wire.Full},
		{exhaustedUnits*testUnit - 1, wire.Exhausted},
		{exhaustedUnits * testUnit, wire.Exhausted},
		{workspace + fullUnits*testUnit, wire.Full},
		{workspace + (fullUnits+1)*testUnit, wire.Ample},
	} {
		d.free.Store(step.free)
		if space = v.look(Needs{Workspace: workspace}, space).Space; space != step.want {
			t.Fatalf("with %d bytes free: got %d, want %d", step.free, space, step.want)
		}
	}
}

func TestAWriteWaitsOutAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, d := newVolume(t.Context())
		v.look(Needs{}, wire.Ample)
		if _, err := d.Stat(ReserveName); err != nil {
			t.Fatal(err)
		}
		d.quota.Store(true)
		result := write(v, vfs.WriteCategoryUnspecified)
		if _, err := d.Stat(ReserveName); err == nil || len(result) > 0 || v.look(Needs{}, wire.Ample).Space != wire.Exhausted {
			t.Fatal("want the reserve file spent, the write waiting, and the disk exhausted")
		}
		d.quota.Store(false)
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		if d.quota.Store(true); v.look(Needs{}, wire.Exhausted).Space != wire.Exhausted {
			t.Fatal("a disk without room for the reserve file passes for ample")
		}
		if d.quota.Store(false); v.look(Needs{}, wire.Exhausted).Space != wire.Ample {
			t.Fatal("the disk stays full")
		}
	})
}

func TestTheLogGetsTheLastOfTheSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		v, d := newVolume(ctx)
		d.free.Store(1 << 20)
		if err := <-write(v, vfs.WriteCategoryUnspecified); err != nil {
			t.Fatal(err)
		}
		for _, category := range []vfs.DiskWriteCategory{Compaction, Snapshot} {
			if err := <-write(v, category); !NoRoom(err) {
				t.Fatalf("%s: got %v, want no room", category, err)
			}
		}
		flushed := write(v, Flush)
		if len(flushed) > 0 {
			t.Fatalf("the flush did not wait: %v", <-flushed)
		}
		if stop(); !errors.Is(<-flushed, syscall.ENOSPC) {
			t.Fatal("a stopping node still waits")
		}
	})
}

// A snapshot ends with a flush, which would otherwise wait for the room that the snapshot holds.
func TestAFlushFitsWhereASnapshotOrACompactionStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, d := newVolume(t.Context())
		for _, category := range []vfs.DiskWriteCategory{Compaction, Snapshot} {
			for d.free.Store(testUnit); <-write(v, category) == nil; {
				d.free.Add(-stride)
			}
			if flushed := write(v, Flush); len(flushed) == 0 {
				t.Fatalf("a flush waits where a %s has stopped", category)
			}
		}
	})
}
