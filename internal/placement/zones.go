package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Zones are a preference, and no promise rests on them. A node without a zone shares none. See journal/zones.md.

// ZoneOf returns a node's zone, or "" if the node is unknown or has none.
func (l *Layout) ZoneOf(id shard.NodeID) shard.Zone {
	n, _ := l.Node(id)
	return n.Zone
}

// SameZone reports whether two nodes are known to be in one zone.
func (l *Layout) SameZone(a, b shard.NodeID) bool {
	one, _ := l.Node(a)
	other, _ := l.Node(b)
	return sameZone(one, other)
}

// sameZone also compares regions, since two may give their zones the same names.
func sameZone(a, b Node) bool { return a.Zone != "" && a.Zone == b.Zone && a.Region == b.Region }

// sharesZone reports that n is in the zone of one of these nodes.
func sharesZone(n Node, nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(other Node) bool { return sameZone(n, other) })
}

func (l *Layout) hasZones() bool {
	return slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Zone != "" })
}

// zonesInTurn reorders nodes so that each zone has one before any has a second. Otherwise they keep their order.
func zonesInTurn(nodes []Node) {
	turns, counts := map[shard.NodeID]int{}, map[place]int{}
	for _, n := range nodes {
		if n.Zone != "" {
			turns[n.ID] = counts[placeOf(n)]
			counts[placeOf(n)]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return cmp.Compare(turns[a.ID], turns[b.ID]) })
}

// place is a zone of some region.
type place struct {
	region shard.Region
	zone   shard.Zone
}

func placeOf(n Node) place { return place{n.Region, n.Zone} }
