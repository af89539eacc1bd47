package node

import "github.com/cascade-kv/cascade/internal/shard"

// Warm implements resp.Local.
func (r *reads) Warm(keys []shard.Key) {
	held := make([]shard.Key, 0, 32) // On the stack.
	for _, key := range keys {
		if r.gates[key.Shard].held.Load() {
			held = append(held, key)
		}
	}
	r.node.state.WarmReads(held)
}
