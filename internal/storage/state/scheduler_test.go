package state

import (
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/storage/volume"
)

// stuckFS keeps compactions from writing until it is freed.
type stuckFS struct {
	vfs.FS
	stuck chan struct{} // Closed by the first that tries.
	free  chan struct{}
	once  sync.Once
}

func newStuckFS(fs vfs.FS) *stuckFS {
	return &stuckFS{FS: fs, stuck: make(chan struct{}), free: make(chan struct{})}
}

func (fs *stuckFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == volume.Compaction {
		fs.once.Do(func() { close(fs.stuck) })
		<-fs.free
	}
	return fs.FS.Create(name, category)
}

func TestOpenDoesNotWaitForAnInterruptedCompaction(t *testing.T) {
	mem := vfs.NewCrashableMem()
	before := newStuckFS(mem)
	s := openSound(t, before)
	for i := range maxCompactAt + 2 {
		write(t, s, 0, put("k", strconv.Itoa(i)))
		check(t, s.Flush())
	}
	<-before.stuck
	after := newStuckFS(mem.CrashClone(vfs.CrashCloneCfg{}))
	close(before.free)
	check(t, s.Close())

	s = openSound(t, after) // It hangs here if it waits.
	<-after.stuck           // And here, if the compaction is forgotten.
	close(after.free)
	check(t, s.Close())
}
