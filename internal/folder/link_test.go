package folder

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOldFilesCopiedOverTheFolderAreNoticed(t *testing.T) {
	dir, first := used(t)
	saved := filepath.Join(t.TempDir(), "saved")
	must(t, exec.Command("cp", "-a", dir, saved).Run())
	must(t, os.Lchown(filepath.Join(dir, "boots.link"), os.Getuid(), os.Getgid()))
	f := open(t, dir, vfs.Default)
	if !f.Verified(first) {
		t.Fatalf("a change of owner lost the boots: %v", f.Distrusted())
	}
	must(t, f.Close())

	must(t, exec.Command("cp", "-a", saved+"/.", dir).Run())
	if f = open(t, dir, vfs.Default); f.Verified(first) || !errors.Is(f.Distrusted(), ErrCopied) {
		t.Errorf("the old files pass as intact: %v", f.Distrusted())
	}
}
