package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

var _ replica.State = (*Store)(nil)

const testDir = "state"

// reporter is what testing and rapid have in common.
type reporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// openSound opens a store that must need no repair.
func openSound(t reporter, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: testDir, Memory: MinMemory, BeforeRepair: func(reason error) error { return reason }})
	check(t, err)
	return s
}

// openSpacious opens a store that flushes only when it is told to. A nil fs is one in memory.
func openSpacious(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(Options{FS: cmp.Or(fs, vfs.FS(vfs.NewMem())), Dir: testDir, Memory: 64 << 20})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func put(key, value string) shard.Effect {
	return shard.Effect{Kind: shard.Put, Key: []byte(key), Value: []byte(value)}
}

// nextEntry returns an entry with a request id that follows prev.
func nextEntry(prev shard.Point, time shard.LogTime, effects ...shard.Effect) shard.Entry {
	d := shard.Draft{Epoch: 1, Time: time, Effects: effects, Outcome: shard.Outcome{Results: []int64{int64(prev.Position)}}.Pack()}
	binary.BigEndian.PutUint64(d.Request[:], uint64(prev.Position+1))
	return d.After(prev)
}

func tryWrite(s *Store, id shard.ID, effects ...shard.Effect) error {
	point, time := s.Applied(id)
	return s.Apply(id, []shard.Entry{nextEntry(point, time+1, effects...)})
}

func write(t reporter, s *Store, id shard.ID, effects ...shard.Effect) {
	t.Helper()
	check(t, tryWrite(s, id, effects...))
}

// stageSnapshot adds all of a snapshot to a new install.
func stageSnapshot(t reporter, snap *Snapshot, to *Store, id shard.ID) *Install {
	t.Helper()
	return addSnapshot(t, snap, to.BeginInstall(id, snap.Point, snap.Time))
}

func addSnapshot(t reporter, snap *Snapshot, in *Install) *Install {
	t.Helper()
	for {
		chunk, _, err := snap.Read(nil, in.Cursor(), 100)
		check(t, err)
		if len(chunk) == 0 {
			return in
		}
		check(t, in.Add(chunk))
	}
}

func install(t reporter, snap *Snapshot, to *Store, id shard.ID) {
	t.Helper()
	in := stageSnapshot(t, snap, to, id)
	defer in.Close()
	check(t, in.Commit())
}

func describe(rows ...shard.Row) string {
	text := ""
	for _, r := range rows {
		text += fmt.Sprintf("%q=%q@%d/%d ", r.Key, r.Value, r.Version, r.ExpiresAt)
	}
	return text
}

// countStored returns how many keys a section of a shard has on disk.
func countStored(t reporter, s *Store, id shard.ID, sec section) int {
	t.Helper()
	it, err := s.disk.iterate(appendSection(nil, id, sec), appendSection(nil, id, sec+1))
	check(t, err)
	n := 0
	for ok := it.First(); ok; ok = it.Next() {
		n++
	}
	check(t, it.finish(nil))
	return n
}
