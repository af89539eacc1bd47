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
				refuge, found := m.Refuge(slot, now())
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

// inOutage has the first of two owners see that the other is down, and gives a time from before that.
func inOutage(t *testing.T, test func(w *world, m *Map, other shard.NodeID, before shard.Instant)) {
	synctest.Test(t, func(t *testing.T) {
		w, layout := newWorld(t), newLayout()
		layout.Homes = layout.Homes[:2]
		w.layout.Store(layout)
		before, owners := now(), w.maps["n00"].Ranges()
		m, other := w.maps[owners[0].Owner.ID], owners[1].Owner.ID
		m.Ranges()
		w.cutOff.Store(other, true)
		for range 2 {
			time.Sleep(2 * verdictLife)
			m.Ranges()
		}
		if standIn, _ := m.Refuge(0, now()); standIn.ID == other {
			t.Fatal("a new client is sent to the owner that is down")
		}
		test(w, m, other, before)
	})
}

func TestAClientFromBeforeAnOutageIsSentToNoStandIn(t *testing.T) {
	inOutage(t, func(_ *world, m *Map, other shard.NodeID, before shard.Instant) {
		if refuge, _ := m.Refuge(0, before); refuge.ID != other {
			t.Errorf("it names %s, which the client's map lacks", refuge.ID)
		}
	})
}

func TestARefugeThatHasComeBackUnaskedIsNamed(t *testing.T) {
	inOutage(t, func(w *world, m *Map, other shard.NodeID, _ shard.Instant) {
		time.Sleep(time.Minute)
		w.cutOff.Clear()
		time.Sleep(2 * verdictLife)
		w.cutOff.Store(m.opts.Self, true)
		if refuge, _ := m.Refuge(0, now()); refuge.ID != other {
			t.Errorf("it names %s, which owns nothing any more", refuge.ID)
		}
	})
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
				usual, _ := m.Refuge(0, now())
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
				refuge, _ := m.Refuge(0, now())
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
