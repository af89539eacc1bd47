// Package device reads files where it matters what the device beneath the page cache does.
package device

import (
	"errors"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pageBytes is the unit in which the kernel reads a device, and so the least that a bad sector spoils.
	pageBytes = 4096
	// maxBufferBytes is the most that an uncached file reads at once.
	maxBufferBytes = 256 << 10
)

// OpenUncached opens a file for one goroutine to read once. Its reads neither use the page cache nor
// push anything out of it, unless the file system cannot do that. They grow while they come in order.
func OpenUncached(fs vfs.FS, name string) (vfs.File, error) {
	f, err := fs.Open(name, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	if fd := f.Fd(); fd != vfs.InvalidFd {
		bypassCache(fd)
	}
	return &uncachedFile{File: f}, nil
}

type uncachedFile struct {
	vfs.File
	buffer []byte // What was last read, which starts at a page both in memory and in the file.
	start  int64
}

func (f *uncachedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < f.start || at >= f.end() {
			if err := f.fillBuffer(at, len(p)-n); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], f.buffer[at-f.start:])
	}
	return n, nil
}

func (f *uncachedFile) end() int64 { return f.start + int64(len(f.buffer)) }

func (f *uncachedFile) fillBuffer(at int64, wanted int) error {
	if at == f.end() {
		wanted = max(wanted, 2*len(f.buffer))
	}
	size := min((int(at%pageBytes)+wanted+pageBytes-1)/pageBytes*pageBytes, maxBufferBytes)
	if size > cap(f.buffer) {
		f.buffer = alignedPages(size)
	}
	f.start = at - at%pageBytes
	n, err := f.File.ReadAt(f.buffer[:size], f.start)
	if f.buffer = f.buffer[:n]; at < f.end() && errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func alignedPages(size int) []byte {
	b := make([]byte, size+pageBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % pageBytes)
	return b[skip : skip+size : skip+size]
}
