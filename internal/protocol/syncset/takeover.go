package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// suspicion is a secondary's case against its primary.
type suspicion struct {
	since   shard.Instant // Zero while the primary is well.
	opinion opinion
	defers  bool      // The other secondary is getting through a large cohort.
	ahead   bool      // See claimsAhead.
	excused bool      // Load explains the primary's silence so far.
	aside   selfDoubt // That the others work on without it.
}

// opinion is what the other secondary says of the primary.
type opinion struct {
	askedAt  shard.Instant
	agreedAt shard.Instant // When it last said that it is lost too.
}

// stands reports that the other secondary has lately said that it has lost the primary too.
func (o *opinion) stands(now shard.Instant, other *peer.Peer) bool {
	return now.Sub(o.agreedAt) < witnessPatience+other.Allowance()+other.Slack()
}

// term says since when this node has known the config's primary. It spans changes
// of the other members, so that making those does not excuse a primary's silence.
type term struct {
	primary     shard.Member
	since       shard.Instant
	joinedAt    shard.Instant // When this node last became a member within the term, or zero.
	predecessor shard.Member
	deposedUs   bool
	from, to    shard.Epoch // This node has seen that primary lead in all of these.
}

// yields reports that this node has just been deposed by a primary that it cannot
// hear. Taking over at once would start a duel, in which neither has time to
// recruit a member that it can reach. Its entries may arrive while its pongs still do not.
func (s *Set) yields(reason loss) bool {
	t := &s.term
	waited := s.host.Now.Sub(t.since)
	if !t.deposedUs || waited >= yieldFor {
		return false
	}
	return s.leader.heardAt < t.since || reason == primarySilent && !s.host.Peers.Get(t.primary.Node).Answers(waited)
}

// loss is why a secondary has lost its primary.
type loss string

const (
	notLost          loss = ""
	primaryRestarted loss = "the primary restarted"
	primaryClosed    loss = "the primary's connection closed"
	primarySilent    loss = "the primary is silent"
	shardSilent      loss = "the primary sends nothing for this shard"
	primarySluggish  loss = "the primary's links are slow"
	regionLossy      loss = "the primary's region loses packets"
)

func (s *Set) lostPrimary() loss {
	primary := s.copy.Config().Primary()
	p := s.host.Peers.Get(primary.Node)
	p.Watch(pingEvery)
	switch {
	case p.Replaced(primary.Boot, s.adoptedAt):
		return primaryRestarted
	case p.Down():
		return primaryClosed
	case s.inLossyRegion(p.ID):
		return regionLossy
	case p.Lost(s.patienceWithPrimary(p)):
		return primarySilent
	case s.quietOnShard(p, s.fedAt, s.term.since, shardPatience) || s.laneStuckFrom(p): // Rounds may pass where entries do not.
		return shardSilent
	case p.Sluggish(s.term.since) && !s.onlyBusy(p):
		return primarySluggish
	}
	return notLost
}

// laneStuckFrom is a secondary's side of laneStuck.
func (s *Set) laneStuckFrom(primary *peer.Peer) bool {
	return s.fedAt > s.term.since && primary.StoppedLeading() && s.host.Now.Sub(max(s.fedAt, s.host.AwokeAt)) > shardPatience+primary.Allowance()
}

// quietOnShard reports that a member, which has been one since a time, has said nothing of this shard for too long.
func (s *Set) quietOnShard(p *peer.Peer, heardAt, since shard.Instant, patience time.Duration) bool {
	return p.Missed(max(heardAt, since), patience, since) && !p.Healing()
}

// onlyBusy reports that load explains a primary's late answers. It hands over by itself if that would help.
func (s *Set) onlyBusy(primary *peer.Peer) bool {
	return primary.SharesLoad(s.term.since) || primary.Busy() && s.host.Now.Sub(s.copy.Proven()) < shardPatience
}

