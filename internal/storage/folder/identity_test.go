package folder

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/storage/wal"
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

// rsync replaces the files that have changed since the backup, and leaves the others alone.
func TestARestoreOfOnlyTheChangedFilesIsNoticed(t *testing.T) {
	dir, first := used(t)
	head := filepath.Join(dir, logName, wal.HeadName)
	must(t, os.WriteFile(head, []byte("before"), 0o600))
	f := open(t, dir, vfs.Default)
	second := boot(t, f)
	must(t, errors.Join(os.WriteFile(head, []byte("after"), 0o600), f.Close()))
	if f = open(t, dir, vfs.Default); !f.Verified(first) || !f.Verified(second) {
		t.Fatalf("a sync lost the boots: %v", f.Distrusted())
	}

	must(t, errors.Join(f.Close(), replaceWithCopy(head)))
	if f = open(t, dir, vfs.Default); f.Verified(first) || f.Verified(second) || !errors.Is(f.Distrusted(), ErrCopied) {
		t.Errorf("the restored log passes as intact: %v", f.Distrusted())
	}
}
