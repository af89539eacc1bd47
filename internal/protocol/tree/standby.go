package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// reach is how far a source has come.
type reach struct {
	position shard.Position
	proven   shard.Instant
}

// covers reports that r is as far as other. Proofs come in steps, and each path rounds
// their times in its own way.
func (r reach) covers(other reach) bool {
	return r.position >= other.position && other.proven.Sub(r.proven) < staleAfter
}

// standby is a follower's second source (T8).
type standby struct {
	source  *candidate // Nil if there is none.
	ticket  wire.Ticket
	pulled  bool          // It has been asked for entries.
	heardAt shard.Instant // Or when it was last asked.
	proven  shard.Instant // Its newest proof, as far as is known.
	// owed is what the standby had at owedAt, and the parent has yet to deliver.
	owed   reach
	owedAt shard.Instant
	told   reach // What it last said.
	lapsed bool  // The parent was late with the last thing owed.

	askedAt, forgottenAt shard.Instant // When it was last asked, and last found to have forgotten that.
}

// chooseStandby takes the best sound source that would outlive the parent's machine. Failing
// that it takes a neighbour on that machine. Only a region's deputies look outside it. Copies that
// nobody reads need none, and the end of a backlog must not come twice.
func (r *route) chooseStandby() {
	r.recovering = r.recovering && r.doubt.since != 0 || !slices.ContainsFunc(r.branches, (*Branch).serves)
	var choice *source
	for _, s := range r.sources {
		if r.parent == nil || r.place.arriving || r.recovering || s.outside && (choice != nil || r.place.rank >= placement.Deputies) {
			break
		}
		switch {
		case s == r.parent:
		case !r.sound(s):
			r.check(s)
		case choice == nil || s.machine != r.parent.machine:
			choice = s
		}
		if choice != nil && choice.machine != r.parent.machine {
			break
		}
	}
	if choice != r.standby {
		r.standby, r.lateSince, r.pulledSince = choice, 0, 0
	}
	if choice != nil {
		choice.peer.Watch(2 * pingEvery)
	}
}

// sound reports that a source answers in time, and has had no fault since it was last checked.
func (r *route) sound(s *source) bool {
	lost := s == r.standby && r.silent(s) || s != r.standby && gone(s.peer)
	return !lost && s.peer.Prompt() && (s.faultAt == 0 || r.host.Now.Sub(s.faultAt) >= 2*checkEvery)
}

// pulling reports that the parent was lately behind the standby, so the copies take entries from both.
func (r *route) pulling() bool {
	return r.lateSince != 0 && r.host.Now.Sub(r.lateAt) <= staleAfter+r.standby.peer.Allowance()
}

// followStandby asks the route's standby for what the route wants of it, and again if it has forgotten.
func (b *Branch) followStandby() {
	s, r := &b.standby, b.route
	if s.source == nil && b.copy.Proven() == 0 {
		return // Its shard may still lack a primary. The standby would decline, and lose all of the route's copies.
	}
	if r.standby == nil || !s.is(r.standby.peer) {
		b.dropStandby()
		if s.source = b.candidateAt(r.standby); s.source == nil {
			return
		}
	}
	p := s.source.peer
	forgotten := b.host.Now.Sub(s.heardAt) > laggingAfter+p.Allowance()+p.Slack() && p.Answers(2*pingEvery)
	if forgotten {
		s.proven, s.forgottenAt = 0, b.host.Now
	}
	if pulled := (r.pulling() || r.silent(r.parent)) && !b.outOfReach(); pulled != s.pulled || forgotten {
		b.askStandby(pulled)
	}
}

func (b *Branch) dropStandby() {
	if s := &b.standby; s.ticket != 0 {
		s.source.peer.Send(wire.Control, b.copy.ID, &wire.Detach{Ticket: s.ticket})
	}
	b.standby = standby{}
}

// askStandby asks for everything after the commit position, or for positions alone.
func (b *Branch) askStandby(pulled bool) {
	c, s := b.copy, &b.standby
	b.tickets++
	s.ticket, s.pulled, s.heardAt, s.askedAt = b.tickets, pulled, b.host.Now, b.host.Now
	if pulled {
		s.source.peer.Send(wire.Control, c.ID, &wire.Attach{Ticket: s.ticket, From: c.Committed(), Known: c.Config().Epoch, Resume: true})
	} else {
		s.source.peer.Send(wire.Control, c.ID, &wire.Standby{Ticket: s.ticket, Known: c.Config().Epoch})
	}
}

