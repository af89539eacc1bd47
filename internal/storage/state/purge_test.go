package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func purgedTag(i int) string { return fmt.Sprintf("user%06d", i) }

func purgedKey(tag, row int) string { return fmt.Sprintf("{%s}%03d", purgedTag(tag), row) }

// mostRanges returns the most range tombstones that any one file has.
func mostRanges(t *testing.T, s *Store) (most uint64) {
	t.Helper()
	levels, err := s.disk.db.SSTables(pebble.WithProperties())
	check(t, err)
	for _, table := range slices.Concat(levels...) {
		most = max(most, table.Properties.NumRangeDeletions)
	}
	return most
}

// Every read of a file decodes all of its range tombstones.
func TestAPurgeOfTagsLeavesFewRangeTombstonesInAnyFile(t *testing.T) {
	t.Parallel()
	const tags = 3 * maxRangesPerFile
	for _, rows := range []int{0, 2, fewRows + 1} {
		s := openSpacious(t, nil)
		write(t, s, 1, put("a", "stays"), put("{zzzzzzzzzzz}", "stays"))
		for tag := range tags {
			for row := range rows {
				write(t, s, 1, put(purgedKey(tag, 2*row+1), "old"))
			}
		}
		check(t, s.Flush())
		for tag := range tags {
			write(t, s, 1, shard.Effect{Kind: shard.DeleteTag, Key: []byte(purgedTag(tag))}, put(purgedKey(tag, tag%5), "new"))
		}
		check(t, s.Flush())
		if most := mostRanges(t, s); most > maxRangesPerFile || rows <= fewRows && most > 0 {
			t.Errorf("with %d rows a tag, a file has %d range tombstones", rows, most)
		}
		if stored := countStored(t, s, 1, rowSection); stored != tags+2 {
			t.Errorf("with %d rows a tag, %d are stored, want %d", rows, stored, tags+2)
		}
		for tag := range tags {
			for i := range 5 {
				row, err := s.Lookup(1, []byte(purgedKey(tag, i)))
				check(t, err)
				if row.Exists() != (i == tag%5) || row.Exists() && string(row.Value) != "new" {
					t.Fatalf("with %d rows a tag, got %s", rows, describe(row))
				}
			}
		}
	}
}

// Earlier releases wrote a range tombstone for every deleted tag, all into one file.
func TestAFileOfRangeTombstonesIsCompactedAtStart(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s := openSound(t, fs)
	write(t, s, 1, put("a", "stays"), put(purgedKey(7, 0), "goes"), put("{zzzzzzzzzzz}", "stays"))
	check(t, s.Flush())
	file := s.disk.stage()
	file.ready()
	for tag := range 2 * crowdedRanges {
		start := appendTagKey(nil, 1, rowSection, []byte(purgedTag(tag)))
		check(t, file.writer.DeleteRange(start, prefixEnd(start)))
	}
	file.writeProgress(1, s.shard(1).progress)
	check(t, s.disk.ingest(nil, file))
	check(t, s.Close())

	s = openSpacious(t, fs)
	for deadline := time.Now().Add(time.Minute); mostRanges(t, s) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a file still has %d range tombstones", mostRanges(t, s))
		}
	}
	if stored := countStored(t, s, 1, rowSection); stored != 2 {
		t.Errorf("%d rows are stored, want 2", stored)
	}
}
