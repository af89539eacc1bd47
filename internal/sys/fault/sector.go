package fault

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// badFile applies Rules.BadFile.
type badFile struct {
	vfs.File
	in   *Injector
	path string
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < sectorBytes && f.in.Rules().BadFile == filepath.Base(f.path) {
		return 0, &os.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

// unreadableFile is a badFile for a reader that begins at its start.
type unreadableFile struct{ badFile }

func (f unreadableFile) Read(p []byte) (int, error) {
	if _, err := f.ReadAt(nil, 0); errors.Is(err, syscall.EIO) {
		return 0, err
	}
	return f.File.Read(p)
}
