package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func hostsIn(region shard.Region, names ...string) (nodes []Node) {
	for _, name := range names {
		nodes = append(nodes, nodeIn(region, name))
	}
	return nodes
}

// keepSecondRegions comes to rest, and requires that no shard which needs two regions stops needing them.
func (m *model) keepSecondRegions() {
	for range 200 {
		before := m.layout
		changed := m.round()
		for id := range shard.ID(before.Shards()) {
			if before.NeedsTwoRegions(id) && !m.layout.NeedsTwoRegions(id) {
				m.t.Fatalf("one region will do for shard %d in %+v", id, m.layout)
			}
		}
		if !changed {
			return
		}
	}
	m.t.Fatalf("the layout never rests: %+v", m.layout)
}

// mixed returns a cluster that began in one region, and the only group that has a far node.
func mixed(t *testing.T, groups int) (*model, GroupID) {
	m := newModel(t, Spec{Shards: 6}, hostsIn("r0", []string{"a", "b", "c", "d", "e", "f"}[:shard.FullSet*(groups-1)]...))
	m.admit(append(hostsIn("r0", "g", "h"), nodeIn("r1", "x"))...)
	m.settle()
	l, far := m.layout, m.layout.GroupOf("x")
	if len(l.Groups) != groups || !l.spread(far) || len(l.shardsIn(far)) == 0 {
		t.Fatalf("the set-up gives %+v", l)
	}
	return m, far
}

func TestADeadFarNodeIsNoExcuseForAGroupWithinOneRegion(t *testing.T) {
	m := newModel(t, Spec{Shards: 4}, append(hostsIn("r0", "a", "b", "c"), nodeIn("r1", "x")))
	m.dead["x"] = true
	m.rest()
	m.admit(append(hostsIn("r0", "d", "e", "f"), nodeIn("r1", "y"))...)
	if m.keepSecondRegions(); len(newRoster(m.layout, m).open()) > 1 {
		t.Errorf("the groups are %+v", m.layout.Groups)
	}
}

func TestNoShardIsMovedOutOfItsSecondRegion(t *testing.T) {
	for name, pressure := range map[string]func(m *model){
		"for balance": func(m *model) {
			for _, id := range m.layout.shardsIn(1) {
				m.weights[id] = 10
			}
		},
		"for room": func(m *model) { m.size, m.disks = 1<<30, map[shard.NodeID]int64{"x": 3 << 30} },
		"by a move that is under way": func(m *model) {
			_ = m.edit(func(l *Layout) error { l.Homes[l.shardsIn(1)[0]].Move = Move{Stage: Copying}; return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := mixed(t, 2)
			pressure(m)
			m.keepSecondRegions()
			m.requireWrites()
		})
	}
}

func TestTheOnlyGroupInTwoRegionsGetsTheNodesThatItLacks(t *testing.T) {
	for _, groups := range []int{2, 3} {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprint(groups, " groups, dies ", dies), func(t *testing.T) {
				m, far := mixed(t, groups)
				nodes := m.layout.staying(far)
				victim := nodes[slices.IndexFunc(nodes, func(n Node) bool { return n.Region == "r0" })]
				m.dead[victim.ID] = dies
				m.retire(Removing, victim)
				m.keepSecondRegions()
				if m.requireWrites(); m.layout.States[victim.ID] != Removed {
					t.Errorf("%s is not removed: %+v", victim.ID, m.layout)
				}
			})
		}
	}
}

func TestGrowthFromOneRegionToThreeComesToRest(t *testing.T) {
	m := newModel(t, Spec{Shards: 4, Followers: 1}, hostsIn("r0", "a", "b", "c", "d", "e"))
	m.admit(nodeIn("r0", "f"), nodeIn("r1", "x"), nodeIn("r2", "y"))
	if m.settle(); !slices.Equal(m.shares(), []int{2, 2}) {
		t.Errorf("the groups have %v shards", m.shares())
	}
}

func TestAFarNodeThatIsDrainedDuringAMoveWaitsForItsSuccessor(t *testing.T) {
	for rounds := range 8 {
		m := newModel(t, Spec{Shards: 4, Followers: 1}, append(hostsIn("r0", "a", "b", "c"), nodeIn("r1", "x")))
		m.admit(hostsIn("r0", "d", "e")...)
		m.settle()
		m.admit(append(hostsIn("r2", "y", "z"), nodeIn("r0", "f"))...)
		for range rounds {
			m.round()
		}
		if m.edit(func(l *Layout) error { return l.Retire(Drained, "y") }) == nil {
			m.keepSecondRegions()
			m.requireWrites()
		}
	}
}

func TestAllowingOneRegionForAnOutageEndsWithForbid(t *testing.T) {
	for name, added := range map[string][]Node{"as it was": nil, "grown meanwhile": hostsIn("r0", "d", "e", "f")} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, Spec{Shards: 4}, append(hostsIn("r0", "a", "b", "c"), nodeIn("r1", "x")))
			m.dead["x"] = true
			m.allowOneRegion(true)
			m.admit(added...)
			m.rest()
			m.allowOneRegion(false)
			m.restAndRequire(true)
			delete(m.dead, "x")
			if m.requireWrites(); m.layout.Newcomers["x"] {
				t.Error("the far node has lost its copies")
			}
		})
	}
}

