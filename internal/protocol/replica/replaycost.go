package replica

import "github.com/cascade-kv/cascade/internal/shard"

// A log that is kept by time can be far larger than the rows that it leads to. An empty copy has no use for that
// history, so it is told that the log does not reach back, and takes a snapshot (T5). A copy with data keeps
// its own log and its feeds by going on from another's, so it does that whatever it costs.

// SetCheapTail takes the position after which the log costs no more to send than a snapshot, or zero if all of it does.
func (c *Copy) SetCheapTail(position shard.Position) { c.cheapTail = position }

// BaseFor returns the Base to name to a copy that has committed up to a position.
func (c *Copy) BaseFor(position shard.Position) shard.Position {
	if position == 0 {
		return max(c.Base(), min(c.cheapTail, c.committed.Position))
	}
	return c.Base()
}

// OfferedBase returns the Base to name to a copy whose position is unknown. It keeps away only those that BaseFor would.
func (c *Copy) OfferedBase() shard.Position { return max(c.Base(), min(c.BaseFor(0), 1)) }