// witness returns the other secondary, if there is one that still answers.
func (s *Set) witness() (shard.Member, *peer.Peer) {
	for _, m := range s.copy.Config().Secondaries() {
		if m == s.host.Self {
			continue
		}
		p := s.host.Peers.Get(m.Node)
		if p.Watch(pingEvery); !p.Failed(witnessPatience, s.term.since) && !p.Replaced(m.Boot, s.adoptedAt) && !s.inLossyRegion(m.Node) {
			return m, p
		}
	}
	return shard.Member{}, nil
}

// reviewPrimary is the first half of S7: a secondary that has lost its primary
// asks the other one, and then proposes itself.
func (s *Set) reviewPrimary() {
	now, config, doubt := s.host.Now, s.copy.Config(), &s.suspicion
	s.compareRegions()
	other, witness := s.witness()
	reason, wasAhead := s.lostPrimary(), doubt.ahead
	doubt.ahead = s.claimsAhead(other, witness)
	if reason == notLost || !s.copy.MayLead() || s.yields(reason) {
		// A takeover that it no longer wants may have landed all the same.
		if waited := now.Sub(s.proposedAt); s.proposal != nil && waited > resendEvery && waited < swapLife {
			s.readConfig()
		}
		if doubt.since != 0 || wasAhead && !doubt.ahead {
			s.declaration.pending = false // One that still waits for its witnesses is never sent.
			s.disband()
		}
		s.prepareTakeover()
		if doubt.ahead {
			s.enlist()
			s.askOpinion(witness, &s.cohort.opinion)
		}
		doubt.since, doubt.excused, s.scouting = 0, false, nil
		return
	}
	if s.cause = string(reason); doubt.since == 0 {
		if doubt.since = now; witness != nil {
			s.openLanes(witness)
		}
	}
	deaf := reason == primarySilent && s.mayBeDeaf(config.Primary().Node, doubt.since)
	// The other's opinion and a recruit are sought during a busy primary's grace, and not after it.
	primary := s.host.Peers.Get(config.Primary().Node)
	doubt.excused = reason == primarySilent && !primary.Failed(s.patienceWithPrimary(primary), s.term.since)
	doubt.defers = s.cohort.large() && s.defersTo(other, witness)
	members := []shard.Member{s.host.Self, config.Primary()}
	var full []shard.Member
	var enlisting bool
	if reason.gone() && !s.defersTo(other, witness) {
		full, enlisting = s.enlist()
	} else if doubt.excused {
		s.prepareTakeover()
	}
	if witness != nil {
		members[1] = other
		if s.scoutFor(members); !s.backedBy(other, witness, reason) {
			return
		}
	} else if s.scout(); s.mistrustsItself(reason) || reason == primarySilent && s.newToBusyPrimary() || s.term.deposedUs && !s.reachesRecruit() {
		return
	} else if others := s.successors(); len(others) > 1 && s.host.Peers.Get(config.Primary().Node).Down() {
		// A config lists two members. Of two lost ones, a silent one may come back as it was.
		if i := slices.IndexFunc(others, func(m shard.Member) bool { return m != s.host.Self }); i >= 0 {
			members[1] = others[i]
		}
	}
	switch {
	case deaf || doubt.excused:
	case full != nil:
		s.proposeWith(full)
	case !enlisting && reason != regionLossy: // A member that stayed there would take the shard back.
		s.propose(members)
	}
}

// defersTo reports that the other secondary, if it answers, still has its head start, or is getting through the cohort.
// In a large cohort the two change places if only the better successor's disk may hang, which saves each shard a swap.
func (s *Set) defersTo(other shard.Member, witness *peer.Peer) bool {
	if witness == nil || witness.Leaving() {
		return false
	}
	now, takenAt := s.host.Now, s.cohort.takenAt
	atWork := takenAt != 0 && now.Sub(takenAt) < reportLife+witness.Slack()
	if s.successors()[0] != other {
		return s.cohort.large() && s.diskMayHang(s.host.Self.Node, reportLife) && atWork
	}
	if s.cohort.large() && s.diskMayHang(other.Node, s.cohort.backlog()+witness.Slack()) && !s.diskMayHang(s.host.Self.Node, reportLife) {
		return false
	}
	return now.Sub(s.suspicion.since) < deference+2*witness.Allowance() || atWork
}