func TestAFarNodeWithoutCopiesStopsNoWrite(t *testing.T) {
	for _, dead := range []bool{true, false} {
		m := newModel(t, Spec{Shards: 2}, hostsIn("r0", "a", "b", "c"))
		m.laggard, m.silence = "x", absentAfter
		m.admit(nodeIn("r1", "x"))
		m.round()
		m.dead["x"], m.dead["c"] = dead, true
		m.restAndRequire(false)
	}
}

func TestASilentNewcomerStaysOne(t *testing.T) {
	m := newModel(t, Spec{Shards: 2}, hostsIn("r0", "a", "b", "c"))
	m.admit(nodeIn("r0", "d"))
	m.round()
	m.dead["c"], m.dead["d"], m.silence = true, true, absentAfter
	if m.rest(); !m.layout.Newcomers["d"] {
		t.Error("clients would read from a node that has no copy")
	}
}

func (m *model) allowOneRegion(allowed bool) {
	_ = m.edit(func(l *Layout) error { l.Policy.OneRegion = allowed; return nil })
}

func TestAGroupThatLosesANearNodeWhileOneRegionIsAllowedKeepsItsFarOne(t *testing.T) {
	for _, dies := range []bool{false, true} {
		m := newModel(t, Spec{Shards: 4}, append(hostsIn("r0", "a", "b", "c"), nodeIn("r1", "x")))
		m.dead["x"] = true
		m.allowOneRegion(true)
		m.admit(hostsIn("r0", "d", "e", "f")...)
		if m.rest(); dies {
			m.dead["a"] = true
		} else {
			m.retire(Drained, nodeIn("r0", "a"))
		}
		m.rest()
		m.allowOneRegion(false)
		m.restAndRequire(true)
		delete(m.dead, "x")
		m.requireWrites()
	}
}

func TestTheOnlyGroupInTwoRegionsIsNotTheOneThatCloses(t *testing.T) {
	for name, closes := range map[string]func(l *Layout, far GroupID) error{
		"for more followers": func(l *Layout, _ GroupID) error { p := l.Policy; p.Followers = 3; return l.SetPolicy(p) },
		"by an older planner": func(l *Layout, far GroupID) error {
			l.Policy.Followers, l.Groups[far].Closing = 3, true
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, far := mixed(t, 2)
			m.allowOneRegion(true)
			if err := m.edit(func(l *Layout) error { return closes(l, far) }); err != nil {
				t.Fatal(err)
			}
			m.round()
			m.allowOneRegion(false)
			m.keepSecondRegions()
			m.settle()
		})
	}
}

func TestANewGroupThatLosesANodeStopsNoWrite(t *testing.T) {
	m := newModel(t, Spec{Shards: 4}, hostsIn("r0", "a", "b", "c"))
	m.laggard = "x"
	m.admit(append(hostsIn("r0", "d", "e"), nodeIn("r1", "x"))...)
	m.rest()
	m.retire(Drained, nodeIn("r0", "d"))
	m.restAndRequire(false)
}

// switchingAfar returns a cluster in one region whose first shards are switching to a group with a far node.
func switchingAfar(t *testing.T) *model {
	m := newModel(t, Spec{Shards: 4}, hostsIn("r0", "a", "b", "c"))
	m.admit(append(hostsIn("r0", "d", "e"), nodeIn("r1", "x"))...)
	for !slices.ContainsFunc(m.layout.Homes, func(h Home) bool { return h.Move.Stage == Switching }) {
		if !m.round() {
			t.Fatalf("no shard switches in %+v", m.layout)
		}
	}
	return m
}

func TestAShardThatHasGainedASecondRegionDoesNotTurnBack(t *testing.T) {
	for _, victims := range [][]shard.NodeID{{"x"}, {"d"}, {"d", "e", "x"}} {
		t.Run(fmt.Sprint(victims), func(t *testing.T) {
			m := switchingAfar(t)
			for _, victim := range victims {
				m.dead[victim], m.silence = true, absentAfter
			}
			m.keepSecondRegions()
			clear(m.dead)
			m.keepSecondRegions()
			m.requireWrites()
		})
	}
}

func TestAnOperatorCanTurnAShardBackToOneRegion(t *testing.T) {
	for name, order := range map[string]func(*Layout) error{
		"allow":  func(l *Layout) error { l.Policy.OneRegion = true; return nil },
		"remove": func(l *Layout) error { return l.RemoveRegions("x") },
	} {
		t.Run(name, func(t *testing.T) {
			m := switchingAfar(t)
			m.dead, m.silence = map[shard.NodeID]bool{"d": true, "e": true, "x": true}, absentAfter
			m.rest()
			if err := m.edit(order); err != nil {
				t.Fatal(err)
			}
			m.requireWrites()
		})
	}
}

func TestAShardThatSwitchesAfarOutlastsANearNodeOfItsNewGroup(t *testing.T) {
	m := switchingAfar(t)
	m.dead["d"] = true
	m.keepSecondRegions()
	m.requireWrites()
}
