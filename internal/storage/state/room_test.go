package state

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

// boundedFS lets no compaction write while the files take more than limit, unless that is zero.
type boundedFS struct {
	vfs.FS
	limit  atomic.Int64
	writes atomic.Int64 // By compactions, refused ones included.
}

func (fs *boundedFS) used() (total int64) {
	names, _ := fs.List(testDir)
	for _, name := range names {
		if info, err := fs.Stat(fs.PathJoin(testDir, name)); err == nil { // A file may be removed meanwhile.
			total += info.Size()
		}
	}
	return total
}

func (fs *boundedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != volume.Compaction {
		return fs.FS.Create(name, category)
	}
	return errorfs.Wrap(fs.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite {
			return nil
		}
		fs.writes.Add(1)
		if limit := fs.limit.Load(); limit != 0 && fs.used() > limit {
			return syscall.ENOSPC
		}
		return nil
	})).Create(name, category)
}

const reclaimLimit = 5 * time.Second

// reclaimUntil reclaims as a full node does, until done or for a few seconds.
func reclaimUntil(t *testing.T, s *Store, done func() bool) {
	ctx, cancel := context.WithTimeout(t.Context(), reclaimLimit)
	defer cancel()
	for ; ctx.Err() == nil && !done(); time.Sleep(compactionPoll) {
		if err := s.Reclaim(ctx); ctx.Err() == nil && !volume.NoRoom(err) {
			check(t, err)
		}
	}
}

// Another program leaves only what the reserve file held, and the deletes come a while later.
func TestTheLastRoomIsKeptForDeletes(t *testing.T) {
	const shards, rows, settled, lastFlush, reserveFile = 16, 44, 32, 3, 16 << 20
	fs := &boundedFS{FS: vfs.NewMem()}
	s, err := Open(Options{FS: fs, Dir: testDir})
	check(t, err)
	defer s.Close()
	value := make([]byte, 256<<10)
	key := func(i int) string { return fmt.Sprint(i * 7 % rows) }
	for i := range rows {
		switch i {
		case settled:
			check(t, s.Reclaim(t.Context()))
			fs.limit.Store(1) // The later flushes stay above the lowest level.
		case rows - lastFlush:
			check(t, s.Flush())
		}
		for id := range shard.ID(shards) {
			rand.Read(value)
			write(t, s, id, put(key(i), string(value)))
		}
	}
	check(t, s.Flush())
	s.disk.db.TestOnlyWaitForCleaning() // A file that is about to be removed would be more room.
	s.disk.measure()
	before := fs.used()
	fs.limit.Store(before + reserveFile + s.Needs().Reclaim)
	if !reclaimsSoon(t, s, func(err error) bool { return err == nil }) {
		t.Errorf("the reserve is too small to finish a rewrite, which took the files from %d to %d bytes", before, fs.used())
	}
	wholeRewrite := fs.writes.Swap(0)
	for i := range rows {
		for id := range shard.ID(shards) {
			if i%4 != 0 {
				write(t, s, id, shard.Effect{Kind: shard.Delete, Key: []byte(key(i))})
			}
		}
	}
	deletedAt := time.Now()
	if !reclaimsSoon(t, s, func(error) bool { return fs.used() < before/2 }) {
		t.Errorf("three keys in four are deleted, and the files went from %d to %d bytes", before, fs.used())
	} else if took := time.Since(deletedAt); took > reclaimLimit && !detectsRaces() {
		t.Errorf("the space came back only after %v", took)
	}
	if writes := fs.writes.Load(); writes > wholeRewrite {
		t.Errorf("it took %d writes to keep a quarter of the rows, and %d to settle all of them", writes, wholeRewrite)
	}
}

// reclaimsSoon reports whether one of twelve passes ends as wanted.
func reclaimsSoon(t *testing.T, s *Store, wanted func(error) bool) bool {
	for range 12 {
		err := s.Reclaim(t.Context())
		if !volume.NoRoom(err) {
			check(t, err)
		}
		if time.Sleep(compactionPoll); wanted(err) {
			return true
		}
	}
	return false
}

func detectsRaces() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// smallFS is a boundedFS that tells its size.
type smallFS struct{ *boundedFS }

func (smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20}, nil
}

// The disk fills before any compaction, and has less room than the rows that stay.
func TestUncompactedFlushesGiveTheirSpaceBack(t *testing.T) {
	t.Parallel()
	const shards, flushes, rowsPerFlush, room = 16, 3, 16, 2 << 20
	fs := smallFS{&boundedFS{FS: vfs.NewMem()}}
	fs.limit.Store(1)
	s, err := Open(Options{FS: fs, Dir: testDir})
	check(t, err)
	defer s.Close()
	value := make([]byte, 64<<10)
	for i := range flushes * rowsPerFlush {
		for id := range shard.ID(shards) {
			rand.Read(value)
			write(t, s, id, put(fmt.Sprint(i), string(value)))
		}
		if (i+1)%rowsPerFlush == 0 {
			check(t, s.Flush())
		}
	}
	before := fs.used()
	for i := range flushes * rowsPerFlush {
		for id := shard.ID(0); id < shards && i%8 != 0; id++ {
			write(t, s, id, shard.Effect{Kind: shard.Delete, Key: fmt.Append(nil, i)})
		}
	}
	check(t, s.Flush())
	fs.limit.Store(before + room)
	freed := func() bool { return fs.used() < before/4 }
	for try := 0; !freed(); try++ {
		if try == 12 {
			t.Fatalf("seven keys in eight are deleted, and the files went from %d to %d bytes", before, fs.used())
		}
		reclaimUntil(t, s, freed)
	}
}

// The space of a deleted row comes back only with a rewrite of its whole file, and a small disk keeps little room for that.
func TestCompactionsMakeSmallFilesOnASmallDisk(t *testing.T) {
	s, err := Open(Options{FS: smallFS{&boundedFS{FS: vfs.NewMem()}}, Dir: testDir})
	check(t, err)
	defer s.Close()
	value := make([]byte, 64<<10)
	for range 2 {
		for i := range 96 {
			rand.Read(value)
			write(t, s, 0, put(fmt.Sprint(i), string(value)))
		}
		check(t, s.Flush())
	}
	check(t, s.disk.db.Compact(t.Context(), appendSection(nil, 0, 0), appendSection(nil, 0, endSection), false))
	levels, err := s.disk.db.SSTables()
	check(t, err)
	for _, file := range slices.Concat(levels...) {
		if file.Size > 2*minPartBytes {
			t.Errorf("a file has %d KiB", file.Size>>10)
		}
	}
}
