package replica

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Standstill is a primary's proof while it has too few disks to commit the writes that it has inherited (S12).
// It serves only the reads that those leave alone. It is never changed in place.
type Standstill struct {
	// Through is on every member's disk, so no later primary discards it. Nothing had committed after it by Date.
	Through shard.Point
	Date    freshness.Date
	Changed shard.Changes // By the entries up to Through that are not applied.
}

// StandStill takes a newer Standstill.
func (c *Copy) StandStill(s *Standstill) {
	c.standstill = s
	c.Touch()
}

// ServesStandstill reports that the copy has a Standstill which is young enough for a read.
func (c *Copy) ServesStandstill() bool {
	return c.standstill != nil && c.host.Now.Sub(c.standstill.Date.At) <= shard.MaxAge
}

// publishStandstill ends one that the state has caught up with, or whose date has become void.
func (c *Copy) publishStandstill() {
	s := c.standstill
	if s == nil {
		return
	}
	if c.applied >= s.Through.Position || c.Frozen() || s.Date.Anchor < c.host.SteadySince() {
		c.standstill = nil
	}
	c.host.Observer.StandsStill(c.ID, c.standstill)
}
