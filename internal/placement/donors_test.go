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
