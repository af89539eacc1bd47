package state

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
)

// crampedFS has no room for compactions and snapshots while it is on.
type crampedFS struct {
	vfs.FS
	on atomic.Bool
}

func (fs *crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.on.Load() && (category == volume.Compaction || category == volume.Snapshot) {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

const bulkRows = 200

func bulkKey(i int) string { return fmt.Sprint("{bulk}", i) }

func writeBulk(t *testing.T, s *Store) {
	value := make([]byte, 4<<10)
	for i := range bulkRows {
		rand.Read(value)
		write(t, s, 0, put(bulkKey(i), string(value)))
	}
	check(t, s.Flush())
}

func storedBytes(s *Store) int64 { return s.disk.db.Metrics().Total().TablesSize }

func TestReclaimGivesBackWhatWasDeleted(t *testing.T) {
	t.Parallel()
	var singly []shard.Effect
	for i := range bulkRows {
		singly = append(singly, shard.Effect{Kind: shard.Delete, Key: []byte(bulkKey(i))})
	}
	for _, deletes := range [][]shard.Effect{singly, {{Kind: shard.DeleteTag, Key: []byte("bulk")}}} {
		s := openSound(t, vfs.NewMem())
		writeBulk(t, s)
		write(t, s, 0, put("kept", "value"))
		check(t, s.Reclaim(t.Context()))
		before := storedBytes(s)
		write(t, s, 0, deletes...)
		check(t, s.Reclaim(t.Context()))
		row, err := s.Lookup(0, []byte("kept"))
		if check(t, err); storedBytes(s) > before/10 || string(row.Value) != "value" {
			t.Errorf("%d of %d bytes are left, with %s", storedBytes(s), before, describe(row))
		}
		check(t, s.Close())
	}
}

// tightFS counts the most files that any one compaction has written.
type tightFS struct {
	vfs.FS
	created, most atomic.Int64
}

func (fs *tightFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == volume.Compaction {
		fs.most.Store(max(fs.most.Load(), fs.created.Add(1)))
	}
	return fs.FS.Create(name, category)
}

// A few deletes all over the store must not need room for a second copy of it.
func TestReclaimRewritesOneFileAtATime(t *testing.T) {
	t.Parallel()
	const shards = 12
	fs := &tightFS{FS: vfs.NewMem()}
	opts := Options{FS: fs, Dir: testDir, Busy: func(bool) { fs.created.Store(0) }, BeforeRepair: func(reason error) error { return reason }}
	s, err := Open(opts)
	check(t, err)
	value := make([]byte, 1<<20)
	for id := range shard.ID(shards) {
		rand.Read(value)
		write(t, s, id, put("a", string(value)), put("b", string(value)), put("{tag}c", string(value)), put("z", string(value)))
		check(t, s.Flush())
	}
	before := storedBytes(s)
	for id := range shard.ID(shards) {
		write(t, s, id, shard.Effect{Kind: shard.Delete, Key: []byte("a")}, shard.Effect{Kind: shard.DeleteTag, Key: []byte("tag")})
	}
	check(t, s.Reclaim(t.Context()))
	if left := storedBytes(s); left > before*6/10 || fs.most.Load() > 1 {
		t.Errorf("%d of %d bytes are left, and one compaction wrote %d files", left, before, fs.most.Load())
	}
	check(t, s.Close())
	s, err = Open(opts)
	check(t, err)
	defer s.Close()
	for id := range shard.ID(shards) {
		if rows := countStored(t, s, id, rowSection); rows != 2 || s.Position(id) != 2 {
			t.Errorf("shard %d has %d rows at %d", id, rows, s.Position(id))
		}
	}
}

func TestCompactionsAndSnapshotsWithoutRoomStopNothing(t *testing.T) {
	t.Parallel()
	fs := &crampedFS{FS: vfs.NewMem()}
	s := openSound(t, fs)
	defer s.Close()
	fs.on.Store(true)
	for i := range shard.Position(2 * maxL0Depth) {
		write(t, s, 0, put("k", fmt.Sprint(i)))
		s.FlushSoon()
		eventually(t, fmt.Sprint("flush ", i), func() bool { return s.Durable(0) == i+1 })
	}
	snap, err := s.Snapshot(0)
	check(t, err)
	chunk, _, err := snap.Read(nil, nil, 1000)
	check(t, errors.Join(err, snap.Close()))
	in := s.BeginInstall(0, snap.Point, snap.Time)
	if err := in.Add(chunk); !volume.NoRoom(err) {
		t.Fatalf("the snapshot gave %v", err)
	}
	in.Close()
	fs.on.Store(false)
	check(t, s.Reclaim(t.Context()))
	if depth := s.disk.depth.Load(); depth != 0 {
		t.Fatalf("level 0 is still %d deep", depth)
	}
}
