package state

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// maxQuickBytes bounds a read during which the goroutine cannot be preempted.
const maxQuickBytes = 64 << 10

// Cold reports that reads of the disk have lately had to wait for the device.
func (s *Store) Cold(now shard.Instant) bool { return int64(now) < s.disk.coldUntil.Load() }

// quickFS reads from the page cache where it can. An ordinary read wakes the
// runtime's monitor thread in a mostly idle process, at several times its own cost.
type quickFS struct {
	vfs.FS
	coldUntil *atomic.Int64
}

func (fs quickFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return quickFile{file, fs.coldUntil}, nil
}

func (fs quickFS) Unwrap() vfs.FS { return fs.FS }

// quickFile relies on Pebble, which never closes a file that is being read.
type quickFile struct {
	vfs.File
	coldUntil *atomic.Int64
}

func (f quickFile) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > maxQuickBytes {
		return f.File.ReadAt(p, offset)
	}
	found := f.fromPageCache(p, offset)
	if found == wasCached {
		return len(p), nil
	}
	defer f.noteWait(clock.Now())
	if found == notCached {
		if device.Fetch(device.Stretch{Fd: f.Fd(), Offset: offset, Bytes: len(p)}); f.fromPageCache(p, offset) == wasCached {
			return len(p), nil
		}
	}
	return f.File.ReadAt(p, offset)
}

// cachedRead is the outcome of a read that may use only the page cache.
type cachedRead uint8

const (
	cannotTell cachedRead = iota // As on some file systems.
	notCached
	wasCached
)

func (f quickFile) fromPageCache(p []byte, offset int64) cachedRead {
	if fd := f.Fd(); fd != vfs.InvalidFd && readsCached && len(p) <= maxQuickBytes {
		return readCached(fd, p, offset)
	}
	return cannotTell
}

func (f quickFile) noteWait(began shard.Instant) {
	if now := clock.Now(); now.Sub(began) >= deviceRead {
		f.coldUntil.Store(int64(now.Add(coldFor)))
	}
}

// readOrAsk reads from the page cache, or else has the kernel start to read from the device.
func (f quickFile) readOrAsk(p []byte, offset int64) bool {
	found := f.fromPageCache(p, offset)
	if found != wasCached && len(p) <= maxQuickBytes {
		_ = f.Prefetch(offset, int64(len(p))) // Only advice.
	}
	return found == wasCached
}
