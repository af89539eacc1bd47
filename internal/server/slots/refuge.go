package slots

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Refuge is Heir for a client that can only be sent to a node of its map. It returns another
// machine's node that owns some shard while all are up, or the heir if there is none.
func (m *Map) Refuge(slot shard.Slot) (placement.Node, bool) {
	t := m.current()
	id := t.shardOf(slot)
	return t.refuges[id], t.heirs[id] != nil
}

// ownerSet has nodes that come first for some shard.
type ownerSet struct {
	nodes []placement.Node
	has   map[shard.NodeID]bool
}

// ownersElsewhere returns those of other machines than self's.
func ownersElsewhere(self placement.Node, ranks [][]placement.Node) ownerSet {
	o := ownerSet{has: map[shard.NodeID]bool{}}
	for _, rank := range ranks {
		if id := firstOf(rank); id != "" && id != self.ID && !o.has[id] && (self.Host == "" || rank[0].Host != self.Host) {
			o.nodes, o.has[id] = append(o.nodes, rank[0]), true
		}
	}
	return o
}

// refuge prefers the best of a shard's other candidates, since those hold it.
func (o ownerSet) refuge(id shard.ID, others []placement.Node) placement.Node {
	best := slices.IndexFunc(others, func(n placement.Node) bool { return o.has[n.ID] })
	if best < 0 && len(o.nodes) > 0 {
		return o.nodes[int(id)%len(o.nodes)]
	}
	return others[max(best, 0)]
}
