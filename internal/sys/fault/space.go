package fault

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockBytes is the unit of a file's allocated size.
const blockBytes = 512

// UsedBytes returns the disk space that the files under dir take. A file with two names takes it once.
func UsedBytes(dir string) (total int64) {
	counted := map[uint64]bool{}
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil { // A file may be removed meanwhile.
			return nil
		}
		if file := info.Sys().(*syscall.Stat_t); !counted[file.Ino] {
			counted[file.Ino] = true
			total += file.Blocks * blockBytes
		}
		return nil
	})
	return total
}

// usedSpace follows the size of a folder, without walking it for every write.
type usedSpace struct {
	dir string

	mu       sync.Mutex
	bytes    int64 // Never too little: every write since the walk counts.
	walkedAt time.Time
}

// take adds bytes if they fit within limit, and returns what is left, or less than zero.
func (u *usedSpace) take(bytes, limit int64) (left int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.walkedAt) > pollInterval || u.bytes+bytes > limit {
		u.bytes, u.walkedAt = UsedBytes(u.dir), time.Now()
	}
	if left = limit - u.bytes - bytes; left >= 0 {
		u.bytes += bytes
	}
	return left
}

// take fails if the rules leave no room for so many bytes.
func (d *disk) take(bytes int64) error {
	if rules := d.in.Rules(); rules.DiskFull || rules.DiskBytes > 0 && d.used.take(bytes, rules.DiskBytes) < 0 {
		return errFull
	}
	return nil
}

// GetDiskUsage shows Rules.DiskBytes. It hides Rules.DiskFull, as it does a quota.
func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	total := d.in.Rules().DiskBytes
	if total <= 0 {
		return d.FS.GetDiskUsage(path)
	}
	free := max(d.used.take(0, total), 0)
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(total), UsedBytes: uint64(total - free)}, nil
}
