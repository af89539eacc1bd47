package folder

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each operation of a start fails once, in turn. The start then fails or sees all
// that was saved, and the next one always does.
func TestAPassingErrorForgetsNothing(t *testing.T) {
	dir, first := used(t)
	f := open(t, dir, vfs.Default)
	must(t, errors.Join(f.SaveLayout([]byte("saved")), f.SaveStanding(Standing{Floor: 7}), f.Close()))
	start := func(n int, fs vfs.FS) error {
		f, err := Open(dir, fs, "n1")
		if err != nil {
			return err
		}
		defer f.Close()
		if err := f.Bind("c1"); err != nil {
			return err
		}
		if layout, standing := f.Layout(), f.Standing(); !f.Verified(first) || string(layout) != "saved" || standing.Floor != 7 {
			t.Fatalf("operation %d: got the layout %q and %+v; distrusted: %v", n, layout, standing, f.Distrusted())
		}
		return nil
	}
	for n, left := 0, -1; left < 0; n++ {
		left = n
		err := start(n, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left == -1 {
				return syscall.EIO
			}
			return nil
		})))
		if err != nil && !errors.Is(err, syscall.EIO) {
			t.Fatalf("operation %d: %v", n, err)
		}
		must(t, start(n, vfs.Default))
	}
}
