package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// requireWrites requires of every shard a full sync set that commits, and that no move or removal is left.
func (m *model) requireWrites() {
	m.rest()
	l := m.layout
	for i, home := range l.Homes {
		if len(m.SyncSet(shard.ID(i))) < shard.FullSet || home.Move.Stage != "" || l.Groups[home.Group].Closing {
			m.t.Fatalf("shard %d has the members %v and the home %+v, with %v dead: %+v", i, m.members[i], home, m.dead, l)
		}
	}
	if unsettled := l.Unsettled(); len(unsettled) > 0 {
		m.t.Fatalf("%v are unsettled, with the members %v and %v dead: %+v", unsettled, m.members, m.dead, l)
	}
}

func TestAnyDeathsAreMended(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		perHost := rapid.IntRange(1, 3).Draw(t, "perHost")
		fleet := planFleet(30, rapid.IntRange(1, 3).Draw(t, "regions"), perHost)
		known := rapid.IntRange(3*perHost, 15).Draw(t, "nodes")
		m := newModel(t, Spec{
			Shards: rapid.IntRange(1, 10).Draw(t, "shards"), Followers: rapid.IntRange(0, min(3, known-3)).Draw(t, "followers"),
			SyncSets: rapid.IntRange(1, 2).Draw(t, "sets"), LocalSync: rapid.IntRange(0, 4).Draw(t, "local") == 4,
		}, fleet[:known])
		for range rapid.IntRange(1, 12).Draw(t, "events") {
			node, policy := fleet[rapid.IntRange(0, known-1).Draw(t, "node")].ID, m.layout.Policy
			switch rapid.SampledFrom([]string{"die", "die", "grow", "remove", "drain", "undrain", "return", "followers", "time"}).Draw(t, "event") {
			case "die":
				m.killUnlessLast(node)
			case "grow":
				known = min(len(fleet), known+rapid.IntRange(1, 4).Draw(t, "more"))
			case "remove":
				_ = m.edit(func(l *Layout) error { return l.Retire(Removing, node) })
			case "drain":
				_ = m.edit(func(l *Layout) error { return l.Retire(Drained, node) })
			case "undrain":
				_ = m.edit(func(l *Layout) error { return l.Restore(node) })
			case "return":
				delete(m.dead, node)
			case "followers":
				policy.Followers = rapid.IntRange(0, 4).Draw(t, "followers")
				_ = m.edit(func(l *Layout) error { return l.SetPolicy(policy) })
			case "time":
				m.silence = rapid.SampledFrom([]time.Duration{time.Minute, time.Second, time.Hour}).Draw(t, "silence")
			}
			m.admit(fleet[:known]...)
			for range rapid.IntRange(0, 8).Draw(t, "rounds") {
				m.round()
			}
		}
		m.rest()
		m.silence = time.Hour
		if m.rest(); m.hasNodesEnough() {
			m.requireWrites()
		}
	})
}

// killUnlessLast spares the last member of a shard.
func (m *model) killUnlessLast(node shard.NodeID) {
	m.dead[node] = true
	if slices.ContainsFunc(m.members, func(members []shard.NodeID) bool { return !slices.ContainsFunc(members, m.Answered) }) {
		delete(m.dead, node)
	}
}

// hasNodesEnough reports that the nodes in service all answer, on three hosts, and in two regions if any shard needs that.
func (m *model) hasNodesEnough() bool {
	nodes, far := m.layout.inService(), false
	for id := range shard.ID(m.layout.Shards()) {
		far = far || m.layout.NeedsTwoRegions(id)
	}
	return countHosts(nodes) >= shard.FullSet && (!far || !sameRegion(nodes)) && !slices.ContainsFunc(nodes, func(n Node) bool { return m.dead[n.ID] })
}

func nodeIn(region shard.Region, name string) Node {
	return Node{ID: shard.NodeID(name), Region: region, Host: name, Addr: "addr"}
}

// farNodesOf returns a group's nodes in the region that lopsided sets apart.
func (m *model) farNodesOf(group GroupID) []Node {
	return slices.DeleteFunc(m.layout.staying(group), func(n Node) bool { return n.Region != "far" })
}

func TestANewNodeJoinsTheGroupThatNeedsIt(t *testing.T) {
	for name, spec := range map[string]Spec{"full groups": {Nodes: 8, Followers: 1}, "extra followers": {Nodes: 10, Followers: 1}} {
		for _, silence := range []time.Duration{time.Minute, time.Hour} {
			t.Run(fmt.Sprint(name, " ", silence), func(t *testing.T) {
				spec.Shards = 40
				m := newModel(t, spec, lopsided(spec.Nodes, 4))
				for _, n := range m.farNodesOf(1) {
					m.dead[n.ID], m.silence = true, silence
				}
				m.admit(nodeIn("far", "new"))
				if m.round(); m.layout.GroupOf("new") != 1 {
					t.Errorf("the new node is not in the group that lost its far nodes: %+v", m.layout)
				}
				m.requireWrites()
			})
		}
	}
}

// The other group has no node to spare, so this one begins to close before the new nodes come.
func TestAClosingGroupGetsTheNewNodesThatItNeedsAndOpensAgain(t *testing.T) {
	m := newModel(t, Spec{Shards: 40, Followers: 1}, lopsided(8, 4))
	for _, n := range m.farNodesOf(1) {
		m.dead[n.ID] = true
	}
	if m.round(); !m.layout.Groups[1].Closing {
		t.Fatalf("the groups are %+v", m.layout.Groups)
	}
	m.admit(nodeIn("far", "new"))
	if m.round(); m.layout.GroupOf("new") != 1 {
		t.Errorf("the new node is not in the group that lost its far nodes: %+v", m.layout.Groups)
	}
	m.admit(nodeIn("far", "second"))
	m.round()
	if m.round(); m.layout.Groups[1].Closing {
		t.Errorf("a group with two new far nodes still closes: %+v", m.layout.Groups)
	}
	m.requireWrites()
}

