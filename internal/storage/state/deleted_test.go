package state

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func listKey(i int) []byte { return fmt.Appendf(nil, "{t}%06d", i) }

func listEffects(kind shard.EffectKind, rows int) (effects []shard.Effect) {
	for i := range rows {
		effects = append(effects, shard.Effect{Kind: kind, Key: listKey(i)})
	}
	return effects
}

func TestAScanDoesNotVisitTheDeletedRowsOfATable(t *testing.T) {
	const deleted = 20 * maxGatheredDeletes
	s := openSpacious(t, nil)
	write(t, s, 0, listEffects(shard.Put, deleted+1)...)
	write(t, s, 0, listEffects(shard.Delete, deleted)...)
	var arena Arena
	rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), Limit: 5}, nil, &arena)
	if check(t, err); len(rows) != 1 || len(arena.overlay) > maxGatheredDeletes+1 {
		t.Errorf("gathered %d rows under the lock, to find %s", len(arena.overlay), describe(rows...))
	}
	table, visited := s.shard(0).active, 0
	tag, _ := table.findTag([]byte("t"))
	table.scan(table.root(tag), &scanRange{low: []byte("{"), high: []byte("|"), liveOnly: true}, func(ref) bool { visited++; return true })
	if visited > 100 {
		t.Errorf("visited %d rows to find one", visited)
	}
}

// Each write deletes the list's first row, and brings back the one before it.
func TestAScanPastDeletedRowsOnDiskKeepsToItsPosition(t *testing.T) {
	const deleted, writes = 2 * spareBlocks * rowsPerBlock, 2000
	s, whole := openSpacious(t, nil), shard.Range{Prefix: []byte("{t}"), Limit: 5}
	write(t, s, 0, listEffects(shard.Put, deleted+1)...)
	check(t, s.Flush())
	write(t, s, 0, listEffects(shard.Delete, deleted)...)
	if _, _, err := s.Scan(0, whole, nil, &Arena{Brief: true}); !errors.Is(err, ErrOnDisk) {
		t.Errorf("a brief scan gave %v", err)
	}
	go func() {
		for i := deleted; i > deleted-writes; i-- {
			_ = tryWrite(s, 0, shard.Effect{Kind: shard.Delete, Key: listKey(i)}, shard.Effect{Kind: shard.Put, Key: listKey(i - 1)})
		}
	}()
	for done := 0; done < writes; {
		rows, position, err := s.Scan(0, whole, nil, &Arena{})
		check(t, err)
		if done = int(position) - 2; len(rows) != 1 || string(rows[0].Key) != string(listKey(deleted-done)) {
			t.Fatalf("after %d writes, found %s", done, describe(rows...))
		}
	}
}

func TestABriefScanGivesUpAmongFlushedDeletes(t *testing.T) {
	const deleted = 60_000
	s, whole := openSpacious(t, nil), shard.Range{Prefix: []byte("{t}"), Limit: 5}
	write(t, s, 0, listEffects(shard.Put, deleted+1)...)
	check(t, s.Flush())
	defer s.disk.db.NewSnapshot().Close() // It keeps a compaction from dropping the deletes.
	file := s.disk.stage()                // Many small flushes leave single deletes, as did earlier releases.
	for i := range deleted {
		file.write(change{key: appendRowKey(nil, 0, listKey(i)), delete: true})
	}
	check(t, s.disk.ingest(nil, file))
	if _, _, err := s.Scan(0, whole, nil, &Arena{Brief: true}); !errors.Is(err, ErrOnDisk) {
		t.Errorf("a brief scan gave %v", err)
	}
	for _, brief := range []bool{false, true} { // The second finds the page in the cache.
		if rows, _, err := s.Scan(0, whole, nil, &Arena{Brief: brief}); err != nil || len(rows) != 1 || string(rows[0].Key) != string(listKey(deleted)) {
			t.Errorf("found %s, and %v", describe(rows...), err)
		}
	}
}

func TestAScanBehindManyDeletesIsSoonBrief(t *testing.T) {
	const deleted = 2 * flushAfterHidden
	s, err := Open(Options{FS: vfs.NewMem(), Dir: testDir})
	check(t, err)
	defer s.Close()
	write(t, s, 0, listEffects(shard.Put, deleted+1)...)
	check(t, s.Flush())
	defer s.disk.db.NewSnapshot().Close() // It keeps a compaction from dropping the deletes.
	kept, want := []int{1, 2 * longRun, 3*longRun + 1, deleted - 2, deleted}, ""
	deletes := listEffects(shard.Delete, deleted+1)
	for gone, i := range kept {
		deletes, want = slices.Delete(deletes, i-gone, i-gone+1), want+describe(shard.Row{Key: listKey(i), Version: 1})
	}
	write(t, s, 0, deletes...)
	for _, brief := range []bool{false, true} {
		rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{t}"), From: []byte("{t}"), Limit: 9}, nil, &Arena{Brief: brief})
		if err != nil || describe(rows...) != want {
			t.Fatalf("found %s, and %v", describe(rows...), err)
		}
		eventually(t, "the scan has caused a flush", func() bool { return s.Durable(0) == 2 })
	}
}
