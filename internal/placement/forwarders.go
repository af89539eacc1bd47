package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// nodesPerForwarder is how many of a region's nodes share one forwarder. It keeps the
// forwarders of a group about as many in one region as in six.
const nodesPerForwarder = 12

// Forwarders returns a group's nodes in one region, in the order in which clients ask
// them to forward writes, and how many of the first share that work while all is well.
//
// Every client computes the same order, so a primary hears from only those few. Zones and hosts
// take turns, so that the next forwarder survives the loss of the last one's.
// Contended hosts come last, before them those with a planned member, and before them those of the head and its standby.
func (l *Layout) Forwarders(group GroupID, region shard.Region) (order []shard.NodeID, active int) {
	const headLoad, memberLoad = 1, 2
	var near []Node
	load, seated := map[string]int{}, map[shard.NodeID]bool{}
	for _, home := range l.Homes {
		if home.Group == group {
			for _, member := range home.Members {
				seated[member] = true
			}
		}
	}
	for _, id := range l.Groups[group].Nodes {
		switch n, _ := l.Node(id); {
		case n.Region != region:
		case seated[id]:
			load[n.Host] += memberLoad
		case len(near) < heads:
			load[n.Host] += headLoad
			fallthrough
		default:
			near = append(near, n)
		}
	}
	// Leaves go first, since they delay nobody's feed. Recruits come from the last ranks.
	var leaves, feeding []Node
	for rank, n := range near {
		if l.shapeOf(near).feeds(rank) {
			feeding = append(feeding, n)
		} else {
			leaves = append(leaves, n)
		}
	}
	near = slices.Concat(leaves, feeding)
	turns, counts := map[shard.NodeID]int{}, map[string]int{} // A node's turn is how many better ones its host has.
	for _, n := range near {
		turns[n.ID] = counts[n.Host]
		counts[n.Host]++
	}
	slices.SortStableFunc(near, func(a, b Node) int {
		return cmp.Or(cmp.Compare(turns[a.ID], turns[b.ID]), cmp.Compare(load[a.Host], load[b.Host]))
	})
	zonesInTurn(near)
	slices.SortStableFunc(near, func(a, b Node) int { return First(!l.ContendedHosts[a.Host], !l.ContendedHosts[b.Host]) })
	active = (len(near) + nodesPerForwarder - 1) / nodesPerForwarder
	for i, n := range near {
		order = append(order, n.ID)
		if l.ContendedHosts[n.Host] && !l.ContendedHosts[near[0].Host] {
			active = min(active, i)
		}
	}
	return order, active
}
