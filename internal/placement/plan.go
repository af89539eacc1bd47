package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Plan returns the first layout for these nodes, without its cluster id. The
// result does not depend on their order.
func Plan(spec Spec, nodes []Node) (Layout, error) {
	spec = spec.WithDefaults()
	if err := spec.Check(); err != nil {
		return Layout{}, err
	}
	if len(nodes) < spec.Nodes {
		return Layout{}, fmt.Errorf("only %d of %d nodes are known", len(nodes), spec.Nodes)
	}
	layout := Layout{
		Version: 1, Fanout: spec.Fanout, LocalSync: spec.LocalSync, Distances: spec.Distances,
		Nodes: slices.SortedFunc(slices.Values(nodes), byID), Homes: make([]Home, spec.Shards),
		Orders: Orders{Policy: spec.Policy()},
	}
	for i, n := range layout.Nodes {
		if err := n.Check(); err != nil {
			return Layout{}, err
		}
		if i > 0 && layout.Nodes[i-1].ID == n.ID {
			return Layout{}, fmt.Errorf("two nodes are named %s", n.ID)
		}
	}
	groups, err := deal(nodes, min(len(nodes)/(shard.FullSet+spec.Followers), spec.Shards), spec.LocalSync)
	if err != nil {
		return Layout{}, err
	}
	if err := layout.addHomes(spec.Homes); err != nil {
		return Layout{}, err
	}
	layout.Groups = make([]Group, len(groups))
	for g, group := range groups {
		for _, n := range group {
			layout.Groups[g].Nodes = append(layout.Groups[g].Nodes, n.ID)
		}
	}
	chooser, homes := newChooser(spec, nodes), layout.homeOfEach()
	for g, ids := range layout.firstShards() {
		layout.seatFirst(chooser, GroupID(g), groups[g], ids, homes)
		layout.Groups[g].Nodes = chooser.rank(groups[g])
	}
	return layout, nil
}

// seatFirst chooses a new group's sync sets, and deals its shards out to them.
func (l *Layout) seatFirst(c *chooser, group GroupID, nodes []Node, ids []shard.ID, homes []shard.Home) {
	var sets [][]shard.NodeID
	add := func(region shard.Region) {
		// A small group may get one set twice, which must not then lead twice the shards.
		set := c.seat(nodes, region, nil)
		if c.count(nodes, set); !hasSet(sets, set) {
			sets = append(sets, set)
		}
	}
	homed, regions, _ := byHomeRegion(ids, homes)
	for _, region := range regions {
		if c.hostsIn(nodes, region) > 0 {
			for range min(l.Policy.setsEach(len(regions)), len(homed[region])) {
				add(region)
			}
		}
	}
	if sets == nil {
		for range min(l.Policy.SyncSets, len(ids)) {
			add(c.homeRegion(nodes))
		}
	}
	for i, node := l.spreadSeat(nodes, sets); i >= 0; i, node = l.spreadSeat(nodes, sets) {
		c.seats[node]++
	}
	shares := make([]int, len(sets))
	for _, id := range ids {
		best := 0
		for i, set := range sets {
			home := homes[id].Region
			if cmp.Or(First(l.RegionOf(set[0]) == home, l.RegionOf(sets[best][0]) == home), cmp.Compare(shares[i], shares[best])) < 0 {
				best = i
			}
		}
		shares[best]++
		l.Homes[id] = Home{Group: group, Members: sets[best]}
	}
}

// deal hands the nodes out like cards, sorted by region, zone and host, so that the
// groups' shares of any of those differ by one at most. It makes fewer
// groups than asked if one would have too few hosts for a sync set, or would lack
// the second region that its shards need (S12), or would be frail without need.
func deal(nodes []Node, count int, localSync bool) ([][]Node, error) {
	nodes = slices.SortedFunc(slices.Values(nodes), byPlace)
	cramped := func(group []Node) bool { return countHosts(group) < shard.FullSet }
	if cramped(nodes) {
		return nil, fmt.Errorf("a sync set needs %d different hosts, and the nodes are on %d; containers on one machine are one host, unless each is given its own --host", shard.FullSet, countHosts(nodes))
	}
	for ; ; count-- {
		groups := make([][]Node, count)
		for i, n := range nodes {
			groups[i%count] = append(groups[i%count], n)
		}
		narrow := slices.ContainsFunc(groups, sameRegion) && !sameRegion(nodes) || slices.ContainsFunc(groups, frail) && sturdy(nodes)
		if !slices.ContainsFunc(groups, cramped) && (localSync || !narrow) {
			return groups, nil
		}
	}
}

func sameRegion(nodes []Node) bool {
	return !slices.ContainsFunc(nodes, func(n Node) bool { return n.Region != nodes[0].Region })
}

// countHosts counts the nodes' hosts, up to as many as a sync set needs.
func countHosts(nodes []Node) int {
	hosts := make([]string, 0, shard.FullSet)
	for _, n := range nodes {
		if len(hosts) < shard.FullSet && !slices.Contains(hosts, n.Host) {
			hosts = append(hosts, n.Host)
		}
	}
	return len(hosts)
}

// Admit returns the layout with these nodes in it, and whether that is a change.
// A new node is in no group until Advance places it, and a removed one stays out.
// So does one in an unknown region.
// A known node keeps its group and rank, and may change the rest.
func Admit(layout Layout, nodes ...Node) (Layout, bool) {
	old := layout
	layout.Nodes = slices.Clone(layout.Nodes)
	changed := false
	for _, n := range nodes {
		if layout.States[n.ID] != Removed && layout.CheckRegion(n) == nil && layout.putNode(n) {
			changed = true
		}
	}
	if changed {
		layout.Version, layout.Homes = layout.Version+1, slices.Clone(layout.Homes)
		layout.carryNeeds(&old, nil)
		layout.followHosts(&old)
	}
	return layout, changed
}

// putNode adds or replaces a node, and reports whether that is a change.
func (l *Layout) putNode(n Node) bool {
	switch i, known := slices.BinarySearchFunc(l.Nodes, n, byID); {
	case !known:
		l.Nodes = slices.Insert(l.Nodes, i, n)
	case l.Nodes[i] != n:
		l.Nodes[i] = n
	default:
		return false
	}
	return true
}