func TestAGroupPassesOnAFarNodeThatItCanSpare(t *testing.T) {
	for _, dies := range []bool{true, false} {
		m := newModel(t, Spec{Shards: 2, Followers: 1}, lopsided(18, 8))
		for _, old := range m.farNodesOf(1) {
			if dies {
				m.dead[old.ID] = true
			} else {
				m.retire(Removing, old)
			}
		}
		for _, paused := range []bool{true, false} {
			_ = m.edit(func(l *Layout) error { l.Policy.Paused = paused; return nil })
			for m.round() {
				if !m.layout.NeedsTwoRegions(1) {
					t.Fatalf("one region will do in %+v", m.layout)
				}
			}
		}
		if m.requireWrites(); m.moves > 0 {
			t.Errorf("%d shards moved", m.moves)
		}
	}
}

func TestAReplacementFormsNoGroupWithTheDead(t *testing.T) {
	fleet := planFleet(8, 1, 2)
	m := newModel(t, Spec{Shards: 4, Followers: 1}, fleet[:6])
	m.dead["n4"], m.dead["n5"], m.silence = true, true, time.Minute
	m.admit(fleet...)
	m.rest()
	m.retire(Removing, fleet[4], fleet[5])
	if m.requireWrites(); len(m.layout.Groups) > 1 {
		t.Errorf("the groups are %+v", m.layout.Groups)
	}
}

func TestAMoveBetweenClosingGroupsEnds(t *testing.T) {
	for _, dies := range []bool{false, true} {
		m := newModel(t, Spec{Shards: 3}, planFleet(9, 1, 1))
		first := m.layout.staying(0)[0]
		m.dead[first.ID] = true
		m.retire(Removing, first)
		m.round()
		second := m.layout.staying(m.layout.Homes[0].Move.Other)[0]
		m.built, m.dead[second.ID] = m.layout, dies
		m.mend(0)
		m.retire(Removing, second)
		_ = m.edit(func(l *Layout) error { l.regroup(m); return nil })
		m.requireWrites()
	}
}

func TestAMoveToAGroupThatDiesIsCalledOff(t *testing.T) {
	for _, stage := range []Stage{Copying, Switching} {
		fleet := planFleet(6, 1, 1)
		m := newModel(t, Spec{Shards: 2}, fleet[:3])
		for m.admit(fleet...); m.layout.Homes[1].Move.Stage != stage; {
			m.round()
		}
		m.dead, m.silence = map[shard.NodeID]bool{"n3": true, "n4": true, "n5": true}, absentAfter
		m.requireWrites()
	}
}

func TestALostRegionCanBeRemoved(t *testing.T) {
	for _, spec := range []Spec{{Nodes: 6, Followers: 3}, {Nodes: 6}, {Nodes: 7}} {
		spec.Shards = 4
		fleet := lopsided(spec.Nodes, 2)
		m := newModel(t, spec, fleet)
		m.dead["n0"], m.dead["n1"], m.silence = true, true, time.Minute
		m.rest()
		if err := m.edit(func(l *Layout) error { return l.RemoveRegions("n0", "n1") }); err != nil {
			t.Fatal(err)
		}
		m.requireWrites()
	}
}

func TestEvenGrowthGivesEveryGroupThreeRegions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := planFleet(3*rapid.IntRange(2, 7).Draw(t, "each"), 3, 1)
		m := newModel(t, Spec{Shards: 10}, fleet[:3])
		for _, n := range rapid.Permutation(fleet[3:]).Draw(t, "order") {
			m.admit(n)
			m.settle()
		}
		require := func(size int) {
			open := newRoster(m.layout, m).open()
			if len(open) < len(fleet)/size || slices.ContainsFunc(open, func(t *team) bool { return len(t.regions) < 3 }) {
				t.Fatalf("the groups of %d are %+v", size, m.layout.Groups)
			}
		}
		require(4) // The first group has had a fourth host.
		m.split()
		require(3)
	})
}

func TestASilentNodeGetsNoGroup(t *testing.T) {
	fleet := planFleet(6, 1, 1)
	m := newModel(t, Spec{Shards: 4}, fleet[:5])
	m.dead["n5"], m.silence = true, time.Second
	m.admit(fleet...)
	if m.rest(); len(m.layout.Groups) > 1 || m.layout.GroupOf("n5") != NoGroup {
		t.Errorf("the groups are %+v", m.layout.Groups)
	}
}

// patchy is a model in which one node serves only the first shard.
type patchy struct {
	*model
	node shard.NodeID
}

func (p patchy) Serves(node shard.NodeID, id shard.ID) bool {
	return p.model.Serves(node, id) && (node != p.node || id == 0)
}

func TestASeatGoesToANodeThatServesAllOfItsShards(t *testing.T) {
	m := newModel(t, Spec{Shards: 2, Followers: 2}, planFleet(5, 1, 1))
	old, _ := m.layout.Node(m.members[0][1])
	m.retire(Drained, old)
	for _, node := range m.layout.Groups[0].Nodes[:2] {
		next, _ := m.layout.Edit(func(l *Layout) error { l.reseat(patchy{m, node}); return nil })
		if members := next.Homes[1].Members; slices.Contains(members, node) || slices.Contains(members, old.ID) {
			t.Errorf("%s lacks shard 1, whose members are to be %v", node, members)
		}
	}
}
