package node

import "github.com/cascade-kv/cascade/internal/shard"

// unfed reports that the copy has had no proof for too long to serve any read.
func (g *gate) unfed(now shard.Instant) bool {
	return now.Sub(shard.Instant(g.proven.Load())) > shard.MaxAge
}
