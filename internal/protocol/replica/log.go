package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Fit says how entries from another node relate to a copy's log.
type Fit uint8

// The fits.
const (
	Matches   Fit = iota
	Misses        // They start after the log's end, or after an uncommitted entry that differs.
	Conflicts     // They contradict a committed entry.
)

// Last returns the end of the log.
func (c *Copy) Last() shard.Point {
	if len(c.tail) == 0 {
		return c.base
	}
	return c.tail[len(c.tail)-1].Point
}

// Committed returns the last entry known to be committed.
func (c *Copy) Committed() shard.Point { return c.committed }

// Applied returns a position that the state has reached. It is exactly there unless the copy is Applying.
func (c *Copy) Applied() shard.Position { return c.applied }

// Base returns the position that the log starts after.
func (c *Copy) Base() shard.Position {
	return min(c.base.Position, c.host.Log.Extent(c.ID).Base.Position)
}

// After returns the entries after a position that is at least Applied. They are
// valid until the copy next changes.
func (c *Copy) After(position shard.Position) []shard.Entry { return c.tail[position-c.base.Position:] }

// Read returns the entries from one position up to another, which is at most
// Last. It stops after the entry that passes maxBytes, or before it if that must be sent alone. It reports false if the
// log no longer holds them. They are valid until the copy next changes.
func (c *Copy) Read(from, to shard.Position, maxBytes int) ([]shard.Entry, bool) {
	to = min(to, from+wire.MaxEntries-1)
	if from > to {
		return nil, true
	}
	if from <= c.base.Position {
		return c.readStored(from, to, maxBytes)
	}
	entries := c.tail[from-c.base.Position-1 : to-c.base.Position]
	for i, e := range entries {
		if maxBytes -= len(e.Bytes()); maxBytes < 0 {
			return wire.Sendable(entries[:i+1]), true
		}
	}
	return entries, true
}

// AtHand reports that the point at a position, and the entry after it, can be read now without
// a wait for the device. Otherwise they will be soon.
func (c *Copy) AtHand(position shard.Position) bool {
	return position >= c.base.Position || c.host.Log.Prepare(c.ID, position, position+1, 1) > position
}

// ReadAtHand is Read, except that it returns no entries in place of a wait for the device. A later call gets them.
func (c *Copy) ReadAtHand(from, to shard.Position, maxBytes int) ([]shard.Entry, bool) {
	if to = min(to, from+wire.MaxEntries-1); from <= min(to, c.base.Position) {
		to = c.host.Log.Prepare(c.ID, from-1, to, maxBytes)
	}
	return c.Read(from, to, maxBytes)
}

// Chains reports that the entry after a position, if there is one, follows this log's point there. The position must
// be AtHand. A log that fails is tainted.
func (c *Copy) Chains(position shard.Position) bool {
	_, ok := c.Read(position+1, min(position+1, c.Last().Position), 1)
	return ok
}

// readStored checks the chain of what it reads. A start checks only the entries above
// the state, and a child that got a damaged one would take itself for the damaged copy.
func (c *Copy) readStored(from, to shard.Position, maxBytes int) ([]shard.Entry, bool) {
	prev, held := c.storedPoint(from - 1)
	entries, err := c.host.Log.Read(c.ID, from, to, maxBytes)
	if errors.Is(err, ErrTrimmed) || c.host.Fail(err) || !held {
		return nil, false
	}
	for _, e := range entries {
		if !e.Follows(prev) {
			c.Taint("", "the log's hash chain is broken")
			return nil, false
		}
		prev = e.Point
	}
	return wire.Sendable(entries), true
}

// PointAt returns the log's point at a position, if the log reaches it.
func (c *Copy) PointAt(position shard.Position) (shard.Point, bool) {
	switch {
	case position > c.Last().Position:
		return shard.Point{}, false
	case position > c.base.Position:
		return c.tail[position-c.base.Position-1].Point, true
	case position == c.base.Position:
		return c.base, true
	}
	return c.storedPoint(position)
}

func (c *Copy) storedPoint(position shard.Position) (shard.Point, bool) {
	extent := c.host.Log.Extent(c.ID)
	if position <= extent.Base.Position || position > extent.Last.Position {
		return extent.Base, position == extent.Base.Position
	}
	entries, err := c.host.Log.Read(c.ID, position, position, 1)
	if errors.Is(err, ErrTrimmed) {
		return c.storedPoint(position) // The base rose meanwhile, and may be this very point.
	}
	if c.host.Fail(err) {
		return shard.Point{}, false
	}
	return entries[0].Point, true
}

