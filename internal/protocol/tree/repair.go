package tree

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// This file is rule T3. A route leaves a parent that is gone, or that another source has stayed
// ahead of. It goes back to a better source that has been sound for its patience. The standby
// feeds the copies meanwhile, so none of this has to be quick.

// MovedBack is the reason for a change of parent that blames nobody.
const MovedBack = "a better parent is healthy again"

// doubt is what a route has found since some copy's proofs stopped coming.
type doubt struct {
	since shard.Instant
	// One stale copy probes for all. They take turns until one of them finds a rival.
	asker   *Branch
	askedAt shard.Instant
	// rival is the best source that is ahead of the parent, and has been since rivalSince.
	rival      *source
	rivalSince shard.Instant
	afterCut   bool // Some copy had expired by then. One that expires later has had its connections all along.
}

func (r *route) review() {
	now := r.host.Now
	if !r.pulling() {
		r.lateSince = 0
	}
	if r.parent != nil && !slices.ContainsFunc(r.branches, (*Branch).stale) {
		r.doubt = doubt{}
	} else if r.doubt.since == 0 {
		r.doubt.since = now
	}
	troubled := r.doubt.since != 0 || r.pulling()
	switch {
	case r.parent == nil:
		r.replace("")
	case r.parent.peer.Leaving():
		r.replace("its parent is shutting down")
	case r.parent.peer.Down():
		r.replace("its parent's connection closed")
	case troubled && r.silent(r.parent) && (r.standby == nil || r.pulling() || r.parent.peer.Lost(leaveAfter)):
		r.replace("its parent is silent") // While the standby has nothing newer, a short silence is only a reason to pull.
	case r.standbyIsBetter():
		r.move(r.standby, MovedBack)
	case troubled:
		if rival := r.rival(); rival != nil {
			r.leave(rival, "another node stayed ahead of its parent")
		}
	default:
		r.goBack()
	}
	if r.parent != nil {
		r.parent.peer.Watch(pingEvery)
	}
	r.chooseStandby()
}

func gone(p *peer.Peer) bool { return p.Leaving() || p.Lost(parentPatience) }

// silent is gone, for a source in use. One whose frames still come is only slow.
func (r *route) silent(s *source) bool {
	return gone(s.peer) && (s.peer.Leaving() || r.host.Now.Sub(s.peer.HeardAt) > quietEvery+s.peer.Slack())
}

// stale reports that the parent has missed a few proofs.
func (b *Branch) stale() bool {
	return b.parent != nil && b.host.Now.Sub(min(b.delivered.proven, b.copy.Proven())) > b.usual+staleAfter+b.parent.peer.Slack()
}

// expired reports that some copy refuses reads, as after a long cut.
func (r *route) expired() bool {
	return slices.ContainsFunc(r.branches, func(b *Branch) bool { return !b.serves() })
}

func (b *Branch) serves() bool {
	return b.copy.Proven() != 0 && b.host.Now.Sub(b.copy.Proven()) <= shard.MaxAge
}

// replace takes the best source that answers. That may be as stale as this node, and is then about
// to fetch the stream for both. When a long cut heals, the parent may be a moment behind the nearest.
func (r *route) replace(why string) {
	now := r.host.Now
	for _, s := range r.sources {
		if s == r.parent {
			continue
		}
		if s.peer.Watch(pingEvery / 2); gone(s.peer) || r.tooSlow(s) {
			s.faultAt = now
			continue
		}
		healing := r.parent != nil && now.Sub(s.faultAt) < peer.HealWait && r.expired()
		if now.Sub(s.peer.HeardAt) <= parentPatience && !healing && !r.mayBeQueued(s) {
			r.leave(s, why)
		}
		return
	}
}

// tooSlow reports that a source's proofs would arrive nearly spent, while the copies still serve.
func (r *route) tooSlow(s *source) bool { return !s.peer.Prompt() && !r.expired() }

