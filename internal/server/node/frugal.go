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
	n.store.SetFrugal(mayBeFrugal(layout, n.ID) && !slices.ContainsFunc(layout.ShardsOf(n.ID), func(id shard.ID) bool {
		_, listed := n.config(id).Listed(n.ID)
		return listed
	}))
}
