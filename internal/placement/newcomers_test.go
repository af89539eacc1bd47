package placement

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNewcomerIsPacedUnlessASyncSetNeedsIt(t *testing.T) {
	fleet := planFleet(5, 1, 1)
	m := newModel(t, Spec{Shards: 2}, fleet[:3])
	m.admit(fleet[:4]...)
	if m.round(); !m.layout.Arriving(0, "n3") || m.layout.Recruits(0, m.members[0][:2])[0] == "n3" {
		t.Errorf("n3 is not a newcomer: %+v", m.layout)
	}
	m.settle()
	m.dead = map[shard.NodeID]bool{"n2": true, "n3": true}
	m.admit(fleet...)
	if m.round(); m.layout.GroupOf("n4") != 0 || m.layout.Arriving(0, "n4") {
		t.Errorf("n4 must fill a sync set, and is paced: %+v", m.layout)
	}
}

func TestNewcomerThatReplacesTheOnlyFarNodeIsNotPaced(t *testing.T) {
	fleet := planFleet(5, 1, 1)
	fleet[3].Region, fleet[4].Region = "r1", "r1"
	m := newModel(t, Spec{Shards: 1, Followers: 1}, fleet[:4])
	m.dead["n3"] = true
	m.admit(fleet...)
	if m.round(); m.layout.GroupOf("n4") != 0 || m.layout.Arriving(0, "n4") {
		t.Errorf("n4 must keep a copy outside r0, and is paced: %+v", m.layout)
	}
}
