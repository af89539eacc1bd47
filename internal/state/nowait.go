package state

import "github.com/cockroachdb/pebble/v2/vfs"

// maxQuickBytes bounds a read during which the goroutine cannot be preempted.
const maxQuickBytes = 64 << 10

// quickFS reads from the page cache where it can. An ordinary read wakes the
// runtime's monitor thread in a mostly idle process, at several times its own cost.
type quickFS struct{ vfs.FS }

func (fs quickFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	return quickFile{file, file.Fd()}, nil
}

func (fs quickFS) Unwrap() vfs.FS { return fs.FS }

// quickFile relies on Pebble, which never closes a file that is being read.
type quickFile struct {
	vfs.File
	fd uintptr
}

func (f quickFile) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) <= maxQuickBytes && readCached(f.fd, p, offset) == len(p) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}
