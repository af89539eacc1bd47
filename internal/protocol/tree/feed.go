package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// child is a cursor, never a queue, so a slow child costs its parent no memory (T4).
type child struct {
	branch *Branch
	peer   *peer.Peer
	boot   shard.BootID
	ticket wire.Ticket
	pace   wire.Pace
	known  shard.Epoch
	sent   shard.Position
	// unchecked is where the child attached, while this copy has not come that far.
	unchecked shard.Point
	proven    shard.Instant // Of the last proof sent.
	wants     shard.Instant // It waits for a proof from this time on, if not zero.
	gone      bool
}

func (b *Branch) childAt(p *peer.Peer) *child {
	for _, ch := range b.children {
		if ch.peer == p && ch.boot == p.Boot {
			return ch
		}
	}
	return nil
}

// dropChildren applies to watchers too.
func (b *Branch) dropChildren(drop func(*child) bool) {
	gone := func(ch *child) bool {
		ch.gone = ch.gone || drop(ch)
		return ch.gone
	}
	b.children, b.watchers = slices.DeleteFunc(b.children, gone), slices.DeleteFunc(b.watchers, gone)
}

// decline tells a node that it is not fed from here. It returns true.
func (b *Branch) decline(p *peer.Peer, ticket wire.Ticket, why wire.Objection) bool {
	p.Send(wire.Control, b.copy.ID, &wire.Decline{Ticket: ticket, Why: why, Base: b.copy.Base()})
	return true
}

// mayFeed reports that feeding a node can form no cycle (T3), and passes on
// nothing doubtful.
func (b *Branch) mayFeed(p *peer.Peer) bool {
	return !b.copy.Tainted() && (b.copy.IsMember() || b.host.Layout.MayFeed(b.copy.ID, b.host.Self.Node, p.ID))
}

// willing reports that the branch would take or keep a node as its child. The cap
// leaves room for a failed neighbour's children.
func (b *Branch) willing(p *peer.Peer) bool {
	room := len(b.children) < 2*b.host.Layout.Fanout+8 && !b.host.Leaving
	return (room || b.childAt(p) != nil) && b.mayFeed(p) && !b.OutOfRoom()
}

func (b *Branch) onProbe(from *peer.Peer, m *wire.Probe) {
	c := b.copy
	c.Inform(from, wire.Control, m.Known)
	offer := wire.Offer{Willing: b.willing(from), Proven: c.Proven(), Base: c.OfferedBase(), Committed: c.Committed().Position}
	// A stranger's offer takes the lane that its feed would, so it is as late as
	// the feed would be. A child's overtakes the feed, to show what is held up.
	lane := wire.Live
	if ch := b.childAt(from); ch != nil {
		offer.Feeding, lane = ch.ticket, wire.Control
	}
	from.Send(lane, c.ID, &offer)
}

func (b *Branch) onAttach(from *peer.Peer, m *wire.Attach) {
	c := b.copy
	c.Inform(from, wire.Control, m.Known)
	if b.outdated(from, m.Ticket) {
		return
	}
	willing := b.willing(from)
	if b.dropChildren(func(ch *child) bool { return ch.peer == from }); !willing {
		b.decline(from, m.Ticket, wire.Unwilling)
		return
	}
	ch := &child{
		branch: b, peer: from, boot: from.Boot, ticket: m.Ticket, known: c.Config().Epoch,
		sent: m.From.Position, unchecked: m.From,
	}
	if !m.Resume && (!c.AtHand(m.From.Position) || c.IsBacklog(m.From.Position, b.liveGapFor(from))) {
		ch.pace = wire.CatchingUp
	}
	if !b.check(ch) {
		return
	}
	b.children = append(b.children, ch)
	from.Send(wire.Control, c.ID, &wire.Feed{Ticket: ch.ticket, Pace: ch.pace})
	if ch.pace == wire.CatchingUp {
		b.node.catchUp.add(ch)
	}
	b.feed(ch)
}

// liveGapFor returns how far behind a child may be and still start on the live lane. A node's
// shards attach together, so over a long link they share the gap, or their sum would hold up its pings.
func (b *Branch) liveGapFor(child *peer.Peer) shard.Position {
	if layout := b.host.Layout; layout.RegionOf(child.ID) != layout.RegionOf(b.host.Self.Node) {
		return liveGap / shard.Position(b.node.copies)
	}
	return liveGap
}

