package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// followersIn returns each open group's followers in a region.
func (m *model) followersIn(region shard.Region) (counts []int) {
	for _, t := range newRoster(m.layout, nil).open() {
		counts = append(counts, t.followers(region))
	}
	return counts
}

func (m *model) requireFollowers(region shard.Region, groups, least int) {
	counts := m.followersIn(region)
	for _, count := range counts {
		if count < least || len(counts) != groups {
			m.t.Fatalf("the groups have %v followers in %s; want %d with %d: %+v", counts, region, groups, least, m.layout.Orders)
		}
	}
}

func newNodesIn(region shard.Region, count int) (nodes []Node) {
	for i := range count {
		name := fmt.Sprint(region, "-new", i)
		nodes = append(nodes, Node{ID: shard.NodeID(name), Region: region, Host: name, Addr: name})
	}
	return nodes
}

func TestARegionsFollowersDoubleAndHalveWithNoMoveOfAShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		regions, groups := rapid.IntRange(2, 3).Draw(t, "regions"), rapid.IntRange(1, 5).Draw(t, "groups")
		size := regions * rapid.IntRange(4, 5).Draw(t, "nodes in a region")
		m := newModel(t, Spec{Shards: 2 * groups, Followers: size - shard.FullSet}, zoned(groups*size, groups*size, regions, 0))
		order := func(n int) {
			m.order(func(l *Layout) error { return l.SetRegionFollowers(RegionFollowers{"r0": n}) })
			m.settle()
		}
		doubled := 2 * size / regions
		order(doubled)
		others := maps.Clone(m.layout.RegionFollowers)
		added := newNodesIn("r0", m.layout.LackingFollowers()["r0"])
		for some := range slices.Chunk(added, rapid.IntRange(3, 40).Draw(t, "at a time")) {
			m.admit(some...)
			m.settle()
		}
		for region, n := range others {
			m.requireFollowers(region, groups, n)
		}
		if lacking := m.layout.LackingFollowers(); len(lacking) > 0 || others["r0"] != doubled {
			t.Fatalf("of %v, these are lacking: %v", others, lacking)
		}

		m.retire(Removing, rapid.Permutation(added).Draw(t, "removed")[:groups*doubled/2]...)
		m.settle()
		order(doubled / 2)
		others["r0"] = doubled / 2
		for region, n := range others {
			m.requireFollowers(region, groups, n)
		}
		if m.moves > 0 {
			t.Fatalf("%d shards moved", m.moves)
		}
	})
}

func TestANewGroupWaitsForItsFollowersInEveryRegion(t *testing.T) {
	m := newModel(t, Spec{Shards: 4, Followers: 5}, zoned(8, 8, 2, 0))
	m.order(func(l *Layout) error { return l.SetRegionFollowers(RegionFollowers{"r0": 2, "r1": 3}) })
	m.admit(newNodesIn("r0", 8)...)
	m.settle()
	m.requireFollowers("r1", 1, 3)
	m.admit(newNodesIn("r1", 5)...)
	m.settle()
	m.requireFollowers("r0", 2, 2)
	m.requireFollowers("r1", 2, 3)

	policy := m.layout.Policy
	policy.Followers = 4
	if m.order(func(l *Layout) error { return l.SetPolicy(policy) }); m.layout.RegionFollowers != nil {
		t.Errorf("one number for all left %v", m.layout.RegionFollowers)
	}
}

func TestBadNumbersOfFollowersAreRefused(t *testing.T) {
	m := newModel(t, Spec{Shards: 1, Followers: 3}, zoned(6, 6, 2, 0))
	refuse := func(given RegionFollowers, words string) {
		t.Helper()
		if err := m.edit(func(l *Layout) error { return l.SetRegionFollowers(given) }); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%v: got %v, want %q", given, err, words)
		}
	}
	refuse(RegionFollowers{"mars": 1}, `no region "mars"`)
	refuse(RegionFollowers{"r0": -1}, "not -1")
	refuse(RegionFollowers{"r0": MaxRegionFollowers + 1}, "not 1001")
	m.layout.Level = shard.Level4
	refuse(RegionFollowers{"r0": 1}, "level 5")
}