// Holds reports that the log provably passes through p.
func (c *Copy) Holds(p shard.Point) bool {
	at, ok := c.PointAt(p.Position)
	return ok && at == p
}

// Contains is Holds, except that a point below the log's start counts, unless its epoch shows
// another history (S9). So does the one that a renewal makes of its end (S14).
func (c *Copy) Contains(p shard.Point) bool {
	at, ok := c.PointAt(p.Position)
	trimmed := p.Position < c.Last().Position && !p.Contradicts(c.committed)
	return at == p || !ok && (trimmed || c.config.Generation.Renewed() && p == c.origin())
}

// Append adds a primary's own entry, which follows Last.
func (c *Copy) Append(e shard.Entry) {
	c.Keep() // A primary refers to its tail's bytes from one step to the next.
	c.tail = append(c.tail, e)
	c.host.Log.Append(c.ID, c.tail[len(c.tail)-1:])
	c.Touch()
}

// DropAfter cuts uncommitted entries off the log. An Append must follow in the same step, which records the cut.
func (c *Copy) DropAfter(position shard.Position) { c.tail = c.tail[:position-c.base.Position] }

// Extend adds entries that follow prev in the sender's log, and returns how far
// this log then reaches on that line. It cuts the tail only where an entry
// conflicts, and never at or below the commit position (S3). The entries' bytes
// must last until Keep.
func (c *Copy) Extend(prev shard.Point, entries []shard.Entry) (shard.Point, Fit) {
	for len(entries) > 0 && prev.Position < c.committed.Position {
		prev, entries = entries[0].Point, entries[1:]
	}
	switch {
	case prev.Position < c.committed.Position:
		return c.committed, Matches
	case prev.Position == c.committed.Position && prev != c.committed:
		return prev, Conflicts
	case !c.Holds(prev):
		return prev, Misses
	}
	for len(entries) > 0 && c.Holds(entries[0].Point) {
		prev, entries = entries[0].Point, entries[1:]
	}
	if len(entries) == 0 {
		return prev, Matches
	}
	end := prev
	for _, e := range entries {
		if !e.Follows(end) {
			return e.Point, Conflicts
		}
		end = e.Point
	}
	c.tail = append(c.tail[:prev.Position-c.base.Position], entries...)
	c.host.Log.Append(c.ID, entries)
	c.lent = min(cmp.Or(c.lent, prev.Position+1), prev.Position+1)
	c.See(end.Epoch)
	c.Touch()
	return end, Matches
}

// Accept takes committed entries, from anyone. It drops duplicates, and never
// applies across a gap or a hash mismatch (T2).
func (c *Copy) Accept(entries []shard.Entry) Fit {
	if len(entries) == 0 {
		return Matches
	}
	prev := c.committed
	if first := entries[0]; first.Position > prev.Position+1 {
		return Misses
	} else if first.Position <= prev.Position {
		prev, entries = first.Point, entries[1:]
	}
	end, fit := c.Extend(prev, entries)
	if fit == Matches {
		c.Commit(end.Position)
	}
	return fit
}

// Commit raises the commit position to one that the log holds.
func (c *Copy) Commit(position shard.Position) {
	if position <= c.committed.Position {
		return
	}
	c.committed = c.tail[position-c.base.Position-1].Point
	c.host.Log.Commit(c.ID, position)
	c.Touch()
	c.countProofs()
}

// Unapplied returns the committed entries that neither the state nor the Applier has. They are valid
// until the copy next changes.
func (c *Copy) Unapplied() []shard.Entry { return c.After(c.handed)[:c.committed.Position-c.handed] }

// apply brings the state up to the commit position, and returns the entries that were Unapplied.
func (c *Copy) apply() []shard.Entry {
	c.Settle()
	entries := c.Unapplied()
	if len(entries) == 0 || c.host.Err != nil || c.host.Fail(c.host.State.Apply(c.ID, entries)) {
		return nil
	}
	c.applied, c.handed = c.committed.Position, c.committed.Position
	return entries
}

// Keep copies the entries that the copy still holds out of their frames. Every
// step ends with it.
func (c *Copy) Keep() {
	if c.lent != 0 && c.lent <= c.Last().Position {
		shard.Detach(c.After(max(c.lent-1, c.base.Position)))
	}
	c.lent = 0
}

// Forget drops applied entries from memory. They can still be read from the log.
func (c *Copy) Forget() {
	if n := int(c.applied - c.base.Position); n > 0 {
		c.base = c.tail[n-1].Point
		c.tail = slices.Delete(c.tail, 0, n)
	}
}
