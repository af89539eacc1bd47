package placement

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

const gib = 1 << 30

func TestMovesStopBeforeADiskIsFull(t *testing.T) {
	fleet := planFleet(6, 1, 1)
	m := newModel(t, Spec{Shards: 20}, fleet[:3])
	m.size, m.disks = gib, map[shard.NodeID]int64{"n4": 8 * gib}
	m.admit(fleet...)
	if m.settle(); !slices.Equal(m.shares(), []int{6, 14}) || len(m.layout.Full) != 1 || !m.layout.Full["n4"] {
		t.Fatalf("the groups have %v shards, and %v are full", m.shares(), m.layout.Full)
	}
	m.disks["n4"] = 100 * gib
	if m.settle(); !slices.Equal(m.shares(), []int{10, 10}) || len(m.layout.Full) > 0 {
		t.Errorf("with a larger disk the groups have %v shards, and %v are full", m.shares(), m.layout.Full)
	}
}

func TestClosingGroupGivesItsShardsWhereThereIsRoom(t *testing.T) {
	m := newModel(t, Spec{Shards: 12}, planFleet(9, 1, 1))
	m.size, m.disks = gib, map[shard.NodeID]int64{m.layout.Groups[0].Nodes[0]: 6 * gib}
	_ = m.edit(func(l *Layout) error { return l.Retire(Removing, l.Groups[2].Nodes...) })
	if m.settle(); !slices.Equal(m.shares(), []int{4, 8}) {
		t.Errorf("the groups have %v shards", m.shares())
	}
}

func TestNodesOnOneHostShareItsDisk(t *testing.T) {
	fleet := planFleet(5, 1, 1)
	fleet[4].Host = fleet[3].Host
	m := newModel(t, Spec{Shards: 4}, fleet[:3])
	m.size, m.disks = gib, map[shard.NodeID]int64{"n3": 8 * gib, "n4": 8 * gib}
	m.admit(fleet...)
	if m.round(); m.layout.GroupOf("n3") != 0 || m.layout.GroupOf("n4") >= 0 || !m.layout.Full["n4"] {
		t.Errorf("the groups are %v, and %v are full", m.layout.Groups, m.layout.Full)
	}
}

func TestShardsLeaveADiskThatWritesHaveFilled(t *testing.T) {
	m := newModel(t, Spec{Shards: 20}, planFleet(6, 1, 1))
	small := m.layout.Groups[0].Nodes[0]
	m.size, m.disks = gib, map[shard.NodeID]int64{small: 16 * gib}
	if m.settle(); m.moves > 0 || len(m.layout.Full) > 0 {
		t.Fatalf("with room to spare, %d shards moved and %v are full", m.moves, m.layout.Full)
	}
	m.size = gib * 3 / 2
	// One would do, but its space returns only after the next has started.
	if m.settle(); m.moves != 2 || len(m.layout.ShardsOf(small)) != 8 || !m.layout.Full[small] {
		t.Errorf("%d moves left the shares %v, and %v full", m.moves, m.shares(), m.layout.Full)
	}
}

func TestDiskThatSomethingElseFillsIsOnlyNamed(t *testing.T) {
	m := newModel(t, Spec{Shards: 20}, planFleet(6, 1, 1))
	node := m.layout.Groups[0].Nodes[0]
	m.size, m.disks, m.foreign = gib, map[shard.NodeID]int64{node: 11 * gib}, 100*gib
	if m.settle(); m.moves > 0 || !m.layout.Full[node] {
		t.Errorf("%d shards moved, and %v are full", m.moves, m.layout.Full)
	}
}

// fillADiskOfFourHosts returns groups of four and three hosts, the index of the first, and its node whose disk is too small.
func fillADiskOfFourHosts(t *testing.T) (m *model, four int, small shard.NodeID) {
	m = newModel(t, Spec{Shards: 20}, planFleet(7, 1, 1))
	four = slices.IndexFunc(m.layout.Groups, func(g Group) bool { return len(g.Nodes) > shard.FullSet })
	small = m.layout.Groups[four].Nodes[0]
	m.size, m.disks = gib*3/2, map[shard.NodeID]int64{small: 16 * gib}
	return m, four, small
}

func TestAShardThatHasMovedToThreeHostsCanSpareOne(t *testing.T) {
	bug := knownbug.Always(t, "moved-shard-needs-all-three-hosts", "needs all three")
	m, four, _ := fillADiskOfFourHosts(t)
	m.rest()
	for _, id := range m.layout.ShardsOf(m.layout.Groups[1-four].Nodes[0]) {
		if m.layout.NeedsThreeDisks(id) {
			bug.Errorf("shard %d needs all three of its hosts", id)
		}
	}
}

func TestAFullDiskIsRelievedByAGroupOnThreeHosts(t *testing.T) {
	m, four, small := fillADiskOfFourHosts(t)
	held := m.layout.ShardsOf(small)
	if m.rest(); len(m.layout.ShardsOf(small)) != 8 || m.moves != 2 || m.layout.Groups[1-four].Closing {
		t.Fatalf("%d moves left the shares %v in %+v", m.moves, m.shares(), m.layout.Groups)
	}
	for _, id := range held {
		if !m.layout.NeedsThreeDisks(id) {
			t.Errorf("shard %d has lost its third disk", id)
		}
	}
	m.admit(planFleet(8, 1, 1)...)
	if m.rest(); slices.ContainsFunc(m.layout.Homes, func(h Home) bool { return !h.Plain() }) {
		t.Errorf("an eighth host should give every shard four: %+v", m.layout)
	}
}