// check compares where a child attached with this log, once this copy has come that far
// and has that point at hand. It declines the child and returns false if they cannot be joined (T2).
func (b *Branch) check(ch *child) bool {
	c := b.copy
	switch {
	case ch.unchecked.Epoch > c.Committed().Epoch && ch.unchecked.Contradicts(c.Committed()):
		ch.gone = b.decline(ch.peer, ch.ticket, wire.Unwilling) // The child's history is the later one.
	case ch.sent < c.BaseFor(ch.sent):
		ch.peer.Send(wire.Control, c.ID, &wire.Decline{Ticket: ch.ticket, Why: wire.TooOld, Base: c.BaseFor(ch.sent)})
		ch.gone = true
	case ch.unchecked.Position == 0 || ch.unchecked.Position > c.Committed().Position || !c.AtHand(ch.unchecked.Position):
	case !c.Contains(ch.unchecked):
		why := wire.Diverged
		if !c.Chains(ch.unchecked.Position) {
			why = wire.Unwilling // The damage is here, and the child must not give up a sound copy for it.
		}
		ch.gone = b.decline(ch.peer, ch.ticket, why)
	default:
		ch.unchecked = shard.Point{}
	}
	return !ch.gone
}

// maySend reports that a child has passed check, or is ahead of this copy.
func (b *Branch) maySend(ch *child) bool {
	if ch.unchecked.Position != 0 && !ch.gone {
		b.check(ch)
	}
	return !ch.gone && (ch.unchecked.Position == 0 || ch.unchecked.Position > b.copy.Committed().Position)
}

func (b *Branch) hasNews() bool {
	committed, proven := b.copy.Committed().Position, b.copy.Proven()
	return slices.ContainsFunc(b.children, func(ch *child) bool {
		return ch.pace == wire.Streaming && (ch.sent < committed || proven.Sub(ch.proven) >= proofGap)
	})
}

func (b *Branch) hasProof() bool {
	return slices.ContainsFunc(b.children, func(ch *child) bool { return ch.pace == wire.Streaming && b.copy.Proven().Sub(ch.proven) >= proofGap })
}

func (b *Branch) hasEntries() bool {
	return slices.ContainsFunc(b.children, func(ch *child) bool { return ch.sent < b.copy.Committed().Position })
}

func (b *Branch) feedChildren() {
	for _, ch := range b.children {
		b.feed(ch)
	}
}

// feed sends a live child what it lacks, as far as its link has room.
func (b *Branch) feed(ch *child) {
	if ch.pace != wire.Streaming || !b.maySend(ch) {
		return
	}
	committed := b.copy.Committed().Position
	backlog := ch.peer.Backlog(wire.Live)
	if backlog >= 2*liveBacklog {
		return
	}
	for ch.sent < committed && !ch.gone && (backlog < liveBacklog || committed-ch.sent <= smallFeed) && backlog < 2*liveBacklog {
		sent := b.sendEntries(ch, wire.Live, maxFeedBytes)
		if backlog += sent; sent == 0 {
			break
		}
	}
	b.sendProof(ch, wire.Live)
}

// sendEntries moves a child's cursor, never past the commit position (T2). It
// returns the bytes sent, which are none while the log waits for its device.
func (b *Branch) sendEntries(ch *child, lane wire.Lane, maxBytes int) int {
	c := b.copy
	entries, ok := c.ReadAtHand(ch.sent+1, c.Committed().Position, maxBytes)
	if !ok {
		ch.gone = b.decline(ch.peer, ch.ticket, wire.TooOld)
	}
	if len(entries) == 0 {
		return 0
	}
	feed := &b.node.feed
	*feed = wire.Feed{Ticket: ch.ticket, Pace: ch.pace, Entries: entries}
	ch.peer.Send(lane, c.ID, feed)
	feed.Entries = nil
	ch.sent = entries[len(entries)-1].Position
	return size(entries)
}

func size(entries []shard.Entry) int {
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Bytes())
	}
	return bytes
}

// sendProof passes on the newest proof. Early ones go only to those who asked.
func (b *Branch) sendProof(ch *child, lane wire.Lane) {
	proof := b.copy.Proofs.Newest()
	answers := ch.wants != 0 && proof.At >= ch.wants
	if ch.gone || !answers && proof.At.Sub(ch.proven) < proofGap {
		return
	}
	if ch.proven = proof.At; answers {
		ch.wants = 0
	}
	ch.peer.SendProof(lane, b.copy.ID, proof, ch.ticket, ch.sent)
}

// reviewChildren forgets the children that have gone quiet, and retries those
// whose links were full. A copy that has paused for room sends them all away.
func (b *Branch) reviewChildren() {
	if b.OutOfRoom() {
		for _, ch := range b.children {
			ch.gone = ch.gone || b.decline(ch.peer, ch.ticket, wire.Unwilling)
		}
	}
	b.dropChildren((*child).lapsed)
	if b.hasNews() {
		b.copy.Touch()
	}
}
