package command

import "bytes"

// The head of a large sorted set is a live row, which no purge touches. So its bounds may name only members that
// it still has: the floor is the lowest one's place, and the ceiling is just above the highest one's.
// See journal/bugs/trimmed-member-stays-in-its-head.md.

// looseBounds says which bounds are still true, but may name a member that has gone.
type looseBounds struct{ floor, ceiling bool }

// vacate notes that a member has left its place.
func (c *collection) vacate(place []byte) {
	c.loose.floor = c.loose.floor || bytes.HasPrefix(c.floor, place)
	c.loose.ceiling = c.loose.ceiling || bytes.HasPrefix(c.ceiling, place)
}

// tighten moves each loose bound to the nearest member. Those that an earlier release has stored may be
// loose too, which only a look for their members can tell.
func (c *collection) tighten() {
	if c.loose.floor || len(c.floor) > 0 && !c.isTaken(c.floor) {
		c.floor = c.firstPlace(forward)
	}
	if c.loose.ceiling || len(c.ceiling) > 0 && !c.isJustAboveAMember(c.ceiling) {
		if c.ceiling = c.firstPlace(backward); c.ceiling != nil {
			c.ceiling = justAbove(c.ceiling)
		}
	}
	c.loose = looseBounds{}
}

func (c *collection) isJustAboveAMember(bound []byte) bool {
	place, above := bytes.CutSuffix(bound, []byte{0})
	return above && c.isTaken(place)
}

// isTaken reports that a member has this place. Like firstPlace, it is not charged.
func (c *collection) isTaken(place []byte) (taken bool) {
	if c.runner.Stopped() || len(place) < scoreBytes {
		return false
	}
	c.runner.aside(1, func() {
		score, found := c.get(place[scoreBytes:])
		taken = found && bytes.Equal(score, place[:scoreBytes])
	})
	return taken
}

// firstPlace takes one visit, which is not charged, so that a trim may still remove as many members as a write may visit.
func (c *collection) firstPlace(d direction) (place []byte) {
	if c.runner.Stopped() {
		return nil
	}
	c.runner.aside(1, func() {
		c.inOrder(interval{}, d, 1, func(it item) bool {
			place = it.place()
			return false
		})
	})
	return place
}
