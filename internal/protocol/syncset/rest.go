package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A resting Set gets no Tick and no Review (F7). Its cohort's sentry has the same members, so it
// meets every fault of theirs. Whatever makes a sound sync set act must therefore end Calm.

// Appoint makes this primary its cohort's sentry, and reports false if that has one, or needs none.
func (s *Set) Appoint() bool {
	if s.cohort.sentry != nil || s.cohort.size == 1 || !s.SharesRounds(s) || !s.Calm() {
		return false
	}
	s.cohort.sentry = s
	return true
}

// IsSentry reports that Appoint still holds. It ends with a change of cohort.
func (s *Set) IsSentry() bool { return s.cohort.sentry == s }

// Dismiss undoes Appoint.
func (s *Set) Dismiss() {
	if s.IsSentry() {
		s.cohort.sentry = nil
	}
}

// Calm reports that no change of the sync set is under way, or called for.
func (s *Set) Calm() bool {
	epoch := s.copy.Config().Epoch
	switch {
	case s.outdated() || s.Withholds() || s.recovery != nil || s.host.Leaving || epoch < s.host.Floor:
		return false
	case !s.copy.IsMember():
		return !s.Joining()
	case s.proposal != nil || s.scouting != nil || s.list.epoch != epoch || s.declaration.intent.Epoch == epoch:
		return false
	case s.primary != nil:
		return s.primary.content()
	}
	if s.suspicion.ahead || s.primaryTakesNothingIn() {
		return false
	}
	return s.suspicion.since == 0 && len(s.enlistment.joiners) == 0 && s.copy.Config().Primary() != s.host.Self
}

// content reports that the primary has no cause to change its members, or to hand over.
func (p *primary) content() bool {
	troubled := func(o *other) bool { return o.stage != listed || o.fault != sound || o == p.doubted }
	full, makesDo := len(p.others) == shard.FullSet-1, p.search.failed && p.search.conceded == forWrites
	if !p.started() || p.confined || !full && !makesDo || slices.ContainsFunc(p.others, troubled) {
		return false
	}
	lately := func(at shard.Instant) bool { return at != 0 && p.host.Now.Sub(at) < shardPatience }
	intent := &p.testimonies.intent
	handsOver := p.handoverSince != 0 || p.losesPackets() || lately(p.yieldedAt)
	steers := full && (!p.course.charted || p.course.urgent) || lately(p.cohort.steppedAt) || p.fullMember() != ""
	swaps := p.renewing() || p.witnessesOutdated() || intent.Epoch == p.copy.Config().Epoch && len(intent.Nodes) > 0
	return !handsOver && !steers && !swaps
}

// MayRest reports that a sentry can stand for this Set, which has nothing in flight. Nothing looks at a
// resting primary when a shared round ends, so it may rest only while such a round speaks for it.
func (s *Set) MayRest(sentry *Set) bool {
	return s.cohort == sentry.cohort && len(s.disk.waiting) == 0 && !s.index.Lacking() &&
		(s.primary == nil || s.primary.idle() && s.SharesRounds(sentry)) && s.Calm()
}

// FollowsCalmly reports that this Set does not lead, and that a sentry meets every fault of its members.
func (s *Set) FollowsCalmly(sentry *Set) bool {
	return s.primary == nil && s.cohort == sentry.cohort && s.Calm() && !s.index.Lacking()
}

// SkipTick takes the place of Tick for a secondary that FollowsCalmly.
func (s *Set) SkipTick() {
	s.index.Tick()
	s.chores.justWoken = true
}

func (p *primary) idle() bool {
	last := p.copy.Last().Position
	return p.noticed == last && p.writes.Idle() &&
		!slices.ContainsFunc(p.others, func(o *other) bool { return o.told < last }) && !p.expiresSoon(p.host.State.NextExpiry(p.copy.ID))
}

func (s *Set) expiresSoon(at shard.WallTime) bool {
	return at != 0 && at <= s.host.TimeOfDay().Earliest+shard.WallTime(2*resendEvery.Milliseconds())
}

