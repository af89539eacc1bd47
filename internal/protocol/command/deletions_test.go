package command

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestDeletionsAreExactUntilTheyAreForgotten(t *testing.T) {
	var all Deletions
	term, busy := all.Begin(10), all.Begin(0)
	term.Note([]shard.Effect{{Kind: shard.Delete, Key: []byte("gone")}, {Kind: shard.Put, Key: []byte("put")}}, 12)
	term.Note([]shard.Effect{{Kind: shard.DeleteTag, Key: []byte("t")}}, 14)
	expect := func(key string, from shard.Position, want bool) {
		t.Helper()
		if got := term.LastDeletion([]byte(key)) >= from; got != want {
			t.Errorf("%s deleted from %d: %t", key, from, got)
		}
	}
	deleteElsewhere := func(count int) {
		for i := range count {
			busy.Note([]shard.Effect{{Kind: shard.Delete, Key: fmt.Append(nil, count, i)}}, 100)
		}
	}
	deleteElsewhere(deletionsKept)
	expect("gone", 12, true)
	expect("gone", 13, false)
	expect("{t}k", 14, true)
	expect("{t}k", 15, false)
	expect("{gone}k", 11, false)
	expect("put", 11, false)
	expect("put", 10, true) // That was before the term.
	deleteElsewhere(2 * deletionsKept)
	expect("gone", 12, true)
	expect("{t}k", 14, true)
	expect("put", 15, false)
	if held := len(all.newer.at) + len(all.older.at); held > 2*deletionsKept {
		t.Errorf("%d deletions are held", held)
	}
}

// With small seeds, xxh3 gives names of 3, 7 or 8 bytes the same hash as others under another seed.
func TestATermSeesOnlyItsOwnDeletions(t *testing.T) {
	const terms, names = 16, 100
	for kind, keyOf := range map[shard.EffectKind]string{shard.Delete: "%s", shard.DeleteTag: "{%s}k"} {
		for _, form := range []string{"u%02d", "%07d", "%08d"} {
			var all Deletions
			var begun []*Term
			for i := range terms {
				begun = append(begun, all.Begin(0))
				for name := range names {
					begun[i].Note([]shard.Effect{{Kind: kind, Key: fmt.Appendf(nil, form, name)}}, shard.Position(i+1))
				}
			}
			for i, term := range begun {
				for name := range names {
					if key := fmt.Appendf(nil, keyOf, fmt.Sprintf(form, name)); term.LastDeletion(key) != shard.Position(i+1) {
						t.Fatalf("term %d has another's deletion of %s", i, key)
					}
				}
			}
		}
	}
}