func (s *Set) askOpinion(witness *peer.Peer, o *opinion) {
	if witness != nil && s.host.Now.Sub(o.askedAt) >= Tick/2 {
		o.askedAt = s.host.Now
		witness.Send(wire.Control, s.copy.ID, &wire.Suspect{Epoch: s.copy.Config().Epoch})
	}
}

// backedBy asks the other secondary, and reports that this one may go ahead.
func (s *Set) backedBy(other shard.Member, witness *peer.Peer, reason loss) bool {
	now, doubt := s.host.Now, &s.suspicion
	opinion := &doubt.opinion
	if reason.gone() { // That is true of all its shards, so any of them asks for all.
		opinion = &s.cohort.opinion
	}
	s.askOpinion(witness, opinion)
	waited := now.Sub(doubt.since)
	agreed := opinion.stands(now, witness)
	switch {
	case s.defersTo(other, witness):
		return false
	case reason == primarySluggish:
		return agreed && witness.Prompt() // Otherwise its own links may be no better.
	}
	// A change of primary does not start that wait again, or two that cannot reach this node could take turns for good.
	proven := s.copy.Proven()
	unfed := reason == shardSilent && proven != 0 && proven < s.term.since && now.Sub(proven) >= shardPatience+overruleAfter
	overrule := overruleAfter
	if reason == primarySilent && now.Sub(proven) < reportLife {
		overrule = peer.MaxWait + peer.HealWait // The shard works, so the primary gets all the time that it may take to drop this node.
		agreed = agreed && !s.mayOnlyMissPings()
	}
	return agreed || waited >= overrule || unfed
}

// mayOnlyMissPings reports that a proof shows the primary to have heard all members within the patience. The pings
// of both secondaries may have stalled by chance, so it gets up to a second patience.
func (s *Set) mayOnlyMissPings() bool {
	patience := s.patienceWithPrimary(s.host.Peers.Get(s.copy.Config().Primary().Node))
	return s.host.Now.Sub(min(s.copy.Proven(), s.suspicion.since)) < patience
}

// mistrustsItself reports that a secondary with nobody to ask should wait, because
// the fault may be its own.
func (s *Set) mistrustsItself(reason loss) bool {
	now, doubt := s.host.Now, &s.suspicion
	p, waited := s.host.Peers.Get(s.copy.Config().Primary().Node), now.Sub(doubt.since)
	switch {
	case reason == primaryClosed:
		// A connection to the primary's previous run is reset only when it is next used.
		return waited < redialWait+redialTrips*p.RoundTrip()+p.Slack()
	case reason == primarySluggish:
		return !s.reachesRecruit()
	case reason == primarySilent && !s.term.deposedUs: // One that was deposed has waited already.
		// A member that sends and does not answer runs, and the primary is about to drop this one.
		unheard := slices.ContainsFunc(s.copy.Config().Members, func(m shard.Member) bool {
			return m != s.host.Self && s.hears(m)
		})
		aside := doubt.aside.holds(unheard || !s.hearsAsFarAs(p.ID), doubt.since.Add(-secondaryPatience), now)
		return waited < overruleAfter && s.mayLosePackets() || aside && (waited < deafWait || !s.reachesRecruit())
	}
	return false
}

// newToBusyPrimary reports that the primary has said that it is short of processor time, and that this member
// has not seen enough of its delays to allow for them. With nobody to ask, it gives it the longest wait.
func (s *Set) newToBusyPrimary() bool {
	p := s.host.Peers.Get(s.copy.Config().Primary().Node)
	return s.host.Now.Sub(max(s.term.since, s.term.joinedAt)) < peer.MaxWait && p.Busy() && p.Answers(peer.MaxWait)
}

