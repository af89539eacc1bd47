package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// candidate is a possible parent.
type candidate struct {
	peer       *peer.Peer
	outside    bool       // A member, and neither a shortcut nor above this follower in its region.
	offer      wire.Offer // Its Proven is on our clock.
	offeredAt  shard.Instant
	probedAt   shard.Instant
	refusedAt  shard.Instant
	goodOffers int
}

// listCandidates orders the possible parents: those above this follower in its
// region, then the sync set (T3), and for a new copy its donor.
func (b *Branch) listCandidates() {
	c, layout, self := b.copy, b.host.Layout, b.host.Self.Node
	old := b.candidates
	b.candidates = nil
	b.rank = slices.Index(layout.Neighbours(c.ID, self), self)
	if !c.IsMember() && b.rank >= 0 {
		members := shard.Nodes(c.Config().Members)
		if len(members) == 0 {
			members = layout.Homes[c.ID].Members
		}
		inside := append(layout.Shortcuts(c.ID, members, self), layout.Parents(c.ID, self)...)
		sources := layout.Sources(members, self)
		for i, node := range slices.Concat(inside, sources, b.listDonor(members)) {
			if findCandidate(b.candidates, node) != nil {
				continue
			}
			cand := findCandidate(old, node)
			if cand == nil {
				cand = &candidate{peer: b.host.Peers.Get(node)}
			}
			cand.outside = i >= len(inside) && i < len(inside)+len(sources)
			b.candidates = append(b.candidates, cand)
		}
	}
	if b.parent != nil && !slices.Contains(b.candidates, b.parent) {
		b.why = "its parent left the sync set"
		b.detach()
	}
}

func findCandidate(candidates []*candidate, node shard.NodeID) *candidate {
	for _, cand := range candidates {
		if cand.peer.ID == node {
			return cand
		}
	}
	return nil
}

// probe asks a candidate for an offer, at most once in the interval.
func (b *Branch) probe(cand *candidate, every time.Duration) {
	if b.host.Now.Sub(cand.probedAt) >= every {
		cand.probedAt = b.host.Now
		cand.peer.Watch(every)
		cand.peer.Send(wire.Control, b.copy.ID, &wire.Probe{Known: b.copy.Config().Epoch})
	}
}

func (b *Branch) onOffer(from *peer.Peer, m *wire.Offer) {
	cand := findCandidate(b.candidates, from.ID)
	if cand == nil {
		return
	}
	cand.offer, cand.offeredAt = *m, b.host.Now
	cand.offer.Proven = from.Translate(m.Proven)
	switch {
	case !b.usable(cand) || b.host.Now.Sub(cand.offer.Proven) >= b.usual+staleAfter+from.Allowance():
		cand.goodOffers = 0
	case b.doubt.since == 0: // Those asked for in doubt come too close together to show much.
		cand.goodOffers++
	}
	if cand == b.doubt.better {
		b.measure(m.Committed)
	}
	if cand == b.parent && m.Feeding != b.ticket && b.host.Now.Sub(b.attachedAt) > attachWait+2*from.Allowance()+from.Slack() {
		b.attach(cand, false) // It has forgotten this child.
		b.backlogEnd = m.Committed
	}
	b.Review()
}

// offered reports that a candidate's offer is recent.
func (b *Branch) offered(cand *candidate) bool {
	return b.host.Now.Sub(cand.offeredAt) <= offerLife+cand.peer.Allowance()+cand.peer.Slack()
}

// usable reports that a candidate has just offered to feed this follower.
func (b *Branch) usable(cand *candidate) bool {
	return b.offered(cand) && cand.offer.Willing && b.viable(cand)
}

// viable reports that nothing is known against a candidate.
func (b *Branch) viable(cand *candidate) bool {
	refused := b.host.Now.Sub(cand.refusedAt) < refusalLife || b.offered(cand) && !cand.offer.Willing
	return !refused && !cand.peer.Leaving && !cand.peer.Lost(parentPatience)
}

// hasLog reports that a candidate's log reaches back to this copy.
func (b *Branch) hasLog(cand *candidate) bool { return cand.offer.Base <= b.copy.Committed().Position }
