package state

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/device"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// maxQuickBytes bounds a read during which the goroutine cannot be preempted.
const maxQuickBytes = 64 << 10

// Cold reports that reads of the disk have lately had to wait for the device.
func (s *Store) Cold(now shard.Instant) bool { return int64(now) < s.disk.reads.coldUntil.Load() }

// loneHangAfter is a wait that no queue of a busy device explains, whatever other reads have ended meanwhile.
const loneHangAfter = 5 * time.Second

// ReadsWaited returns how long reads have waited for the device without the end of any, or how long one has hung, or zero.
func (s *Store) ReadsWaited(now shard.Instant) time.Duration { return s.disk.reads.waited(now) }

// deviceReads follows the reads that the page cache could not answer.
type deviceReads struct {
	mu        sync.Mutex
	waiting   []shard.Instant // When each began, in order.
	endedAt   shard.Instant   // When one last ended.
	coldUntil atomic.Int64
}

func (r *deviceReads) waited(now shard.Instant) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) == 0 {
		return 0
	}
	if oldest := now.Sub(r.waiting[0]); oldest >= loneHangAfter {
		return oldest
	}
	return max(0, now.Sub(max(r.waiting[0], r.endedAt)))
}

func (r *deviceReads) begin() (now shard.Instant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now = clock.Now()
	r.waiting = append(r.waiting, now)
	return now
}

func (r *deviceReads) end(began shard.Instant) {
	now := clock.Now()
	r.mu.Lock()
	i := slices.Index(r.waiting, began)
	r.waiting, r.endedAt = slices.Delete(r.waiting, i, i+1), now
	r.mu.Unlock()
	if now.Sub(began) >= deviceRead {
		r.coldUntil.Store(int64(now.Add(coldFor)))
	}
}

// quickFS reads from the page cache where it can. An ordinary read wakes the
// runtime's monitor thread in a mostly idle process, at several times its own cost.
type quickFS struct {
	vfs.FS
	reads *deviceReads
}

func (fs quickFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return quickFile{file, fs.reads}, nil
}

func (fs quickFS) Unwrap() vfs.FS { return fs.FS }

// quickFile relies on Pebble, which never closes a file that is being read.
type quickFile struct {
	vfs.File
	reads *deviceReads
}

func (f quickFile) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > maxQuickBytes {
		return f.File.ReadAt(p, offset)
	}
	found := f.fromPageCache(p, offset)
	if found == wasCached {
		return len(p), nil
	}
	defer f.reads.end(f.reads.begin())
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

// readOrAsk reads from the page cache, or else has the kernel start to read from the device.
func (f quickFile) readOrAsk(p []byte, offset int64) bool {
	found := f.fromPageCache(p, offset)
	if found != wasCached && len(p) <= maxQuickBytes {
		_ = f.Prefetch(offset, int64(len(p))) // Only advice.
	}
	return found == wasCached
}