// reachesRecruit reports that some other holder answers, in another region if it needs one. A member
// that nobody answers could commit nothing, and might depose one that can.
func (s *Set) reachesRecruit() bool {
	recruits := s.host.Layout.Recruits(s.copy.ID, []shard.NodeID{s.host.Self.Node})
	recruits = slices.DeleteFunc(recruits, func(node shard.NodeID) bool {
		m, listed := s.copy.Config().Listed(node)
		p := s.host.Peers.Get(node)
		return listed && !p.Replaced(m.Boot, s.adoptedAt) || s.lacksRegion([]shard.NodeID{s.host.Self.Node, node})
	})
	if s.host.Now.Sub(s.suspicion.since) < choiceWait {
		recruits = recruits[:min(len(recruits), firstOptions)]
	}
	sluggish := s.lostPrimary() == primarySluggish // Then only better links are a gain.
	return slices.ContainsFunc(recruits, func(node shard.NodeID) bool {
		p := s.host.Peers.Get(node)
		p.Watch(pingEvery)
		return p.Lively() && (p.Prompt() || !sluggish)
	})
}

// successors returns the secondaries, nearest to the primary first.
func (s *Set) successors() []shard.Member {
	config, layout := s.copy.Config(), s.host.Layout
	home := layout.RegionOf(config.Primary().Node)
	members := slices.Clone(config.Secondaries())
	slices.SortStableFunc(members, func(a, b shard.Member) int {
		d := layout.Distances
		return int(d.Between(home, layout.RegionOf(a.Node)) - d.Between(home, layout.RegionOf(b.Node)))
	})
	return members
}

// isSecondaryIn reports that this node is a secondary in the config of epoch,
// and knows of no later one.
func (s *Set) isSecondaryIn(epoch shard.Epoch) bool {
	config := s.copy.Config()
	return epoch == config.Epoch && !s.outdated() && slices.Contains(config.Secondaries(), s.host.Self)
}

func (s *Set) onSuspect(from *peer.Peer, m *wire.Suspect) {
	s.copy.Inform(from, wire.Control, m.Epoch)
	if s.copy.See(m.Epoch); s.isSecondaryIn(m.Epoch) {
		primary := s.host.Peers.Get(s.copy.Config().Primary().Node)
		lost := s.lostPrimary() != notLost || s.nearlyLostPrimary() || primary.Behind(s.patienceWithPrimary(primary))
		from.Send(wire.Control, s.copy.ID, &wire.Opinion{Epoch: m.Epoch, Lost: lost})
		s.onOpinion(from, m.Epoch, true)
	}
}

func (s *Set) onOpinion(from *peer.Peer, epoch shard.Epoch, lost bool) {
	switch {
	case !s.isSecondaryIn(epoch) || !s.copy.Config().Has(from.Member()):
	case lost:
		now := s.host.Now
		if !s.cohort.opinion.stands(now, from) {
			s.node.ReviewSoon()
		}
		news := !s.suspicion.opinion.stands(now, from)
		s.suspicion.opinion.agreedAt, s.cohort.opinion.agreedAt = now, now
		if news {
			s.Review()
		}
	default: // It has heard the primary again.
		s.suspicion.opinion.agreedAt, s.cohort.opinion.agreedAt = 0, 0
	}
}

// primarySlow is the cause of a takeover that such a primary asks for.
const primarySlow = "the primary's disk or network is slow"

// onHandover takes over on the primary's request. The primary goes on until it
// is fenced, so a handover that fails costs nothing.
func (s *Set) onHandover(from *peer.Peer, m *wire.Handover) {
	switch {
	case !s.maySucceed(from, m.Epoch):
	case m.Slow && s.readsHang():
	case m.Slow:
		s.node.bench(from.Member(), slowCooldown)
		s.succeed(primarySlow, false)
	default:
		s.succeed("the primary asked for it", true)
	}
}

// maySucceed reports that a request to take over is from this secondary's primary, and that it is fit to lead.
func (s *Set) maySucceed(from *peer.Peer, epoch shard.Epoch) bool {
	return s.isSecondaryIn(epoch) && from.Member() == s.copy.Config().Primary() && s.copy.MayLead() && !s.host.Leaving
}

// succeed proposes this node in place of a primary that has asked for it.
func (s *Set) succeed(cause string, keepPrimary bool) {
	members := []shard.Member{s.host.Self}
	if other, witness := s.witness(); witness != nil {
		members = append(members, other)
	}
	if keepPrimary {
		members = append(members, s.copy.Config().Primary())
	}
	s.cause = cause
	s.propose(members)
}