// rival returns the source that has stayed ahead of the parent for long enough, or nil.
func (r *route) rival() *source {
	now, d, slack := r.host.Now, &r.doubt, r.parent.peer.Slack()
	if r.pulling() && r.lateAt.Sub(r.lateSince) > leaveAfter+slack+r.standby.handicap() && r.level() {
		return r.standby
	}
	if d.since == 0 {
		return nil
	}
	r.look()
	i := slices.IndexFunc(r.sources, func(s *source) bool { return s != r.parent && r.ahead(s) })
	if i < 0 || r.place.arriving && !r.place.seeded && !r.ahead(r.parent) { // Its parent may take long to get its own copy.
		d.rival = nil
		return nil
	}
	s := r.sources[i]
	due := d.rival != nil && now.Sub(d.rivalSince) > r.wait(s, d.afterCut && r.expired())+slack+s.handicap()
	if d.rival == nil || due && r.gains(now.Sub(d.rivalSince)) {
		d.rivalSince, d.afterCut, due = now, r.expired(), false
		for _, b := range r.branches {
			_, b.loggedAt = r.host.State.Applied(b.copy.ID)
			b.wasStale = b.stale()
		}
	}
	if d.rival = s; !due || r.tooSlow(s) {
		return nil
	}
	return s
}

// standbyIsBetter reports that the standby ranks above the parent, and has had to make up for it for a while.
// That shows more than probes do. And a parent that keeps lapsing would never leave the calm that goBack needs,
// so everything would come twice for good.
func (r *route) standbyIsBetter() bool {
	return r.pulling() && slices.Index(r.sources, r.standby) < slices.Index(r.sources, r.parent) &&
		r.lateAt.Sub(r.pulledSince) > leaveAfter*(r.patience/minPatience) && r.level()
}

// level reports that no copy is taking a backlog, or lacks one.
func (r *route) level() bool {
	return r.node.catchUpIdle() && !slices.ContainsFunc(r.branches, (*Branch).outOfReach)
}

func (r *route) ahead(s *source) bool {
	return s.aheadAt != 0 && r.host.Now.Sub(s.aheadAt) <= r.node.probeInterval()+offerLife+s.peer.Allowance()+s.peer.Slack()
}

// wait is how long a source must stay ahead of a parent that no standby makes up for. Each rank waits
// longer to leave its region, so that one follower fetches the backlog for all. After a long cut,
// that one must first open its connections.
func (r *route) wait(s *source, afterCut bool) time.Duration {
	wait := leaveAfter
	if s.outside {
		wait += time.Duration(min(r.place.rank, placement.Deputies)) * leaveAfter / 2
	}
	if s.outside && afterCut {
		wait += 2 * peer.HealWait
	}
	return wait
}

// gains reports that the stale copies have moved through their logs faster than time has passed,
// so the parent is bringing them up to date. Shards take turns at that, so only the sum shows it,
// and in the last round the gain is all in those that are no longer stale.
func (r *route) gains(passed time.Duration) bool {
	var moved, needed time.Duration
	for _, b := range r.branches {
		_, at := r.host.State.Applied(b.copy.ID)
		if own := time.Duration(at-b.loggedAt) * time.Millisecond; b.stale() {
			moved, needed = moved+own, needed+passed
		} else if b.wasStale {
			moved += max(0, own-passed)
		}
	}
	return moved > needed+needed/10 || moved > 0 && r.place.arriving
}

