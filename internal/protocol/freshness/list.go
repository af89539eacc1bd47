package freshness

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// List gives a point for some shards. Other nodes mirror it at the cost of its changes (F6).
// Revisions only say what to send. It is the digest that shows a mirror to be right, so
// no lost frame can make one wrong, and no sender whose memory has gone back. The zero List is empty.
type List struct {
	entries  map[shard.ID]*listEntry // Those that were taken off stay, with the zero point.
	newest   *listEntry
	revision wire.Revision
	digest   wire.Digest
}

// listEntry is linked to the others in the order of their last changes.
type listEntry struct {
	wire.Listed
	changedIn    wire.Revision
	older, newer *listEntry
}

// Revision returns the latest.
func (l *List) Revision() wire.Revision { return l.revision }

// Revise begins a later revision, to which the next calls of Set belong.
func (l *List) Revise(to wire.Revision) { l.revision = to }

// Get returns a shard's point, and whether it is listed.
func (l *List) Get(id shard.ID) (shard.Point, bool) {
	if e := l.entries[id]; e != nil {
		return e.Point, e.Point != shard.Point{}
	}
	return shard.Point{}, false
}

// Set changes a shard's point. The zero point takes it off the list.
func (l *List) Set(id shard.ID, point shard.Point) {
	if old, _ := l.Get(id); old == point {
		return
	}
	e := l.entries[id]
	if e == nil {
		if e = (&listEntry{Listed: wire.Listed{Shard: id}}); l.entries == nil {
			l.entries = make(map[shard.ID]*listEntry)
		}
		l.entries[id] = e
	}
	l.digest -= digestOf(e.Listed)
	e.Point, e.changedIn = point, l.revision
	l.digest += digestOf(e.Listed)
	l.putLast(e)
}

func (l *List) putLast(e *listEntry) {
	if e == l.newest {
		return
	}
	if e.older != nil {
		e.older.newer = e.newer
	}
	if e.newer != nil {
		e.newer.older = e.older
	}
	if l.newest != nil {
		l.newest.newer = e
	}
	e.older, e.newer, l.newest = l.newest, nil, e
}

func digestOf(e wire.Listed) wire.Digest {
	if e.Point == (shard.Point{}) {
		return 0
	}
	var packed [32]byte
	for i, field := range [...]uint64{uint64(e.Shard), uint64(e.Point.Position), uint64(e.Point.Epoch), uint64(e.Point.Hash)} {
		binary.LittleEndian.PutUint64(packed[8*i:], field)
	}
	return wire.Digest(xxh3.Hash(packed[:]))
}

// Since returns what a mirror at a revision lacks. For one that the list has not reached, that is everything.
func (l *List) Since(known wire.Revision) wire.Changes {
	if known > l.revision {
		known = 0
	}
	changes := wire.Changes{From: known, To: l.revision, Digest: l.digest}
	for e := l.newest; e != nil && e.changedIn > known; e = e.older {
		changes.Entries = append(changes.Entries, e.Listed)
	}
	slices.Reverse(changes.Entries)
	return changes
}

// Apply takes another list's changes, and reports whether the two are then equal. If not, it empties this one.
func (l *List) Apply(changes wire.Changes) bool {
	if changes.From == 0 {
		*l = List{}
	}
	l.Revise(changes.To)
	for _, e := range changes.Entries {
		l.Set(e.Shard, e.Point)
	}
	if l.digest != changes.Digest {
		*l = List{}
		return false
	}
	return true
}
