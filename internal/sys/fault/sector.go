package fault

import (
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
