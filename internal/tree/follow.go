package tree

import (
	"time"

	"github.com/cascade-kv/cascade/internal/freshness"
	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// upstream is a follower's attachment to its parent.
type upstream struct {
	candidates []*candidate // Best first. Empty for a member.
	rank       int          // In its region.
	parent     *candidate
	parentBoot shard.BootID // Zero until the parent confirms the attachment.
	last       shard.NodeID // The last parent that confirmed one.
	donor      shard.NodeID // Builds a new copy, and feeds it until it can join its tree.
	why        string       // The reason for leaving that one.
	ticket     wire.Ticket
	attachedAt shard.Instant
	fedAt      shard.Instant // When entries last arrived from the parent.
	pace       wire.Pace
	backlogEnd shard.Position // What the parent had offered when this copy moved to it.
	overdrawn  int            // Bytes offered since the disk fell behind.
	// usual is how old the parent's proofs are when they arrive, at best.
	usual    time.Duration
	doubt    doubt
	patience int // Good offers in a row that a better parent must make.
}

// attach asks a candidate for everything after the commit position (T2).
func (b *Branch) attach(to *candidate, resume bool) {
	c := b.copy
	if b.parent != to {
		b.detach()
		b.parent, b.usual, b.backlogEnd = to, maxUsual, to.offer.Committed
	}
	b.ticket++
	b.parentBoot, b.attachedAt, b.pace = 0, b.host.Now, wire.Streaming
	to.peer.Ping() // Its proofs mean nothing here until a ping is answered (F2).
	to.peer.Send(wire.Control, c.ID, &wire.Attach{Ticket: b.ticket, From: c.Committed(), Known: c.Config().Epoch, Resume: resume})
}

func (b *Branch) detach() {
	if b.parent != nil {
		b.parent.peer.Send(wire.Control, b.copy.ID, &wire.Detach{Ticket: b.ticket})
	}
	b.parent, b.doubt = nil, doubt{}
	for _, cand := range b.candidates {
		cand.goodOffers = 0
	}
}

// current reports that a message belongs to the feed in use.
func (b *Branch) current(from *peer.Peer, ticket wire.Ticket) bool {
	return b.parent != nil && b.parent.peer == from && ticket == b.ticket
}

func (b *Branch) onFeed(from *peer.Peer, m *wire.Feed) {
	c := b.copy
	b.count(from, m.Entries)
	current := b.current(from, m.Ticket)
	if b.parent == nil || b.parent.peer != from {
		from.Send(wire.Control, c.ID, &wire.Detach{Ticket: m.Ticket})
	}
	if c.IsMember() || c.Frozen() {
		return
	}
	if current && !b.makesRoom(m.Entries) && !b.hasRoom(size(m.Entries)) {
		b.detach() // The parent's log holds the rest until this disk has room.
		return
	}
	switch c.Accept(m.Entries) {
	case replica.Conflicts:
		c.Taint(from.ID, "its parent has committed a different entry")
	case replica.Misses:
		if current {
			b.attach(b.parent, false)
		}
	case replica.Matches:
		if current {
			b.confirm(from, m)
		}
	}
}

// hasRoom reports that the copy may take this many more bytes. While the disk is behind or
// out of room, each copy has a small grace, so a hot shard stops and its neighbours do not.
func (b *Branch) hasRoom(bytes int) bool {
	if !b.host.State.Backlogged() && b.host.Disk.Space != wire.Exhausted {
		b.overdrawn = 0
		return true
	}
	b.overdrawn += bytes
	return !b.pastGrace()
}

// makesRoom reports that the disk lacks only space, and that these entries only delete.
func (b *Branch) makesRoom(entries []shard.Entry) bool {
	if b.host.Disk.Space != wire.Exhausted || b.host.State.Backlogged() {
		return false
	}
	for _, e := range entries {
		for effect := range e.Effects() {
			if effect.Kind == shard.Put {
				return false
			}
		}
	}
	return true
}

func (b *Branch) pastGrace() bool { return b.overdrawn > backlogGrace/b.node.branches }

func (b *Branch) count(from *peer.Peer, entries []shard.Entry) {
	bytes, layout := uint64(size(entries)), b.host.Layout
	b.host.Counts.TreeBytes += bytes
	neighbour := b.parent != nil && b.parent.peer == from && !b.parent.outside // Saves most feeds the look-ups.
	if !neighbour && layout.RegionOf(from.ID) != layout.RegionOf(b.host.Self.Node) {
		b.host.Counts.FarBytes += bytes
	}
}

func (b *Branch) confirm(from *peer.Peer, m *wire.Feed) {
	if b.last != from.ID && b.last != "" && b.last == b.donor {
		b.donor, b.why = "", "" // Leaving a donor is no repair.
	} else if b.last != from.ID && b.last != "" {
		b.copy.Note(replica.Reattached, from.ID, b.why)
		if b.why == MovedBack {
			b.host.Counts.Returns++
		}
		b.why = ""
	}
	b.last, b.parentBoot, b.pace, b.fedAt = from.ID, from.Boot, m.Pace, b.host.Now
	// A small backlog comes on the live lane, where it also keeps other shards waiting.
	if len(m.Entries) > 0 && (m.Pace != wire.Streaming || m.Entries[0].Position+smallFeed < b.backlogEnd) {
		b.node.caughtAt = b.host.Now
	}
	if m.Pace == wire.CaughtUp {
		b.attach(b.parent, true)
	}
}

// onProof takes a proof from anyone, since it is true whoever passes it on.
func (b *Branch) onProof(from *peer.Peer, m *wire.DatedProof) {
	c, date := b.copy, b.Date(from, m)
	at := max(from.Translate(m.At), date.At)
	c.Prove(freshness.Proof{At: at, Date: date, Point: m.Point})
	if !b.current(from, m.Ticket) {
		return
	}
	if m.Sent > c.Committed().Position {
		b.attach(b.parent, false)
	}
	// Creeping upward lets it follow a path that has become longer.
	b.usual = min(b.usual+time.Millisecond, b.host.Now.Sub(at), maxUsual)
}

func (b *Branch) onDecline(from *peer.Peer, m *wire.Decline) {
	if !b.current(from, m.Ticket) {
		return
	}
	refuser := b.parent
	b.parent, b.doubt, b.why = nil, doubt{}, "its parent would not feed it"
	switch m.Why {
	case wire.Unwilling:
		refuser.refusedAt = b.host.Now
	case wire.TooOld:
		refuser.offer.Base = m.Base
		b.rebuild.need(from.ID, m.Base, b.host.Now)
	case wire.Diverged:
		b.copy.Taint(from.ID, "its parent has committed a different entry")
	}
	b.Review()
}
