package placement

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// lopsided returns a fleet of which only the first few nodes are in a second region.
func lopsided(count, far int) []Node {
	nodes := planFleet(count, 1, 1)
	for i := range far {
		nodes[i].Region = "far"
	}
	return nodes
}

func (m *model) restAndRequire(twoRegions bool) {
	for range 100 {
		m.round()
	}
	for id := range shard.ID(m.layout.Shards()) {
		if m.layout.NeedsTwoRegions(id) != twoRegions {
			m.t.Fatalf("shard %d should need two regions: %t, in %+v", id, twoRegions, m.layout)
		}
	}
}

func TestNoGroupIsFormedWithinOneRegion(t *testing.T) {
	m := newModel(t, Spec{Shards: 8}, lopsided(9, 2))
	m.restAndRequire(true)
	m.admit(planFleet(15, 1, 1)[9:]...)
	m.restAndRequire(true)
}

func TestOnlyAnOperatorGivesUpTheSecondRegion(t *testing.T) {
	m := newModel(t, Spec{Shards: 2, Followers: 2}, lopsided(7, 1))
	m.dead["n0"] = true
	for range 100 {
		_ = m.edit(func(l *Layout) error { l.Advance(m, false); return nil })
	}
	if l := m.layout; l.States["n0"] != Dead || !l.NeedsTwoRegions(0) {
		t.Fatalf("the planner should give the node up, and not its region: %+v", l)
	}
	drain := func(l *Layout) error { return l.Retire(Drained, "n0") }
	if err := m.edit(drain); err == nil || !strings.Contains(err.Error(), "one-region allow") {
		t.Fatalf("draining the last far node: got %v, want a refusal that names the way out", err)
	}
	_ = m.edit(func(l *Layout) error { l.Policy.OneRegion = true; return nil })
	if err := m.edit(drain); err != nil {
		t.Fatal(err)
	}
	_ = m.edit(func(l *Layout) error { l.Policy.OneRegion = false; return nil })
	m.restAndRequire(false)
}

func TestAFarNodeCountsUntilItsSuccessorServes(t *testing.T) {
	fleet := lopsided(5, 2)
	m := newModel(t, Spec{Shards: 2, Followers: 1}, fleet[1:])
	m.admit(fleet[0])
	_ = m.edit(func(l *Layout) error { l.Advance(m, false); return nil })
	m.retire(Removing, fleet[1])
	for range 100 {
		_ = m.edit(func(l *Layout) error { l.Advance(m, false); return nil })
		if !m.layout.NeedsTwoRegions(0) {
			t.Fatalf("one region will do in %+v", m.layout)
		}
		m.round()
	}
	if m.layout.States[fleet[1].ID] != Removed {
		t.Errorf("the old node is still there: %+v", m.layout)
	}
}
