package wal

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestALogWithABadSectorOpensInTheEnd(t *testing.T) {
	bug := knownbug.Open(t, "k26-bad-sector")
	files, _ := syncedImage(t, 30)
	var bad string // The first file that is read. Its head is not.
	fs := errorfs.Wrap(files.mount(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileRead && op.Kind != errorfs.OpFileReadAt || strings.HasSuffix(op.Path, HeadName) {
			return nil
		}
		if bad == "" {
			bad = op.Path
		}
		if op.Path == bad && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	for range 10 { // A supervisor starts the node again.
		var l *Log
		if l, err = Open(newOwner(t).options(fs, 0)); err == nil {
			must(t, l.Close())
			return
		}
	}
	bug.Errorf("the tenth start failed too: %v", err)
}
