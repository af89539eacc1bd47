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
// Every client computes the same order, so a primary hears from only those few. Hosts
// take turns, so that the next forwarder survives the loss of the last one's machine.
// Hosts with a planned member come last, and before them those of the head and its standby.
func (l *Layout) Forwarders(group GroupID, region shard.Region) (order []shard.NodeID, active int) {
	type candidate struct {
		Node
		turn int // How many better nodes its host has.
	}
	const headLoad, memberLoad = 1, 2
	var near []candidate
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
			near = append(near, candidate{Node: n})
		}
	}
	// Leaves go first, since they delay nobody's feed. Recruits come from the last ranks.
	feeding := min(len(near), max(heads, (len(near)+l.Fanout-2)/max(l.Fanout, 1)))
	near = slices.Concat(near[feeding:], near[:feeding])
	turns := map[string]int{}
	for i := range near {
		near[i].turn = turns[near[i].Host]
		turns[near[i].Host]++
	}
	slices.SortStableFunc(near, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(load[a.Host], load[b.Host]))
	})
	for _, c := range near {
		order = append(order, c.ID)
	}
	return order, (len(order) + nodesPerForwarder - 1) / nodesPerForwarder
}
