package replica

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Standstill is a member's proof while its primary has too few disks to commit the writes that it has inherited (S12).
// It serves only the reads that those leave alone. It is never changed in place.
type Standstill struct {
	// Through is on every member's disk, so no later primary discards it. Nothing had committed after it by Date.
	Through shard.Point
	Date    freshness.Date
	Changed shard.Changes // By the entries up to Through that are not applied.
}

// unapplied is what the entries after one position change, up to a point.
type unapplied struct {
	after   shard.Position
	through shard.Point
	changed shard.Changes
	lock    bool // One takes or frees the lock of a restore.
}

// StandStill gives the copy a Standstill, if it is newer than the last and the log has its point.
func (c *Copy) StandStill(through shard.Point, date freshness.Date) {
	if last := c.standstill; last != nil && (date.Before(last.Date) || through.Position < last.Through.Position) {
		return
	}
	c.Settle()
	if date.Anchor == 0 || c.Frozen() || through.Position <= c.applied || !c.Holds(through) {
		return
	}
	u := &c.unapplied
	if u.after != c.applied || u.through != through {
		changed := shard.ChangesOf(c.After(c.applied)[:through.Position-c.applied])
		*u = unapplied{c.applied, through, changed, changed.HasKey(shard.RestoreLock(c.ID, c.host.Layout.Shards()))}
	}
	if !u.lock { // Whether any read is allowed would rest on that write.
		c.standstill = &Standstill{Through: through, Date: date, Changed: u.changed}
		c.Touch()
	}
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
		c.standstill, c.unapplied = nil, unapplied{}
	}
	c.host.Observer.StandsStill(c.ID, c.standstill)
}
