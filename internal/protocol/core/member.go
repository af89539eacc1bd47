package core

import "github.com/cascade-kv/cascade/internal/shard"

// openIfMember starts a copy of a shard whose config lists this node, whatever the layout
// says. Nothing on a member's disk names the shard until that has an entry, or once the disk is emptied, and a recovery may
// still need that member's word that it holds nothing (S9).
func (c *Core) openIfMember(config shard.Config) {
	if _, listed := config.Listed(c.host.Self.Node); listed && c.unit(config.Shard) == nil {
		c.open(config.Shard)
	}
}
