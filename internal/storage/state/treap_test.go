package state

import (
	"hash/maphash"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAScanOfElementsKeepsToItsWindowWhereLeadsAreEqual(t *testing.T) {
	name := rapid.StringMatching(`[ab]?(1234567)?[\x00ab]{0,2}`)
	rapid.Check(t, func(t *rapid.T) {
		rows := newTable(maphash.MakeSeed(), rowSection)
		keyOf := func(name string) []byte { return shard.AppendElementKey(nil, []byte("key"), []byte(name)) }
		names := rapid.SliceOfN(name, 30, 60).Draw(t, "names")
		for _, name := range names {
			rows.applyToElements(element(shard.PutElement, "key", name, ""), 1)
		}
		collection, _ := rows.elements.findTag(keyOf(""))
		for range 20 {
			low, high := name.Draw(t, "low"), name.Draw(t, "high")
			var got []string
			rows.elements.scan(rows.elements.root(collection), &window{low: keyOf(low), high: keyOf(high)}, func(r ref) bool {
				got = append(got, string(shard.ElementKey(rows.elements.key(r)).Name()))
				return true
			})
			want := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name < low || name >= high })
			if !slices.Equal(got, want) {
				t.Fatalf("scanned %q, not %q", got, want)
			}
		}
	})
}
