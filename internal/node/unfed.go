package node

import "github.com/cascade-kv/cascade/internal/shard"

// unfed reports that the copy has served, and has now had no proof for too long to serve
// any read. Waiting would hardly help, and costs more than a read does.
func (g *gate) unfed(now shard.Instant) bool {
	proven := shard.Instant(g.proven.Load())
	return proven != 0 && now.Sub(proven) > shard.MaxAge
}