// look lets one stale copy ask the sources what they have. When a shard has no primary, every
// follower is stale at once, so only the deputies are quick to ask outside their region, or ask often.
// The whole group's probes would keep a member that is late from catching up.
func (r *route) look() {
	now, d := r.host.Now, &r.doubt
	if now.Sub(d.askedAt) < r.node.probeInterval() {
		return
	}
	if at := slices.Index(r.branches, d.asker); at < 0 || d.rival == nil || !d.asker.stale() {
		turns := slices.Concat(r.branches[at+1:], r.branches[:at+1])
		d.asker = turns[slices.IndexFunc(turns, (*Branch).stale)]
	}
	d.askedAt = now
	for _, s := range r.sources {
		delay, every := leaveAfter/2, s.peer.Slack()/2
		if s.outside && r.place.rank >= placement.Deputies {
			if delay = r.wait(s, r.expired()); !r.ahead(s) {
				every += delay
			}
		}
		if (s == r.parent || now.Sub(d.since) > delay) && now.Sub(s.askedAt) >= every {
			s.askedAt = now
			d.asker.probe(d.asker.candidateAt(s), 0)
		}
	}
}

// probeInterval is the time between the probes of a copy that waits for their answer.
func (n *Node) probeInterval() time.Duration { return max(quietEvery, n.host.Peers.Slack()/2) }

// leave blames the parent. The sooner that happens again, the more slowly the route comes back.
func (r *route) leave(to *source, why string) {
	if now := r.host.Now; r.parent != nil {
		r.parent.faultAt = now
		if r.movedAt != 0 && now.Sub(r.movedAt) < r.patience {
			r.patience = min(2*r.patience, maxPatience)
		} else {
			r.patience = minPatience
		}
	}
	r.move(to, why)
}

func (r *route) move(to *source, why string) {
	for _, b := range r.branches {
		if why != "" {
			b.why = why
		}
	}
	for _, s := range r.sources {
		s.aheadAt = 0
	}
	r.movedFor = why
	r.parent, r.standby, r.movedAt, r.lateSince, r.doubt = to, nil, r.host.Now, 0, doubt{}
}

// goBack moves to a better source than the parent, once that has been sound for long enough.
func (r *route) goBack() {
	now := r.host.Now
	for _, s := range r.sources[:slices.Index(r.sources, r.parent)] {
		if r.check(s); s.peer.Queueing() > parentPatience/2+r.host.Peers.Slack() {
			s.faultAt = now
		}
		if now.Sub(max(s.faultAt, s.unsureAt)) >= r.patienceWith(s) {
			r.move(s, MovedBack)
			return
		}
	}
}

// patienceWith returns how long a better source must have been sound. While the stream enters the region
// both for a new member and for this node, it crosses a long link twice. So one with no fault since needs only one check.
func (r *route) patienceWith(s *source) time.Duration {
	layout, self := r.host.Layout, r.host.Self.Node
	isNew := s.faultAt < s.listedAt.Add(checkEvery) // It refuses until it has heard of its seat.
	if own := layout.RegionOf(self); isNew && layout.RegionOf(s.peer.ID) == own && layout.RegionOf(r.parent.peer.ID) != own {
		return checkEvery
	}
	return r.patience
}

// check has the copies probe a source that is not in use, one turn in each checkEvery. An offer that is
// poor is a fault. A source that answers no pings is spared the probes.
func (r *route) check(s *source) {
	now := r.host.Now
	if gone(s.peer) {
		s.faultAt = now
	}
	if now.Sub(s.checkedAt) < checkEvery+s.peer.Allowance() {
		return
	}
	last := s.checkedAt
	if s.checkedAt = now; gone(s.peer) {
		s.peer.Watch(checkEvery)
		return
	}
	s.checks++
	for _, b := range r.branches {
		cand := b.candidateAt(s)
		if (r.turns() == 1 || cand.probedAt >= last) && cand.offeredAt < last || now.Sub(last) > 2*(checkEvery+s.peer.Allowance()) {
			s.unsureAt = now
		}
		if b.hasTurn(s.checks) {
			b.probe(cand, 0)
		}
	}
}

// turns returns into how many turns the probes of a route's copies are split.
func (r *route) turns() int { return 1 + len(r.branches)/probeShards }

func (b *Branch) hasTurn(turn int) bool { return (int(b.copy.ID)+turn)%b.route.turns() == 0 }
