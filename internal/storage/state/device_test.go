package state

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// Each operation of an open and of the reads after it fails once, in turn.
func TestAPassingErrorIsNotDamage(t *testing.T) {
	t.Parallel()
	sound := filled(t)
	for n, reached := int64(0), true; reached; n++ {
		var left atomic.Int64
		left.Store(n)
		mem := clone(sound)
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left.Add(-1) == -1 {
				return syscall.EIO
			}
			return nil
		}))
		s, err := Open(Options{FS: fs, Dir: testDir, Memory: MinMemory, BeforeRepair: func(reason error) error { return reason }})
		if err == nil {
			err = errors.Join(checkFilled(t, s), s.Close())
		}
		if reached = left.Load() < 0; errors.Is(err, ErrDamaged) {
			t.Errorf("operation %d: %v", n, err)
		}
		after := openSound(t, clone(mem))
		check(t, errors.Join(checkFilled(t, after), after.Close()))
	}
}

func TestABadSectorIsReportedAndCanBeRepaired(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{sortedSuffix, "MANIFEST"} {
		mem := filled(t)
		check(t, durable.WriteFile(mem, "label", []byte("sound")))
		var repaired atomic.Bool
		fs := device.CheckSectors(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, kind) && op.Offset == 0 && !repaired.Load() {
				return syscall.EIO
			}
			return nil
		})), "label")
		opts := Options{FS: fs, Dir: testDir, BeforeRepair: func(error) error { repaired.Store(true); return nil }}
		if _, err := Open(opts); !errors.Is(err, device.ErrBadSector) || repaired.Load() {
			t.Fatalf("%s: got %v, want a bad sector", kind, err)
		}
		fs.Spoil.Store(true)
		s, err := Open(opts)
		check(t, err)
		if check(t, s.Close()); !repaired.Load() {
			t.Errorf("%s: it opened without a repair", kind)
		}
	}
}
