package route

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Consult takes a node's layout, if it answers with a newer one.
func (r *Router) Consult(ctx context.Context, id shard.NodeID) {
	if node, known := r.Layout().Node(id); known {
		if found := describeAny(ctx, []string{node.Addr}, r.opts, r.Layout()); found.err == nil {
			r.SetLayout(found.layout)
		}
	}
}
