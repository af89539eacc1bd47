package state

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAWalkTellsOfTheDeletedRowsThatItPassesAndCanBeStopped(t *testing.T) {
	const key, size, allowed = "{u}list", 2000, 500
	for _, flushed := range []bool{false, true} {
		s := openSpacious(t, nil)
		write(t, s, 0, newCollection(key, size)...)
		check(t, s.Flush())
		for i := 1; i < size-1; i++ { // A flush would make one range of many deletes in a row.
			write(t, s, 0, head(key, largeHash, ""), element(shard.DeleteElement, key, fmt.Sprintf("%07d", i), ""))
			if flushed && i%(fewRows/2) == 0 {
				write(t, s, 0, element(shard.PutElement, key, fmt.Sprintf("%07d", i), ""))
			}
		}
		if flushed {
			check(t, s.Flush())
		}
		walk := func(most int) (visited, passed int) {
			w := shard.Walk{Edge: []byte("0"), Expect: size, Passed: func(rows int) bool {
				passed += rows
				return passed < most
			}}
			check(t, s.WalkElements(0, []byte(key), w, func(_, _ []byte) bool {
				visited++
				return true
			}))
			return visited, passed
		}
		if visited, passed := walk(10 * size); visited+passed < size {
			t.Errorf("flushed: %v; of %d rows, it showed %d and told of %d", flushed, size, visited, passed)
		}
		if visited, passed := walk(allowed); visited > 0 || passed != allowed {
			t.Errorf("flushed: %v; a walk that was stopped showed %d rows, and passed %d", flushed, visited, passed)
		}
	}
}

func TestListingAFlushedDatabaseReadsNoneOfItsStoredRows(t *testing.T) {
	const database shard.Database = 1
	s := openSpacious(t, nil)
	for i := range 100 {
		key, _ := database.Store(fmt.Append(nil, i))
		write(t, s, 0, put(string(key), "v"))
	}
	check(t, s.Flush())
	kept, _ := database.Store([]byte("later"))
	write(t, s, 0, shard.Effect{Kind: shard.DeleteTag, Key: database.Tag()}, put(string(kept), "v"))
	passed, listed := 0, 0
	check(t, s.EachKey(0, database.Prefix(), func(rows int) bool { passed += rows; return true }, func(shard.Row) bool { listed++; return true }))
	if passed != 0 || listed != 1 {
		t.Errorf("it passed %d rows, and listed %d", passed, listed)
	}
}
