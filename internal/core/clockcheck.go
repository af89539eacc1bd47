package core

import (
	"math"

	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ClockCheck is what other hosts' clocks have shown of this node's (F5). A sighting is
// not enough for that, since a host's first answer has nothing to be compared with.
type ClockCheck struct {
	Through   shard.Instant // Every stop before this has been found.
	StoppedAt shard.Instant // When the last one was.
}

// ClockCheck returns the newest.
func (c *Core) ClockCheck() ClockCheck {
	check := ClockCheck{Through: c.lookouts.compared, StoppedAt: c.host.StoppedAt}
	if c.findNeighbours(); c.lookouts.alone {
		check.Through = math.MaxInt64
	}
	return check
}

// WantClockCheck asks for a new one.
func (c *Core) WantClockCheck() {
	if p := c.quickestLookout(); p != nil {
		p.Hurry()
	}
}

// compareClocks comes before the peer takes the answer.
func (c *Core) compareClocks(from *peer.Peer, m *wire.Pong) {
	if m.Asker == c.host.Self.Boot && m.Sent <= c.host.Now && c.mayLookOut(from) {
		c.lookouts.compared = max(c.lookouts.compared, m.Sent)
	}
}
