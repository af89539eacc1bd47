package node

import "github.com/cascade-kv/cascade/internal/shard"

// Warm implements resp.Local. It passes over the keys of shards that are not held.
func (r *reads) Warm(keys []shard.Key) {
	first := 0
	for end := range len(keys) + 1 {
		if end == len(keys) || !r.gates[keys[end].Shard].held.Load() {
			r.node.state.WarmReads(keys[first:end])
			first = end + 1
		}
	}
}
