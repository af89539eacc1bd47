package state

import (
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/storage/volume"
)

const (
	// Pebble compacts once it holds this many flushes. Every copy of a shard gets
	// the same writes, so each draws its own number, or all would compact at once.
	minCompactAt = 4
	maxCompactAt = 8
	// hurryAfter is how many more flushes may pile up before compactions stop resting.
	hurryAfter = 3
)

func drawCompactAt() int32 { return minCompactAt + rand.Int32N(maxCompactAt-minCompactAt+1) }

// hurried reports that compactions are falling behind, that the disk needs their space
// back, or that the store is closing.
func (d *disk) hurried() bool {
	return d.depth.Load() > d.compactAt+hurryAfter || d.reclaiming.Load() || d.err() != nil
}

// pacedFS keeps compactions to a quarter of a core while they keep up, so that
// nodes which share a machine or a disk do not take it from each other's readers.
type pacedFS struct {
	vfs.FS
	disk *disk
}

// Remove is called after a compaction has ended, for each file that it replaced.
func (fs pacedFS) Remove(name string) error {
	fs.disk.waiting(true)
	defer fs.disk.waiting(false)
	if err := fs.disk.vacate(fs.PathBase(name)); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != volume.Compaction {
		return fs.FS.Create(name, category)
	}
	fs.disk.restIfCramped()
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file, disk: fs.disk, restedAt: time.Now()}, nil
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	disk     *disk
	restedAt time.Time
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if worked := time.Since(f.restedAt); worked >= compactionSlice && !f.disk.hurried() {
		time.Sleep(min(restFactor*worked, maxRest))
		f.restedAt = time.Now()
	}
	return f.File.Write(p)
}
