package freshness

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAMirrorIsEqualToItsListOrSaysSo(t *testing.T) {
	const shards = 6
	rapid.Check(t, func(t *rapid.T) {
		var list, mirror List
		model := map[shard.ID]shard.Point{}
		for range 30 {
			list.Revise(list.Revision() + 1)
			id := shard.ID(rapid.IntRange(0, shards-1).Draw(t, "shard"))
			model[id] = shard.Point{Position: shard.Position(rapid.IntRange(0, 3).Draw(t, "position"))}
			if list.Set(id, model[id]); rapid.Bool().Draw(t, "lost") {
				continue
			}
			from := wire.Revision(rapid.Uint64Range(0, uint64(list.Revision())).Draw(t, "from"))
			if complete := from <= mirror.Revision(); !mirror.Apply(list.Since(from)) {
				if complete || mirror.Revision() != 0 {
					t.Fatalf("changes from %d were refused, which left revision %d", from, mirror.Revision())
				}
				continue
			}
			got := maps.Clone(model)
			for id := range model {
				got[id], _ = mirror.Get(id)
			}
			if !maps.Equal(got, model) {
				t.Fatalf("got %v, want %v", got, model)
			}
		}
	})
}
