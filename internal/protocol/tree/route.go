package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// route is a node's one choice of parent and standby for all its copies that have the same
// possible parents. Those copies share their frames, so they move together.
type route struct {
	node     *Node
	host     *replica.Host
	place    place
	sources  []*source // Best first.
	branches []*Branch // Those that are awake.

	parent, standby *source // Either may be nil.
	movedAt         shard.Instant
	movedFor        string
	patience        time.Duration // For which a better source must be sound, before the copies go back.

	lateSince, lateAt shard.Instant // The last unbroken time for which the parent was behind the standby.
	pulledSince       shard.Instant // Since when it has been late again and again, with or without a break.
	doubt             doubt
	recovering        bool // No copy served, and not all have been fresh since.
}

// place is what a route must know of where its copies stand.
type place struct {
	rank     int  // In the region.
	arriving bool // The planner is building them, and nobody reads them yet.
	seeded   bool // The first source is their donor.
}

// source is a possible parent of a route's copies.
type source struct {
	peer      *peer.Peer
	machine   string
	outside   bool
	listedAt  shard.Instant // When it became a source.
	faultAt   shard.Instant // When it was last gone, unable, or behind this node.
	checkedAt shard.Instant // When the copies last probed it,
	checks    int           // and how often they have.
	askedAt   shard.Instant // When a stale copy last did.
	unsureAt  shard.Instant // When it last left a copy without a recent offer.
	aheadAt   shard.Instant // When it last offered a much newer proof than the parent had sent.
}

// reroute puts the copy on the route of the candidates that have not refused it.
func (b *Branch) reroute() {
	able := slices.DeleteFunc(slices.Clone(b.candidates), func(cand *candidate) bool { return cand.refused })
	at := place{rank: b.rank, arriving: b.host.Layout.Arriving(b.copy.ID, b.host.Self.Node)}
	if donor := findCandidate(able, b.donor); donor != nil && b.seeded {
		at.seeded = true
		able = slices.Insert(slices.DeleteFunc(able, func(cand *candidate) bool { return cand == donor }), 0, donor)
	}
	same := func(s *source, cand *candidate) bool { return s.peer == cand.peer && s.outside == cand.outside }
	i := slices.IndexFunc(b.node.routes, func(r *route) bool { return r.place == at && slices.EqualFunc(r.sources, able, same) })
	if i < 0 {
		i, b.node.routes = len(b.node.routes), append(b.node.routes, b.newRoute(at, able))
	}
	if r := b.node.routes[i]; r != b.route {
		b.leaveRoute()
		r.add(b)
	}
	b.node.reviewDue = true
}

// newRoute keeps the copy's parent, and what its last route knew.
func (b *Branch) newRoute(at place, able []*candidate) *route {
	r, old := &route{node: b.node, host: b.host, place: at, patience: minPatience}, b.route
	if old == nil {
		old = r
	}
	r.movedAt, r.patience = old.movedAt, old.patience
	for _, cand := range able {
		s := &source{peer: cand.peer, outside: cand.outside, listedAt: b.host.Now, machine: b.host.Layout.HostOf(cand.peer.ID)}
		if known := old.sourceAt(cand.peer); known != nil {
			s.listedAt, s.faultAt, s.checkedAt, s.unsureAt = known.listedAt, known.faultAt, known.checkedAt, known.unsureAt
		}
		if r.sources = append(r.sources, s); cand == b.parent || b.ticket == 0 && r.parent == nil {
			r.parent = s
		}
	}
	return r
}

func (b *Branch) leaveRoute() {
	r := b.route
	if r == nil {
		return
	}
	b.route = nil
	if r.remove(b); len(r.branches) == 0 {
		b.node.routes = slices.DeleteFunc(b.node.routes, func(other *route) bool { return other == r })
	}
}

func (r *route) add(b *Branch) {
	b.route, b.slot, r.branches = r, len(r.branches), append(r.branches, b)
}

func (r *route) remove(b *Branch) {
	last := r.branches[len(r.branches)-1]
	r.branches[b.slot], last.slot = last, b.slot
	r.branches = r.branches[:len(r.branches)-1]
}

func (r *route) sourceAt(p *peer.Peer) *source {
	for _, s := range r.sources {
		if s.peer == p {
			return s
		}
	}
	return nil
}

// candidateAt returns the copy's own record of one of its route's sources, or nil for nil.
func (b *Branch) candidateAt(s *source) *candidate {
	if s == nil {
		return nil
	}
	return findCandidate(b.candidates, s.peer.ID)
}

// Review decides whether the copy is to be fed. Its route decides by whom, before the step ends.
func (b *Branch) Review() {
	b.node.reviewDue = true
	if b.halted() {
		b.asked = nil
	}
	if b.halted() || b.reviewRebuild() || len(b.candidates) == 0 || b.parent == nil && !b.hasRoom(0) || b.pausedForFlood() || b.copy.TakesBacklog() || b.seed() {
		b.withdraw()
	} else if b.route == nil {
		b.seeded = b.seeded || b.ticket == 0 && b.copy.Committed().Position != 0
		b.reroute()
	}
}

// halted reports that a pause stops this copy, which has never caught up.
func (b *Branch) halted() bool {
	if b.node.finishes && b.copy.Committed().Position != 0 {
		return false
	}
	return b.copy.Proven() == 0 && !b.copy.IsMember() && b.host.Layout.Halted(b.copy.ID, b.host.Self.Node)
}

// FinishCopies says whether the copies that have data go on despite a pause.
func (n *Node) FinishCopies(must bool) { n.finishes = must }

// withdraw gives up both sources.
func (b *Branch) withdraw() {
	b.detach()
	b.dropStandby()
	b.leaveRoute()
}

// reviewRoutes lets each route decide, and each copy follow.
func (n *Node) reviewRoutes() {
	if !n.reviewDue {
		return
	}
	for _, b := range n.branches {
		if b.route != nil && b.route.place.seeded {
			b.leaveDonor()
		}
	}
	n.reviewDue = false
	for _, r := range n.routes {
		r.review()
		for _, b := range r.branches {
			b.followParent()
			b.followStandby()
			b.askRefusers()
		}
	}
}
