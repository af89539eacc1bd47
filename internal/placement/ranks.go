package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// rerank takes the ranks that feed others from contended hosts, and parts a head from its standby if they share a zone.
// Each change is a swap with a lower follower, so few others get a new parent.
func (l *Layout) rerank(facts Facts) {
	if len(l.ContendedHosts) == 0 && !l.hasZones() {
		return
	}
	groups := l.plannedSets()
	c := l.chooser(groups, facts)
	for group, sets := range groups {
		var seats []shard.NodeID
		for _, set := range sets {
			seats = append(seats, set.Members...)
		}
		for _, region := range c.regions {
			l.rerankRegion(facts, c, GroupID(group), region, seats)
		}
	}
}

func (l *Layout) rerankRegion(facts Facts, c *chooser, group GroupID, region shard.Region, seats []shard.NodeID) {
	near := l.nodesIn(l.Groups[group].Nodes, region)
	for rank, n := range near {
		if !l.ContendedHosts[n.Host] && (rank == 0 || rank >= heads || !sameZone(n, near[0])) || !l.shapeOf(near).feeds(rank) {
			continue
		}
		unfit := func(other Node) bool {
			return slices.Contains(seats, other.ID) || l.outgoing(other.ID) || l.Newcomers[other.ID] || l.ContendedHosts[other.Host] ||
				!l.ContendedHosts[n.Host] && sameZone(other, n) || !l.servesAll(facts, group, other.ID)
		}
		heirs := slices.DeleteFunc(slices.Clone(near[rank+1:]), unfit)
		if len(heirs) == 0 {
			continue
		}
		slices.Reverse(heirs)
		heir := slices.MinFunc(heirs, c.heirOrder(l, near, rank, seats))
		c.hostLoad[heir.Host]++
		near[slices.Index(near, heir)], near[rank] = n, heir
		ranks := slices.Clone(l.Groups[group].Nodes)
		from, to := slices.Index(ranks, heir.ID), slices.Index(ranks, n.ID)
		ranks[from], ranks[to] = n.ID, heir.ID
		l.Groups[group].Nodes = ranks
	}
}

// heirOrder orders the followers that could take a rank among a region's nodes, best first.
func (c *chooser) heirOrder(l *Layout, near []Node, rank int, seats []shard.NodeID) func(a, b Node) int {
	otherHead := near[0]
	if rank == 0 {
		otherHead = near[1]
	}
	zoneSuits := func(n Node) bool {
		if rank < heads {
			return !sameZone(n, otherHead)
		}
		return n.Zone == near[rank].Zone
	}
	alone := func(n Node) bool {
		return n.Host != otherHead.Host && !slices.ContainsFunc(seats, func(seat shard.NodeID) bool { return l.HostOf(seat) == n.Host })
	}
	return func(a, b Node) int {
		return cmp.Or(First(zoneSuits(a), zoneSuits(b)), First(alone(a), alone(b)), cmp.Compare(c.cost(a.Host), c.cost(b.Host)))
	}
}

// servesAll reports that a node's copies of all of a group's own shards are up to date.
func (l *Layout) servesAll(facts Facts, group GroupID, node shard.NodeID) bool {
	for id, home := range l.Homes {
		if home.Group == group && !facts.Serves(node, shard.ID(id)) {
			return false
		}
	}
	return facts.Answered(node)
}

// nodesIn returns those of some nodes that are in a region, in their order.
func (l *Layout) nodesIn(ids []shard.NodeID, region shard.Region) (nodes []Node) {
	for _, id := range ids {
		if n, _ := l.Node(id); n.Region == region {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
