package route

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Consult takes a node's layout, if it answers with a newer one.
func (r *Router) Consult(ctx context.Context, id shard.NodeID) {
	if node, known := r.Layout().Node(id); known {
		if found, err := r.opts.fetcher().Fetch(ctx, []string{node.Addr}, r.Layout()); err == nil {
			r.SetLayout(found.Layout)
		}
	}
}
