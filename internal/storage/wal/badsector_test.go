package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// scratchedFS fails the reads of one file's first page.
type scratchedFS struct {
	vfs.FS
	name string
}

type scratchedFile struct{ vfs.File }

func (fs scratchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	if err == nil && fs.PathBase(name) == fs.name {
		f = scratchedFile{f}
	}
	return f, err
}

func (f scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 4096 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestABadSectorThatAStartSkipsIsRepairedOnceItIsRead(t *testing.T) {
	v := newLongLog(t, 100)
	mem := v.closed.mount(t)
	must(t, durable.WriteFile(mem, "label", []byte("sound")))
	fs := device.CheckSectors(scratchedFS{mem, v.closed.segments()[0]}, "label")
	v.open(fs, summaryBudget)
	if _, err := v.Read(0, 1, 1, 1); !errors.Is(err, device.ErrBadSector) {
		t.Fatalf("got %v, want a bad sector", err)
	}
	must(t, v.Close())
	fs.Spoil.Store(true)
	v.open(fs, summaryBudget)
	defer v.Close()
	if len(v.repairs) != 1 {
		t.Fatalf("got the repairs %v, want one", v.repairs)
	}
	fs.Spoil.Store(false)
	if got := v.snapshot(); !v.matches(got, v.model) {
		t.Errorf("got %v, want the ends of %v", got, v.model)
	}
}
