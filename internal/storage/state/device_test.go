package state

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
