package tree

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// upstream is a follower's attachment to its parent.
type upstream struct {
	candidates  []*candidate // Best first. Empty for a member.
	rank        int          // In its region.
	route       *route       // Nil while the copy is not to be fed.
	slot        int          // Among its branches, unless the copy rests.
	parent      *candidate
	parentBoot  shard.BootID // Zero until the parent confirms the attachment.
	last        shard.NodeID // The last parent that confirmed one.
	why         string       // The reason for leaving that one.
	ticket      wire.Ticket
	tickets     wire.Ticket // The last one drawn, for either source.
	attachedAt  shard.Instant
	fedAt       shard.Instant // When entries last arrived from the parent.
	delivered   reach         // By the parent, whether or not it was the first.
	pace        wire.Pace
	overdrawn   int           // Bytes offered since the disk fell behind.
	drewAt      shard.Instant // When it last added to overdrawn.
	standstill  standstill
	comeback    comeback
	inflow      inflow
	pausedUntil shard.Instant // For a flood.
	// usual is how old the parent's proofs are when they arrive, at best.
	usual    time.Duration
	loggedAt shard.LogTime // Of the last entry, when the route last measured its gain,
	wasStale bool          // and whether the copy was stale then.
	standby  standby
}

// followParent attaches to the route's parent, and again if a message was lost.
func (b *Branch) followParent() {
	to := b.route.parent
	if to == nil {
		return
	}
	now, p := b.host.Now, to.peer
	if b.parent == nil || b.parent.peer != p {
		b.attach(b.candidateAt(to), false)
		return
	}
	unconfirmed := b.parentBoot == 0 && b.attachIsOld() && (p.HeardAt > b.attachedAt || p.Boot == 0)
	stuck := b.pace != wire.Streaming && now.Sub(max(b.fedAt, b.attachedAt)) > childLife && p.Answers(offerLife) && b.node.catchUpIdle()
	if unconfirmed || stuck || b.parentBoot != 0 && b.parentBoot != p.Boot {
		b.attach(b.parent, false)
	}
	if b.copy.Committed().Epoch > b.copy.Config().Epoch {
		b.probe(b.parent, checkEvery) // An announcement was lost. The answer brings the config.
	}
}

// attachIsOld reports that the parent has had time to answer the last Attach.
func (b *Branch) attachIsOld() bool {
	return b.host.Now.Sub(b.attachedAt) > offerLife+2*b.parent.peer.Allowance()+b.parent.peer.Slack()+b.parent.peer.Queueing()
}

// reattach follows the news that the parent has forgotten one copy. It forgets a node's all at once.
func (r *route) reattach() {
	for _, b := range r.branches {
		if b.stale() && b.attachIsOld() {
			b.attach(b.parent, false)
		}
	}
}

// attach asks a candidate for everything after the commit position (T2).
func (b *Branch) attach(to *candidate, resume bool) {
	c := b.copy
	if b.parent != to {
		b.detach()
		if b.standby.source == to {
			b.standby = standby{} // The new ticket ends that.
		}
		b.parent, b.usual, b.delivered.proven, b.standby.lapsed = to, maxUsual, c.Proven(), false
	}
	b.tickets++
	b.ticket, b.delivered.position = b.tickets, c.Committed().Position
	b.parentBoot, b.attachedAt, b.pace = 0, b.host.Now, wire.Streaming
	to.peer.Ping() // Its proofs mean nothing here until a ping is answered (F2).
	to.peer.Send(wire.Control, c.ID, &wire.Attach{Ticket: b.ticket, From: c.Committed(), Known: c.Config().Epoch, Resume: resume})
}

func (b *Branch) detach() {
	if b.parent != nil {
		b.parent.peer.Send(wire.Control, b.copy.ID, &wire.Detach{Ticket: b.ticket})
	}
	b.parent, b.parentBoot = nil, 0
}

// current reports that a message belongs to the feed in use.
func (b *Branch) current(from *peer.Peer, ticket wire.Ticket) bool {
	return b.parent != nil && b.parent.peer == from && ticket == b.ticket
}

func (b *Branch) onFeed(from *peer.Peer, m *wire.Feed) {
	c := b.copy
	b.count(from, m.Entries)
	current, pulled := b.current(from, m.Ticket), b.standby.current(from, m.Ticket)
	if (b.parent == nil || b.parent.peer != from) && !b.standby.is(from) {
		from.Send(wire.Control, c.ID, &wire.Detach{Ticket: m.Ticket})
	}
	if c.IsMember() || c.Frozen() {
		return
	}
	// Feeds that were on their way at the pause would take what a spent disk needs for its flush.
	if (current || pulled || b.spent()) && !b.makesRoom(m.Entries) && !b.hasRoom(size(m.Entries)) {
		b.withdraw() // The parent's log holds the rest until this disk has room.
		return
	}
	if b.pausedForFlood() || current && m.Pace == wire.Streaming && b.floods(size(m.Entries)) {
		b.withdraw()
		return
	}
	switch c.Accept(m.Entries) {
	case replica.Conflicts:
		c.Taint(from.ID, "its parent has committed a different entry")
	case replica.Misses:
		if current {
			b.attach(b.parent, false)
		} else if pulled {
			b.askStandby(true)
		}
	case replica.Matches:
		if current {
			b.confirm(from, m)
		} else if pulled && len(m.Entries) > 0 {
			b.standbyReached(reach{position: m.Entries[len(m.Entries)-1].Position})
		}
	}
}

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
		b.donor = "" // Leaving a donor is no repair.
	} else if b.last != from.ID && b.last != "" {
		why := cmp.Or(b.why, MovedBack)
		if b.copy.Note(replica.Reattached, from.ID, why); why == MovedBack {
			b.host.Counts.Returns++
		}
	}
	b.noteComeback()
	b.why, b.last, b.parentBoot, b.pace, b.fedAt = "", from.ID, from.Boot, m.Pace, b.host.Now
	b.rebuild.unfed = false
	if len(m.Entries) > 0 {
		b.delivered.position = max(b.delivered.position, m.Entries[len(m.Entries)-1].Position)
		b.rebuild.passedAt = 0
	}
	if len(m.Entries) > 0 && m.Pace != wire.Streaming {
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
	if b.standby.current(from, m.Ticket) {
		if b.standbyReached(reach{m.Sent, at}); m.Sent > c.Committed().Position {
			b.askStandby(true)
		}
	}
	if !b.current(from, m.Ticket) {
		return
	}
	if b.delivered.proven = max(b.delivered.proven, at); m.Sent > b.delivered.position {
		b.attach(b.parent, false)
	}
	b.noteQueue(b.host.Now.Sub(at))
	// Creeping upward lets it follow a path that has become longer.
	b.usual = min(b.usual+time.Millisecond, b.host.Now.Sub(at), maxUsual)
}

func (b *Branch) onDecline(from *peer.Peer, m *wire.Decline) {
	if b.standby.current(from, m.Ticket) {
		b.fault(b.standby.source)
		b.standby = standby{}
	}
	if !b.current(from, m.Ticket) {
		return
	}
	refuser := b.parent
	b.parent, b.parentBoot, b.why, refuser.refused = nil, 0, "its parent would not feed it", true
	switch m.Why {
	case wire.TooOld:
		refuser.offer.Base = m.Base
		b.rebuild.need(from.ID, m.Base, b.host.Now)
	case wire.Diverged:
		b.copy.Taint(from.ID, "its parent has committed a different entry")
	}
	b.reroute()
	b.Review()
}
