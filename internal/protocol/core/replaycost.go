package core

import "github.com/cascade-kv/cascade/internal/shard"

// SetCheapTails gives, for each shard whose whole log costs more to send than a snapshot, the position after which it does not.
func (c *Core) SetCheapTails(tails map[shard.ID]shard.Position) {
	for _, u := range c.units {
		u.copy.SetCheapTail(tails[u.copy.ID])
	}
}