// chores is what a resting Set still needs now and then.
type chores struct {
	resting   bool
	justWoken bool // It has had no tick since, or has skipped the last.
	listed    bool // In Node.choresLeft.
	expiry    shard.WallTime
}

// Rest follows MayRest.
func (s *Set) Rest() {
	c := &s.chores
	if c.resting, c.expiry = true, 0; s.primary != nil {
		c.expiry = s.host.State.NextExpiry(s.copy.ID)
	}
	if s.doChores() && !c.listed {
		c.listed, s.node.choresLeft = true, append(s.node.choresLeft, s)
	}
}

// doChores reports whether any are left.
func (s *Set) doChores() bool {
	indexed := s.index.Rest()
	p := s.primary
	unwitnessed := p != nil && p.watermark.witnessed < s.copy.Committed().Position
	if unwitnessed {
		p.tickWatermark()
	}
	return unwitnessed || indexed || s.chores.expiry != 0
}

// DoChores comes after the node's Tick, and before any Set's Rest. It calls wake for each shard whose keys or receipts are about to expire.
func (n *Node) DoChores(wake func(shard.ID)) {
	if n.beat.at != n.host.Now {
		return
	}
	n.choresLeft = slices.DeleteFunc(n.choresLeft, func(s *Set) bool {
		if s.chores.resting && (s.expiresSoon(s.chores.expiry) || s.index.OwesLapse()) {
			wake(s.copy.ID)
		}
		s.chores.listed = s.chores.resting && s.doChores()
		return !s.chores.listed
	})
}

// Wake comes after the copy's. The Set takes on what its sentry has seen of the other members meanwhile.
func (s *Set) Wake(sentry *Set) {
	s.index.Wake()
	if s.chores.resting, s.chores.justWoken = false, true; !s.copy.IsMember() {
		return
	}
	s.noteProgress()
	s.ProvenWith(sentry)
	now, together := s.host.Now, s.cohort == sentry.cohort
	if together {
		s.turn.restedTo, s.regions = sentry.progressAt(), sentry.regions
	} else { // The sentry has gone ahead to other members, so nobody has owed this shard a word since.
		s.turn.restedTo, s.fedAt, s.vouchedAt = now, now, now
	}
	p := s.primary
	if p == nil {
		return
	}
	if p.settledAt = now; !slices.Contains(s.node.panels, p.watermark.panel) {
		p.watermark.panel = nil
	}
	for _, o := range p.others {
		o.heardAt = max(o.heardAt, p.roundEnd, s.turn.restedTo)
	}
	if sentry.primary != nil {
		p.learnFrom(sentry.primary)
	}
}

func (p *primary) learnFrom(sentry *primary) {
	p.ownDisk.blame, p.ownDisk.cause, p.lossySince = sentry.ownDisk.blame, sentry.ownDisk.cause, sentry.lossySince
	p.inheritedLoad, p.inheritedLoss = p.inheritedLoad && sentry.inheritedLoad, p.inheritedLoss && sentry.inheritedLoss
	for _, o := range p.others {
		if seen := sentry.find(o.Member); seen != nil {
			o.heardAt, o.space, o.fairTrip = max(o.heardAt, seen.heardAt), seen.space, seen.fairTrip
			o.blame, o.outpacedFor, o.leastDelay = seen.blame, seen.outpacedFor, seen.leastDelay
		}
	}
}

// ProvenWith follows a shared proof that counts for this copy. Its round took the place of the shard's own.
func (s *Set) ProvenWith(sentry *Set) {
	switch {
	case s.primary != nil:
		s.primary.roundEnd = max(s.primary.roundEnd, s.copy.Proven())
	case s.copy.IsMember() && slices.Equal(s.cohort.members, sentry.cohort.members): // The primary may not know yet that their plans differ.
		s.fedAt, s.leader.heardAt = max(s.fedAt, sentry.fedAt), max(s.leader.heardAt, sentry.leader.heardAt)
		s.vouchedAt = s.host.Now
	}
}
