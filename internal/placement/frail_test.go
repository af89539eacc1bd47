package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// fleetOf returns so many nodes in each region, each on a host of its own.
func fleetOf(counts ...int) (nodes []Node) {
	for region, count := range counts {
		for i := range count {
			nodes = append(nodes, nodeIn(shard.Region(fmt.Sprint("r", region)), fmt.Sprint("n", region, "-", i)))
		}
	}
	return nodes
}

// requireTwoRegionsAfterAnyDeath does not use the planner's own judgement.
func (m *model) requireTwoRegionsAfterAnyDeath() {
	for id := range shard.ID(m.layout.Shards()) {
		holders := m.layout.Holders(id)
		for _, victim := range m.layout.Nodes {
			left := slices.DeleteFunc(slices.Clone(holders), func(n shard.NodeID) bool {
				holder, _ := m.layout.Node(n)
				return holder.Host == victim.Host
			})
			if m.layout.InOneRegion(left) {
				m.t.Fatalf("the death of %s would stop shard %d in %+v", victim.Host, id, m.layout.Groups)
			}
		}
	}
}

func TestNoGroupIsPlannedWithOneFarMachine(t *testing.T) {
	newModel(t, Spec{Shards: 8}, fleetOf(4, 3, 2)).requireTwoRegionsAfterAnyDeath()

	shared := fleetOf(6, 4)
	shared[8].Host, shared[9].Host = shared[6].Host, shared[6].Host
	newModel(t, Spec{Shards: 8, Followers: 2}, shared).requireTwoRegionsAfterAnyDeath()
}

func TestANewGroupWaitsForASecondFarNode(t *testing.T) {
	m := newModel(t, Spec{Shards: 8}, fleetOf(3, 3, 2))
	m.admit(nodeIn("r0", "ninth"))
	m.settle()
	m.requireTwoRegionsAfterAnyDeath()
}

func TestAGroupWithOneFarNodeGetsAnotherOrCloses(t *testing.T) {
	for name, test := range map[string]struct {
		far, groups int
	}{"another can spare one": {6, 2}, "none can": {4, 1}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, Spec{Shards: 4, Followers: 1}, fleetOf(5, test.far))
			for far := m.layout.staying(0); !frail(far); far = m.layout.staying(0) {
				m.retire(Removing, far[slices.IndexFunc(far, func(n Node) bool { return n.Region == "r1" })])
			}
			m.settle()
			m.requireTwoRegionsAfterAnyDeath()
			if open := len(newRoster(m.layout, m).open()); open != test.groups {
				t.Errorf("%d groups are open, want %d: %+v", open, test.groups, m.layout.Groups)
			}
		})
	}
}

func TestADrainedFarNodeMovesNoShard(t *testing.T) {
	fleet := fleetOf(4, 4)
	m := newModel(t, Spec{Shards: 4, Followers: 1}, fleet)
	m.dead[fleet[7].ID] = true
	if m.rest(); m.moves > 0 {
		t.Errorf("%d shards moved", m.moves)
	}
}

func TestAnyGrowthEndsWithNoGroupOnOneFarMachine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := fleetOf(rapid.IntRange(2, 8).Draw(t, "r0"), rapid.IntRange(2, 6).Draw(t, "r1"), rapid.IntRange(0, 4).Draw(t, "r2"))
		later := rapid.Permutation(slices.Concat(fleet[1:len(fleet)-1])).Draw(t, "order")
		spec := Spec{Shards: 6, Followers: rapid.IntRange(0, min(2, len(fleet)-shard.FullSet)).Draw(t, "followers")}
		first := spec.Followers + 1
		m := newModel(t, spec, slices.Concat([]Node{fleet[0], fleet[len(fleet)-1]}, later[:first]))
		for batch := range slices.Chunk(later[first:], rapid.IntRange(1, 6).Draw(t, "batch")) {
			m.admit(batch...)
			m.rest()
		}
		m.requireTwoRegionsAfterAnyDeath()
	})
}

// Release 3b92399 formed such groups.
func TestStoredGroupsThatAreFrailAreMended(t *testing.T) {
	m := newModel(t, Spec{Shards: 8, Followers: 1, LocalSync: true}, fleetOf(6, 2))
	m.layout.LocalSync = false
	m.settle()
	m.requireTwoRegionsAfterAnyDeath()
}
