package node

import "github.com/cascade-kv/cascade/internal/shard"

// Applied implements resp.Local.
func (r *reads) Applied(id shard.ID) shard.Position {
	return shard.Position(r.gates[id].applied.Load())
}
