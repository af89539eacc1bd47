package folder

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFolderWithADamagedLayoutHasBeenPlaced(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir, vfs.Default)
	if boot(t, f); !f.NeverPlaced() {
		t.Error("a new folder counts as placed")
	}
	must(t, f.SaveLayout([]byte("layout")))
	must(t, f.Close())
	must(t, flip(filepath.Join(dir, layoutName)))
	if f = open(t, dir, vfs.Default); f.Layout() != nil || f.NeverPlaced() {
		t.Errorf("it has the layout %q, and was never placed: %v", f.Layout(), f.NeverPlaced())
	}
}
