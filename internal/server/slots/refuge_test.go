package slots

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestARefugeIsInEveryMapThatHasASecondOwner(t *testing.T) {
	w, strangeHeirs := newWorld(t), 0
	for shards := 1; shards <= 8; shards++ {
		layout := newLayout()
		layout.Homes = layout.Homes[:shards]
		w.layout.Store(layout)
		for self, m := range w.maps {
			var owners []shard.NodeID
			for _, rank := range m.current().ranks {
				if rank[0].ID != self {
					owners = append(owners, rank[0].ID)
				}
			}
			for slot := shard.Slot(0); slot < shard.MaxShards; slot += 1000 {
				heir, exists := m.Heir(slot)
				refuge, found := m.Refuge(slot)
				if found != exists || (!exists || len(owners) == 0 || slices.Contains(owners, heir.ID)) != (refuge == heir) {
					t.Fatalf("with the owners %v, %s has the heir %q and the refuge %q", owners, self, heir.ID, refuge.ID)
				} else if refuge == heir {
					continue
				}
				if strangeHeirs++; !slices.Contains(owners, refuge.ID) {
					t.Fatalf("%s names %s, which is none of %v", self, refuge.ID, owners)
				}
			}
		}
	}
	if strangeHeirs == 0 {
		t.Error("every heir was an owner")
	}
}
