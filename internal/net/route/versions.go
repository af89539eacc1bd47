package route

import "github.com/cascade-kv/cascade/internal/shard"

// IsOld reports that a node spoke wire version 1 when it was last dialled.
func (r *Router) IsOld(node shard.NodeID) bool {
	r.mu.Lock()
	defer r.unlock()
	p := r.peers[node]
	return p != nil && p.old
}
