package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// candidate is what one copy knows of a possible parent.
type candidate struct {
	possibleParent
	offer     wire.Offer // Its Proven is on our clock.
	offeredAt shard.Instant
	probedAt  shard.Instant
	refused   bool // It has declined this copy, and made no good offer since.
}

// listCandidates takes the node's list of possible parents, and for a new copy also its donor.
func (b *Branch) listCandidates() {
	c := b.copy
	members := shard.Nodes(c.Config().Members)
	if len(members) == 0 {
		members = b.host.Layout.Homes[c.ID].Members
	}
	list, old := b.node.parentsOf(c.ID, members), b.candidates
	b.candidates, b.rank = nil, list.rank
	if !c.IsMember() && b.rank >= 0 {
		all := slices.Clip(list.parents)
		for _, donor := range b.listDonor(members) {
			all = append(all, b.node.parentAt(donor, members, false))
		}
		for _, p := range all {
			if findCandidate(b.candidates, p.peer.ID) == nil {
				cand := cmp.Or(findCandidate(old, p.peer.ID), &candidate{})
				cand.possibleParent = p
				b.candidates = append(b.candidates, cand)
			}
		}
	}
	if s := b.standby.source; s != nil && !slices.Contains(b.candidates, s) {
		b.dropStandby()
	}
	if b.parent != nil && !slices.Contains(b.candidates, b.parent) {
		b.why = "its parent left the sync set"
		b.detach()
	}
	if len(b.candidates) == 0 {
		b.withdraw()
	} else if b.route != nil {
		b.reroute()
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
		cand.peer.Watch(max(every, quietEvery))
		cand.peer.Send(wire.Control, b.copy.ID, &wire.Probe{Known: b.copy.Config().Epoch})
	}
}

// onOffer tells the route what it shows of a source.
func (b *Branch) onOffer(from *peer.Peer, m *wire.Offer) {
	cand, now := findCandidate(b.candidates, from.ID), b.host.Now
	if cand == nil {
		return
	}
	cand.offer, cand.offeredAt = *m, now
	cand.offer.Proven = from.Translate(m.Proven)
	able, behind := m.Willing && b.hasLog(cand), b.aheadOf(cand, cand.offer.Proven)
	ahead := cand.offer.Proven.Sub(min(b.delivered.proven, b.copy.Proven())) > 2*staleAfter
	switch {
	case b.route == nil:
	case (ahead || b.parent == nil) && m.Willing && !able && cand != b.parent:
		b.passedBy(cand)
	case cand.refused:
		if able && (!behind || b.parent == nil) {
			cand.refused, b.node.relentedAt[from] = false, now
			b.reroute()
		}
	case cand == b.parent && m.Feeding != b.ticket && b.attachIsOld():
		b.route.reattach()
	case !able || behind:
		b.fault(cand)
	case ahead:
		b.route.sourceAt(from).aheadAt = now
	}
	b.Review()
}

// aheadOf reports that the copy has a much newer proof than one that a candidate has just named.
func (b *Branch) aheadOf(cand *candidate, proven shard.Instant) bool {
	return b.copy.Proven().Sub(proven) > staleAfter+cand.peer.Allowance()+cand.peer.Slack()
}

// fault holds something against a source, for all of the route's copies.
func (b *Branch) fault(cand *candidate) {
	if b.route == nil {
		return
	}
	if s := b.route.sourceAt(cand.peer); s != nil {
		s.faultAt, b.node.reviewDue = b.host.Now, true
	}
}

// askRefusers finds out when a candidate that has refused the copy would take it again.
func (b *Branch) askRefusers() {
	if len(b.route.sources) == len(b.candidates) {
		return
	}
	every := checkEvery
	if b.parent == nil {
		every = b.node.probeInterval()
	}
	// A node refuses a route's copies for the same reason, so on a large route they take turns to ask until it relents.
	hasTurn := b.hasTurn(int(b.host.Now / shard.Instant(every)))
	for _, cand := range b.candidates {
		if cand.refused && (hasTurn || cand.probedAt < b.node.relentedAt[cand.peer]) {
			b.probe(cand, every)
		}
	}
}

// offered reports that a candidate's offer is recent.
func (b *Branch) offered(cand *candidate) bool {
	return b.host.Now.Sub(cand.offeredAt) <= offerLife+cand.peer.Allowance()+cand.peer.Slack()
}

// viable reports that nothing is known against a candidate.
func (b *Branch) viable(cand *candidate) bool {
	return !gone(cand.peer) && (!b.offered(cand) || cand.offer.Willing)
}

// hasLog reports that a candidate's log reaches back to this copy.
func (b *Branch) hasLog(cand *candidate) bool { return cand.offer.Base <= b.copy.Committed().Position }
