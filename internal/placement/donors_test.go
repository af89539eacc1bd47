package placement

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestDonorsAreNearAndFewCopiesShareOne(t *testing.T) {
	for _, shape := range []struct{ nodes, regions int }{{6, 1}, {12, 3}, {42, 1}, {126, 6}} {
		fleet := planFleet(shape.nodes, shape.regions, 1)
		m := newModel(t, Spec{Shards: 2, Followers: shape.nodes/2 - shard.FullSet}, fleet)
		l, home := m.layout, &m.layout.Homes[0]
		home.Move = Move{Stage: Copying, Other: 1 - home.Group}
		takers := map[shard.NodeID]int{}
		for _, node := range l.Guests(0) {
			donor := l.Donor(0, home.Members, node)
			if takers[donor]++; !slices.Contains(l.Holders(0), donor) || l.RegionOf(donor) != l.RegionOf(node) || donor == home.Members[0] || takers[donor] > takersPerDonor {
				t.Errorf("with %+v, %s is taker %d of %q", shape, node, takers[donor], donor)
			}
			if l.MayFeed(0, node, donor) {
				t.Errorf("with %+v, %s may feed its donor", shape, node)
			}
		}
		if self := l.Guests(0)[0]; l.Donor(0, []shard.NodeID{home.Members[0], self}, self) == self {
			t.Errorf("with %+v, a node whose last run is a member is its own donor", shape)
		}
	}
}

func TestSomeNewCopyAsksEachMemberForItsLog(t *testing.T) {
	for _, left := range []int{-1, 0, shard.FullSet - 1} { // The member whose region the new group lacks.
		l := newModel(t, Spec{Shards: 2, Followers: 12 - shard.FullSet}, planFleet(24, 3, 1)).layout
		home := &l.Homes[0]
		home.Move = Move{Stage: Copying, Other: 1 - home.Group}
		to := &l.Groups[home.Move.Other]
		to.Nodes = slices.DeleteFunc(to.Nodes, func(n shard.NodeID) bool { return left >= 0 && l.RegionOf(n) == l.RegionOf(home.Members[left]) })
		askers := map[shard.NodeID]int{}
		for _, node := range l.Guests(0) {
			for _, source := range l.PastSources(0, home.Members, l.Donor(0, home.Members, node), node) {
				if askers[source]++; left < 0 && l.RegionOf(source) != l.RegionOf(node) {
					t.Errorf("%s asks %s, in another region", node, source)
				}
			}
		}
		for i, member := range home.Members {
			if askers[member] == 0 || i == 0 && left < 0 && askers[member] > 1 {
				t.Errorf("without the region of member %d, %d copies ask member %d", left, askers[member], i)
			}
		}
	}
}
