package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file walks a sorted set in its order.

type direction bool

const (
	forward  direction = false
	backward direction = true
)

// interval is the byte strings from low up to but not including high. An empty high is no bound.
type interval struct{ low, high []byte }

var nothing = interval{low: []byte{0}, high: []byte{0}}

func (v interval) isEmpty() bool { return len(v.high) > 0 && bytes.Compare(v.low, v.high) >= 0 }
func (v interval) isAll() bool   { return len(v.low) == 0 && len(v.high) == 0 }

func (v interval) holds(b []byte) bool {
	return bytes.Compare(b, v.low) >= 0 && (len(v.high) == 0 || bytes.Compare(b, v.high) < 0)
}

func (v interval) holdsPlace(it item) bool {
	return (len(v.low) == 0 || comparePlace(it, v.low) >= 0) && (len(v.high) == 0 || comparePlace(it, v.high) < 0)
}

func comparePlace(it item, place []byte) int {
	cut := min(len(place), scoreBytes)
	return cmp.Or(bytes.Compare(it.value, place[:cut]), bytes.Compare(it.name, place[cut:]))
}

// justAbove returns the least byte string above b.
func justAbove(b []byte) []byte { return append(slices.Clip(b), 0) }

// inOrder visits the members whose places lie in an interval.
func (c *collection) inOrder(places interval, d direction, expect int, visit func(item) bool) {
	if places.isEmpty() {
		return
	}
	if !c.large {
		c.itemsInOrder(places, d, visit)
		return
	}
	edge := places.low
	if d == backward {
		if edge = places.high; len(edge) == 0 || len(c.ceiling) > 0 && bytes.Compare(c.ceiling, edge) < 0 {
			edge = c.ceiling
		}
	} else if bytes.Compare(c.floor, edge) > 0 {
		edge = c.floor
	}
	w := shard.Walk{Prefix: placePrefix, Reverse: d == backward, Expect: expect}
	if len(edge) > 0 {
		w.Edge = append(append(c.runner.room(1+len(edge)), placeMark), edge...)
	}
	if places.isAll() {
		c.walk(w, visit)
	} else {
		c.walk(w, func(it item) bool { return places.holdsPlace(it) && visit(it) })
	}
}

func (c *collection) itemsInOrder(places interval, d direction, visit func(item) bool) {
	starts := make([]uint16, 0, maxSmallBytes/scoreBytes)
	for rest := c.items; len(rest) > 0; _, rest = cutItem(rest) {
		starts = append(starts, uint16(len(c.items)-len(rest)))
	}
	if d == backward {
		slices.Reverse(starts)
	}
	for _, start := range starts {
		if it, _ := cutItem(c.items[start:]); places.holdsPlace(it) && (!c.runner.visit() || !visit(it)) {
			return
		}
	}
}

// pickRanks picks the members from one rank up to but not including another, as a direction counts
// and orders them. It walks from the nearer end.
func (c *collection) pickRanks(from, to int, d direction) {
	if from >= to {
		return
	}
	r, skip, walked := c.runner, from, d
	if c.size-to < from {
		skip, walked = c.size-to, !d
	}
	c.inOrder(interval{}, walked, skip+to-from, func(it item) bool {
		skip--
		return skip >= 0 || r.pick(it) && r.picked.len() < to-from
	})
	if walked != d {
		r.picked.reverse()
	}
}

// tally counts the members of an interval, a stride at a time.
type tally struct {
	rest    interval
	toward  direction
	counted int
}

// advance counts up to stride more members, and reports whether it has reached the end.
func (c *collection) advance(t *tally, stride, expect int) (done bool) {
	var last item
	left := stride
	c.inOrder(t.rest, t.toward, expect, func(it item) bool {
		last, left = it, left-1
		return left > 0
	})
	switch t.counted += stride - left; {
	case left > 0:
		t.rest = nothing
	case t.toward == forward:
		t.rest.low = justAbove(last.place())
	default:
		t.rest.high = last.place()
	}
	return left > 0
}

// firstRankStride is how many members a search for a rank counts, before it tries the other way.
const firstRankStride = 32

// rank counts from a member toward both ends in turn, until it reaches one.
func (c *collection) rank(member item, d direction) int {
	t, other := &tally{interval{high: member.place()}, backward, 0}, &tally{interval{low: justAbove(member.place())}, forward, 0}
	if d == backward {
		t, other = other, t
	}
	for stride := firstRankStride; !c.advance(t, stride, stride); stride = min(stride+stride/2, shard.MaxPageRows) {
		t, other = other, t
	}
	if t.toward == d {
		return c.size - 1 - t.counted
	}
	return t.counted
}

// A long count takes turns with one of the members that it leaves out, which may be far fewer. That adds at most an eighth.
const insideStride, outsideStride = 8192, 1024

// count returns how many members lie in an interval. Only those inside it count as visits.
func (c *collection) count(places interval) int {
	r, inside, below, above := c.runner, tally{rest: places}, tally{rest: nothing, toward: backward}, tally{rest: nothing}
	if len(places.low) > 0 {
		below.rest = interval{high: places.low}
	}
	if len(places.high) > 0 {
		above.rest = interval{low: places.high}
	}
	spoilt := false // Long members have used up a turn's visits, so the tallies outside have missed some.
	for expect := usualRange; !c.advance(&inside, insideStride, expect); expect = insideStride {
		if spoilt {
			continue
		}
		counted := false
		r.aside(2*outsideStride, func() {
			counted = c.advance(&below, outsideStride, outsideStride) && c.advance(&above, outsideStride, outsideStride)
			spoilt = r.Stopped()
		})
		if counted && !spoilt {
			return c.size - below.counted - above.counted
		}
	}
	return inside.counted
}

// trim drops the first members in a direction, which were picked in that order.
func (c *collection) trim(d direction) {
	picked := &c.runner.picked
	if c.dropPicked(); picked.len() == 0 || !c.large {
		return
	}
	if last := picked.at(picked.len() - 1).place(); d == forward {
		c.floor, c.loose.floor = justAbove(last), true
	} else {
		c.ceiling, c.loose.ceiling = last, true
	}
}
