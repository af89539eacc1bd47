package placement

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// checkZones requires what a group with three zones in each region can always have.
func checkZones(t rapid.TB, l *Layout) {
	for id, home := range l.Homes {
		for i, member := range home.Members {
			if slices.ContainsFunc(home.Members[:i], func(other shard.NodeID) bool { return l.SameZone(member, other) }) {
				t.Fatalf("shard %d has two of %v in one zone", id, home.Members)
			}
		}
		entries := map[place]int{}
		for _, node := range l.Holders(shard.ID(id)) {
			near, rank := l.around(shard.ID(id), node)
			if rank == 1 && sameZone(near[0], near[1]) {
				t.Fatalf("a head and its standby share a zone: %v", near)
			}
			if parents := l.Parents(shard.ID(id), node); len(parents) == 0 || !l.SameZone(node, parents[0]) {
				entries[placeOf(near[rank])]++
			}
		}
		for zone, count := range entries {
			if count != 1 {
				t.Fatalf("shard %d enters %v %d times", id, zone, count)
			}
		}
	}
}

func TestRolesSpreadOverZonesWhetherTheyCameFirstOrLater(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions, groups := rapid.IntRange(1, 3).Draw(t, "regions"), rapid.IntRange(1, 3).Draw(t, "groups")
		size := 3 * regions * rapid.IntRange(2, 5).Draw(t, "nodes in a zone")
		spec := Spec{Shards: 6, Followers: size - shard.FullSet, Fanout: rapid.IntRange(1, 8).Draw(t, "fanout")}
		fleet := zoned(groups*size, groups*size, regions, 3)
		m := newModel(t, spec, fleet)
		checkZones(t, m.layout)
		first := m.layout
		if m.settle(); m.layout != first {
			t.Fatalf("the first plan changed: %+v", Diff(first, m.layout))
		}

		m = newModel(t, spec, zoned(size, size, regions, 0))
		late := slices.Clone(m.layout.Nodes)
		for i, n := range late {
			near, rank := m.layout.around(0, n.ID)
			late[i].Zone = shard.Zone(rune('a' + 3*rank/len(near))) // The worst case: neighbours in rank share one.
		}
		m.admit(late...)
		m.settle()
		checkZones(t, m.layout)
	})
}

func TestRecruitsBeginInTheZoneWithoutAMemberAndThenTryTheOthers(t *testing.T) {
	l := newModel(t, Spec{Shards: 1, Followers: 9}, zoned(12, 12, 1, 3)).layout
	members := l.Homes[0].Members
	recruits := l.Recruits(0, members[:2])
	if !l.SameZone(recruits[0], members[2]) || l.SameZone(recruits[1], members[2]) || l.SameZone(recruits[2], members[2]) {
		t.Errorf("in place of %s come %v", members[2], recruits)
	}
	if forwarders, _ := l.Forwarders(0, "r0"); l.SameZone(forwarders[0], forwarders[1]) {
		t.Errorf("the first forwarders of %v share a zone", forwarders)
	}
}
