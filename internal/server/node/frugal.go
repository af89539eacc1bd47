package node

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// mayBeFrugal reports that one connection to the control store is enough for a node, as far as a layout shows.
// That is nil before the node has been placed. A single group has too few nodes to burden the store.
func mayBeFrugal(layout *placement.Layout, node shard.NodeID) bool {
	return layout == nil || len(layout.Groups) > 1 && !slices.ContainsFunc(layout.Homes, func(h placement.Home) bool { return slices.Contains(h.Members, node) })
}

// fitStoreConnections connects to every control member while the node is in a sync set, or is planned for one.
func (n *node) fitStoreConnections() {
	layout := n.layout.Load()
	needed := !mayBeFrugal(layout, n.ID)
	if !needed {
		_, needed = n.anySeat(layout)
	}
	n.store.SetFrugal(!needed)
}

// anySeat returns a shard in whose sync set the node is.
func (n *node) anySeat(layout *placement.Layout) (shard.ID, bool) {
	for _, id := range layout.ShardsOf(n.ID) {
		if _, listed := n.config(id).Listed(n.ID); listed {
			return id, true
		}
	}
	return 0, false
}
