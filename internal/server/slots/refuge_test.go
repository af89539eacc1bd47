package slots

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

func TestARefugeThatWasDownBeforeTheCutIsPassedOver(t *testing.T) {
	passedOver := 0
	for shards := 2; shards <= 8; shards++ {
		for _, down := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w, layout := newWorld(t), newLayout()
				layout.Homes = layout.Homes[:shards]
				w.layout.Store(layout)
				m := w.maps[w.maps["n00"].Ranges()[0].Owner.ID]
				usual, _ := m.Refuge(0)
				if m.Ranges(); down {
					w.cutOff.Store(usual.ID, true)
				}
				time.Sleep(2 * verdictLife)
				others := slices.DeleteFunc(m.Ranges(), func(r Range) bool { return r.Owner == m.Self() })
				w.cutOff.Store(m.opts.Self, true)
				for range 2 { // Now every node seems to be down.
					time.Sleep(2 * verdictLife)
					m.Ranges()
				}
				refuge, _ := m.Refuge(0)
				known := len(others) == 0 || slices.ContainsFunc(others, func(r Range) bool { return r.Owner == refuge })
				if !known || !down && refuge != usual {
					t.Errorf("with %d shards, it names %s for %s, which was down: %v", shards, refuge.ID, usual.ID, down)
				} else if refuge != usual {
					passedOver++
				}
				w.cutOff.Clear()
				time.Sleep(2 * verdictLife)
				if m.CutOff() || !slices.Contains(m.Succession(0, 0).Formers, refuge.ID) {
					t.Errorf("with %d shards, it comes back without waiting for %s", shards, refuge.ID)
				}
			})
		}
	}
	if passedOver == 0 {
		t.Error("no refuge was passed over")
	}
}
