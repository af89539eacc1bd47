package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A resting Branch stays attached, and gets no Tick (F7). Its sentry has the same sources, and judges them for both.

// Sources tells one attachment of a copy to its parent and standby from another.
type Sources struct {
	route           *route
	parent, standby *candidate
	ticket          wire.Ticket
	forgottenAt     shard.Instant
}

// Sources returns the present ones. When a sentry's change, the copies that rest must follow.
func (b *Branch) Sources() Sources {
	return Sources{b.route, b.parent, b.standby.source, b.ticket, b.standby.forgottenAt}
}

// Listeners appends the children to which a sentry passes on shared proofs.
func (b *Branch) Listeners(all []*peer.Peer) []*peer.Peer {
	for _, ch := range b.children {
		if ch.listens() {
			all = append(all, ch.peer)
		}
	}
	return all
}

func (ch *child) listens() bool {
	return ch.pace == wire.Streaming && !ch.gone && !ch.lapsed()
}

// lapsed reports that a child has restarted or gone quiet.
func (ch *child) lapsed() bool {
	return ch.boot != ch.peer.Boot || ch.branch.host.Now.Sub(ch.peer.HeardAt) > childLife
}

// TakesProofs reports that the live lane to a node is not too full for one.
func TakesProofs(p *peer.Peer) bool { return p.Backlog(wire.Live) < 2*liveBacklog }

// MayRest reports that the branch has passed on all that it has, and that a sentry's proofs take the same ways as its own.
func (b *Branch) MayRest(sentry *Branch) bool {
	committed := b.copy.Committed().Position
	unfed := func(ch *child) bool {
		twin := sentry.childAt(ch.peer)
		return ch.sent != committed || ch.unchecked.Position != 0 || ch.wants != 0 || !ch.listens() || twin == nil || !twin.listens()
	}
	untold := func(w *child) bool { return w.sent != committed || w.proven == 0 || w.lapsed() }
	return !b.held && len(b.askers) == 0 && b.rebuild.since == 0 && (b.copy.IsMember() || b.settledBeside(sentry)) &&
		!slices.ContainsFunc(b.children, unfed) && !slices.ContainsFunc(b.watchers, untold)
}

// FlowsBeside reports that the branch is fresh, gets its feed where a sentry does, and has no child that is behind.
func (b *Branch) FlowsBeside(sentry *Branch) bool {
	behind := func(ch *child) bool { return !ch.listens() || ch.sent < b.copy.Committed().Position && !b.held }
	if b.rebuild.since != 0 || slices.ContainsFunc(b.children, behind) {
		return false
	}
	if b.copy.IsMember() {
		return b.host.Now.Sub(b.copy.Proven()) < staleAfter
	}
	r := b.route
	sound := r != nil && r.doubt.since == 0 && r.lateSince == 0 && !r.place.seeded
	return sound && r == sentry.route && b.streamsBeside(sentry) && !b.stale()
}

func (b *Branch) settledBeside(sentry *Branch) bool {
	r, s := b.route, &b.standby
	if r == nil || r != sentry.route || r.place.seeded || r.parent == nil || !b.streamsBeside(sentry) {
		return false
	}
	if b.parent.peer != r.parent.peer || !b.parentIsLevel() || b.attachedAt < sentry.attachedAt {
		return false
	}
	if b.wasStale && r.doubt.rival != nil {
		return false // What it has gained speaks for the parent.
	}
	if r.standby == nil {
		return s.source == nil
	}
	return s.is(r.standby.peer) && b.watchesBeside(sentry) && !s.pulled && s.owedAt == 0
}

func (b *Branch) parentIsLevel() bool { return b.delivered.position >= b.copy.Committed().Position }

// streamsBeside reports that one parent has confirmed a live feed of both.
func (b *Branch) streamsBeside(sentry *Branch) bool {
	streams := func(x *Branch) bool {
		return x.parent != nil && x.parentBoot != 0 && x.parentBoot == x.parent.peer.Boot && x.pace == wire.Streaming
	}
	return streams(b) && streams(sentry) && b.parent.peer == sentry.parent.peer
}

// watchesBeside reports that one standby has answered both. A node forgets another's copies all at once.
func (b *Branch) watchesBeside(sentry *Branch) bool {
	s := &b.standby
	return s.proven != 0 && sentry.standby.is(s.source.peer) && s.askedAt >= sentry.standby.forgottenAt
}

// Rest follows MayRest. The node's Tick must come before the next Wake.
func (b *Branch) Rest() {
	if b.resting = true; b.route != nil {
		b.route.remove(b)
	}
}

// Wake comes after the copy's.
func (b *Branch) Wake(sentry *Branch) {
	n := b.node
	b.resting, n.branches = false, append(n.branches, b)
	if r := b.route; r != nil && len(r.branches) > 0 {
		b.rejoin(r)
	} else if r != nil { // The sentry has left it.
		b.route = nil
		b.reroute()
	}
	for _, ch := range b.children {
		ch.proven = max(ch.proven, b.copy.Proven())
	}
	b.learnFrom(sentry)
}

// rejoin makes up for what the route has done while the copy rested.
func (b *Branch) rejoin(r *route) {
	if r.add(b); r.movedAt > b.attachedAt {
		b.why = r.movedFor
	}
	if b.wasStale = false; r.doubt.rival != nil {
		_, b.loggedAt = b.host.State.Applied(b.copy.ID)
	}
}

// ProvenWith follows a shared proof that names a position of this copy. Its sources may rest, and would then
// never show that they have forgotten it, or that the end of its feed was lost.
func (b *Branch) ProvenWith(sentry *Branch, position shard.Position) {
	lacks := position > b.copy.Committed().Position
	if !lacks {
		b.learnFrom(sentry)
	}
	if !b.streamsBeside(sentry) {
		return
	}
	lost := lacks && b.stale() && b.attachIsOld() && b.host.Now.Sub(b.fedAt) > staleAfter
	if lost || b.attachedAt < sentry.attachedAt {
		b.attach(b.parent, false)
	}
}

// learnFrom takes what the sources have told a sentry as said of this copy too.
func (b *Branch) learnFrom(sentry *Branch) {
	if b.streamsBeside(sentry) && b.parentIsLevel() {
		b.delivered.proven, b.usual = max(b.delivered.proven, sentry.delivered.proven), sentry.usual
	}
	if s := &b.standby; b.watchesBeside(sentry) {
		s.heardAt, s.proven = max(s.heardAt, sentry.standby.heardAt), max(s.proven, sentry.standby.proven)
	}
}