func (s *standby) is(p *peer.Peer) bool { return s.source != nil && s.source.peer == p }

// current reports that a message answers the last request to the standby.
func (s *standby) current(from *peer.Peer, ticket wire.Ticket) bool {
	return s.is(from) && ticket == s.ticket && ticket != 0
}

func (b *Branch) onProgress(from *peer.Peer, m *wire.Progress) {
	if b.standby.current(from, m.Ticket) {
		r := reach{position: m.Committed}
		if m.Proven != 0 {
			r.proven = from.Translate(m.Proven)
		}
		b.standbyReached(r)
	} else if !b.standby.is(from) {
		from.Send(wire.Control, b.copy.ID, &wire.Detach{Ticket: m.Ticket})
	}
}

// standbyReached takes the standby's word of how far it is.
func (b *Branch) standbyReached(r reach) {
	s, now := &b.standby, b.host.Now
	s.lapsed, s.told = b.parentBehind(), r
	if s.heardAt, s.proven = now, max(s.proven, r.proven); r.proven != 0 && b.aheadOf(s.source, s.proven) {
		b.fault(s.source)
	} else if s.owedAt == 0 && b.parentOwes(r) {
		s.owed, s.owedAt = r, now
		b.node.owed = append(b.node.owed, b)
	}
}

// outOfReach reports that the copy lacks more than the last moments of the standby's log. A
// backlog comes from the parent alone, or it would cross a long link twice.
func (b *Branch) outOfReach() bool {
	return b.standby.proven == 0 || b.standby.proven.Sub(b.copy.Proven()) > laggingAfter && !b.onlyMissedAChange()
}

// onlyMissedAChange reports that the copy lacks few entries, and has none of the current epoch.
// A slow change of the sync set leaves a gap between two proofs, and no backlog.
func (b *Branch) onlyMissedAChange() bool {
	own := b.copy.Committed()
	return own.Epoch < b.copy.Config().Epoch && b.standby.told.position <= own.Position+b.liveGapFor(b.standby.source.peer)
}

// reviewOwed pulls from the standby of each parent that is late. It returns when it must next
// be called, or zero. The first call is early, so that a sleeping leaf takes its feed before the verdict.
func (n *Node) reviewOwed() (next shard.Instant) {
	now, grace := n.host.Now, progressEvery+n.host.Peers.Slack()
	n.owed = slices.DeleteFunc(n.owed, func(b *Branch) bool {
		s := &b.standby
		if s.owedAt == 0 || !b.parentOwes(s.owed) {
			s.owedAt, s.lapsed = 0, false
			return true
		}
		due := s.owedAt.Add(grace / 2)
		if now >= due {
			due = s.owedAt.Add(grace + b.standbyHandicap())
		}
		if now < due {
			next = sooner(next, due)
			return false
		}
		s.owedAt = 0
		b.parentLate()
		return true
	})
	return next
}

func sooner(a, b shard.Instant) shard.Instant {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// parentOwes reports that the parent has yet to come so far. A new Attach starts after what the
// standby has brought, so that counts for a late parent only once it has confirmed the Attach.
func (b *Branch) parentOwes(r reach) bool {
	return !b.delivered.covers(r) || b.standby.lapsed && b.parentBoot == 0
}

// parentBehind reports that the parent has been late, and has neither been on time nor drawn level since.
func (b *Branch) parentBehind() bool { return b.standby.lapsed && b.parentOwes(b.standby.told) }

// parentLate pulls for all of a route's copies, since the fault is seldom one shard's.
func (b *Branch) parentLate() {
	r := b.route
	if r == nil || r.standby == nil || !b.standby.is(r.standby.peer) || b.outOfReach() {
		return
	}
	b.node.reviewDue = b.node.reviewDue || !r.pulling()
	if r.pulledSince == 0 || b.host.Now.Sub(r.lateAt) > minPatience {
		r.pulledSince = b.host.Now
	}
	if r.lateSince == 0 || !slices.ContainsFunc(r.branches, (*Branch).parentBehind) {
		r.lateSince = b.host.Now
	}
	r.lateAt, b.standby.lapsed = b.host.Now, true
}
