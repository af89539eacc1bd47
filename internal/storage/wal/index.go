package wal

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// maxHolds bounds a shard's holds. Further ones widen the last.
const maxHolds = 64

// place is where an entry's bytes are. The address is split so that a place
// takes 12 bytes rather than 16: there is one for every entry in the log.
type place struct{ low, high, size uint32 }

func placeAt(a address, size int) place {
	return place{low: uint32(a), high: uint32(a >> 32), size: uint32(size)}
}

func (p place) start() address { return address(p.high)<<32 | address(p.low) }
func (p place) end() address   { return p.start() + address(p.size) }

// before reports whether the entry's record begins below limit.
func (p place) before(limit address) bool { return p.start()-recordHeaderBytes < limit }

// slot is an entry's position and place.
type slot struct {
	position shard.Position
	place    place
}

type hold struct {
	after shard.Position
	until time.Time
}

// index is what the log knows of one shard.
type index struct {
	replica.Extent
	places []place // Of the entries from Base+1 to Last.
	// lastMoved is the highest position that was copied forward. Above it,
	// addresses rise with positions.
	lastMoved shard.Position
	holds     []hold
	retired   []run // The entries up to Base that can still be read, in order and with no gap.
}

// indexes is by shard, with nil for one that the log has never held.
type indexes []*index

func (all indexes) find(id shard.ID) *index {
	if int(id) < len(all) {
		return all[id]
	}
	return nil
}

// each yields the shards that have an index, in order.
func (all indexes) each(yield func(shard.ID, *index) bool) {
	for id, x := range all {
		if x != nil && !yield(shard.ID(id), x) {
			return
		}
	}
}

// empty reports that the log has neither entries nor a base for the shard.
func (x *index) empty() bool { return x.Last == shard.Point{} }

// after returns the places of the entries above position, which is from Base to
// Last.
func (x *index) after(position shard.Position) []place {
	return x.places[position-x.Base.Position:]
}

// has reports whether s is still where the index has that position.
func (x *index) has(s slot) bool {
	return s.position > x.Base.Position && s.position <= x.Last.Position && x.after(s.position - 1)[0] == s.place
}

// put makes point the last entry.
func (x *index) put(point shard.Point, p place) {
	x.places = append(x.places[:point.Position-1-x.Base.Position], p)
	x.Last = point
	x.Committed = min(x.Committed, point.Position-1)
}

func (x *index) move(position shard.Position, p place) {
	x.after(position - 1)[0] = p
	x.lastMoved = max(x.lastMoved, position)
}

// trim drops the entries up to base.
func (x *index) trim(base shard.Point) {
	if x.places = x.after(base.Position); len(x.places) == 0 {
		x.places = nil
	}
	x.Base = base
	x.Committed = max(x.Committed, base.Position)
}

// below yields, in position order, the entries that begin below limit.
func (x *index) below(limit address, yield func(slot)) {
	for i, p := range x.places {
		position := x.Base.Position + 1 + shard.Position(i)
		if p.before(limit) {
			yield(slot{position, p})
		} else if position > x.lastMoved {
			return
		}
	}
}

func (x *index) hold(after shard.Position, until time.Time) {
	now := time.Now()
	x.holds = slices.DeleteFunc(x.holds, func(h hold) bool {
		return !h.until.After(now) || h.after >= after && !h.until.After(until)
	})
	if len(x.holds) < maxHolds {
		x.holds = append(x.holds, hold{after, until})
		return
	}
	last := &x.holds[maxHolds-1]
	last.after = min(last.after, after)
	if until.After(last.until) {
		last.until = until
	}
}

// heldFrom returns the position after which entries are held, or a limit if that is lower.
func (x *index) heldFrom(limit shard.Position) shard.Position {
	for _, h := range x.holds {
		if time.Now().Before(h.until) {
			limit = min(limit, h.after)
		}
	}
	return limit
}

// floor returns the highest position that Base may rise to.
func (x *index) floor(durable shard.Position) shard.Position {
	return max(x.heldFrom(min(durable, x.Last.Position)), x.Base.Position)
}
