package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

func TestALogWithABadSectorOpensInTheEnd(t *testing.T) {
	files, _ := syncedImage(t, 30)
	mem := files.mount(t)
	must(t, durable.WriteFile(mem, "label", []byte("sound")))
	var bad string // The first segment that is read.
	fs := device.CheckSectors(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || strings.HasSuffix(op.Path, HeadName) {
			return nil
		}
		if bad == "" {
			bad = op.Path
		}
		if op.Path == bad && op.Offset == 0 {
			return syscall.EIO
		}
		return nil
	})), "label")
	if _, err := Open(newOwner(t).options(fs, 0)); !errors.Is(err, device.ErrBadSector) {
		t.Fatalf("got %v, want a bad sector", err)
	}
	for _, spoil := range []bool{true, false} { // The repair leaves no need for the sector.
		fs.Spoil.Store(spoil)
		l, err := Open(newOwner(t).options(fs, 0))
		must(t, err)
		must(t, l.Close())
	}
}
