package core

import "github.com/cascade-kv/cascade/internal/shard"

// openIfMember starts a copy of a shard whose config lists this disk, whatever the layout
// says. Until a shard has an entry, nothing on a member's disk names it, and a recovery may
// still need that member's word that it holds nothing (S9).
func (c *Core) openIfMember(config shard.Config) {
	if m, listed := config.Listed(c.host.Self.Node); listed && c.unit(config.Shard) == nil && c.host.Boots.Verified(m.Boot) {
		c.open(config.Shard)
	}
}
