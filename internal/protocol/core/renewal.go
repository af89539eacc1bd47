package core

import "github.com/cascade-kv/cascade/internal/shard"

// Renew asks for a shard to go on in a higher generation, if this node leads it (S14).
func (c *Core) Renew(id shard.ID, g shard.Generation) {
	if u := c.woken(id); u != nil {
		u.set.Renew(g)
	}
}
