package core

import (
	"maps"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Seats returns what the node should save for Options.Seats. Ask after each new config,
// and until Proven is true.
func (c *Core) Seats() map[shard.ID]shard.Seats {
	for _, u := range c.units {
		config := u.copy.Config()
		own, listed := config.Listed(c.host.Self.Node)
		fresh := c.host.Now.Sub(u.copy.Proven()) <= shard.MaxAge && u.copy.Date().Anchor > c.bootedAt
		if seats := c.seats[u.copy.ID]; fresh && (!listed || own == c.host.Self) && c.Proven() {
			seats.Proven = max(seats.Proven, config.Epoch)
			c.seats[u.copy.ID] = seats
		}
	}
	return maps.Clone(c.seats)
}

// past is a sealed copy's part in a rebuild of the control store. It is nil once that has given it a config.
func (c *Core) past(u *unit) *wire.Past {
	if u.copy.Config().Epoch >= c.floor {
		return nil
	}
	return &wire.Past{Seats: c.seats[u.copy.ID], Intent: c.host.Witness.Intent(u.copy.ID)}
}
