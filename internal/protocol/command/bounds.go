package command

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The head of a large sorted set is a live row, which no purge touches. So its bounds may name only members that
// it still has: the floor is the lowest one's place, and the ceiling is just above the highest one's.
// See journal/bugs/trimmed-member-stays-in-its-head.md.

// maxBoundBytes of a bound are stored, since every change logs the head. One that is cut is found anew by each change.
const maxBoundBytes = scoreBytes + shard.MaxKeyBytes + 1

// shortenBounds cuts the bounds that name long members, and keeps them true.
func (c *collection) shortenBounds() {
	c.floor = c.floor[:min(len(c.floor), maxBoundBytes)]
	if len(c.ceiling) <= maxBoundBytes {
		return
	}
	end := maxBoundBytes
	for c.ceiling[end-1] == 0xff { // No score is all ones.
		end--
	}
	c.ceiling = append(c.ceiling[:end-1:end-1], c.ceiling[end-1]+1)
}

// looseBounds says which bounds are still true, but may name a member that has gone.
type looseBounds struct{ floor, ceiling bool }

// vacate notes that a member has left its place. A long one gives the set a floor even if it was never
// trimmed, since its deleted element is slow to pass, and a queue removes its first members by name.
func (c *collection) vacate(place []byte) {
	c.loose.floor = c.loose.floor || bytes.HasPrefix(c.floor, place) || len(place) > maxBoundBytes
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
	c.runner.aside(mostVisitsOfName, func() {
		score, found := c.get(place[scoreBytes:])
		taken = found && bytes.Equal(score, place[:scoreBytes])
	})
	return taken
}

// firstPlace is not charged for a short member's visit, so that a trim may still remove as many members as a write may visit.
func (c *collection) firstPlace(d direction) (place []byte) {
	if c.runner.Stopped() {
		return nil
	}
	c.runner.aside(mostVisitsOfName, func() {
		c.inOrder(interval{}, d, 1, func(it item) bool {
			place = it.place()
			return false
		})
	})
	if place != nil {
		c.runner.spend(visitsOf(place[scoreBytes:]) - 1)
	}
	return place
}
