package syncset

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fault is what is wrong with a member, from the mildest to the worst. From
// silent on, nothing commits while the primary waits for it.
type fault uint8

const (
	sound fault = iota
	leaving
	crowded
	spaceless
	slow
	silent
	hung
	closed
	restarted
)

func (f fault) String() string {
	return [...]string{"is well", "is shutting down", "shares a host with another member", "has no room on its disk", "is slow", "is silent", "has a disk that hangs", "closed its connection", "restarted"}[f]
}

// roster is a primary's state for changing its sync set.
type roster struct {
	droppedIn      shard.Epoch    // The last whose config dropped a member (S10).
	droppedAt      shard.Position // Where the log ended then.
	hosts          int            // How many the members are on.
	confined       bool           // The members are all in one region, and should not be.
	needsFar       bool           // It commits nothing while they are (S12).
	needsThird     bool           // It confirms nothing on two disks (S12).
	inheritedLoad  bool           // Its predecessor was busy, and it has yet to show that it can keep up.
	inheritedStall bool           // Its predecessor made no progress, and offered it the shard.
	inheritedLoss  bool           // Its predecessor was slow, and it has yet to show that its own links are sound.
	inheritedWrite bool           // Its predecessor may or may not have confirmed one in its log.
	doubted        *other         // A member that is nearly lost, and for which it recruits already. Usually nil.
	search         search
	course         course
	dismissals     map[shard.NodeID]shard.Instant
	handoverSince  shard.Instant
	settledAt      shard.Instant // When it last needed no swap.
	lossySince     shard.Instant // Zero unless it alone loses packets.
	yieldedAt      shard.Instant
	busyAt         shard.Instant // When it or a member was last short of processor time.
}

// judge finds what is wrong with another node now.
func (p *primary) judge(o *other) {
	now := p.host.Now
	o.peer.WatchFullSize()
	o.peer.Watch(pingEvery)
	if p.host.Peers.Busy() || o.stage == listed && o.peer.Busy() {
		p.busyAt = now
	}
	patience := shardPatience
	switch {
	case o.heardAt != 0:
	case o.Member == p.term.predecessor:
		patience = primaryPatience // The takeover has waited for it once already.
	case o.stage == listed && p.inheritedStall:
		patience = joinPatience // The last primary may have.
	}
	switch {
	case o.fault == restarted || o.peer.Replaced(o.Boot, o.since):
		o.fault = restarted
	case o.peer.Down():
		o.fault = closed
	case o.peer.Failed(p.patienceWithSecondary(o), o.since) || p.stillSilent(o):
		o.fault = silent
	case p.quietOnShard(o.peer, o.heardAt, o.since, patience) || p.laneStuck(o) || p.stillStuck(o):
		o.fault = silent
	case p.diskHangs(o):
		o.fault = hung
	case p.node.slow(&o.progress) || o.stage == listed && p.aloneBehind(o.delay) || p.holdsUpItsSuccessor(o):
		o.fault = slow
	case p.aloneExhausted(o):
		o.fault = spaceless
	case p.crowded(o):
		o.fault = crowded
	case o.peer.Leaving():
		o.fault = leaving
	default:
		o.fault, o.faultAt = sound, 0
	}
	if o.fault != sound && o.faultAt == 0 {
		o.faultAt = now
	}
	if o.fault != sound || p.proposal == nil {
		o.charge = o.fault
	}
}

// laneStuck reports that a node which has worked now only answers pings. It gets no allowance for load,
// which would outlast the followers' proofs.
func (p *primary) laneStuck(o *other) bool {
	return o.heardAt != 0 && o.peer.OnlyAnswersPings() && p.host.Now.Sub(max(o.heardAt, p.host.AwokeAt)) > shardPatience+o.peer.Allowance()
}

// stillStuck reports that a predecessor which made no progress has only answered pings since the takeover.
func (p *primary) stillStuck(o *other) bool {
	since := max(o.since, p.host.AwokeAt)
	return p.inheritedStall && o.stage == listed && o.Member == p.term.predecessor && o.heardAt == 0 &&
		o.peer.OnlyAnswersPingsAfter(since) && p.host.Now.Sub(since) > primaryPatience+o.excuse(since)
}

// stillSilent reports that a member has not answered since it was found silent. The work of
// replacing it makes this node late, and that must not start the wait for it again.
func (p *primary) stillSilent(o *other) bool {
	return o.stage == listed && o.fault == silent && o.heardAt < o.faultAt && !o.peer.Answers(p.host.Now.Sub(o.faultAt))
}

// reviewMembers moves the sync set toward three sound members (S4, S5, S6).
func (p *primary) reviewMembers() {
	settled := p.proposal == nil && !p.confined && len(p.others) == shard.FullSet-1
	members := append(make([]shard.Member, 0, shard.FullSet), p.host.Self)
	for _, o := range p.others {
		if p.judge(o); o.peer.Lost(p.patienceWithSecondary(o) - primaryPatience/2) {
			p.prepareEviction(o)
		}
		if o.stage == listed && o.fault == sound {
			members = append(members, o.Member)
		} else {
			settled = false
		}
	}
	p.considerHandover()
	p.considerYield()
	if p.recruitsAhead(members) {
		return
	}
	if settled {
		p.search = search{}
		if !p.relieve() && !p.shedLoss() && !p.tryQuicker() && !p.rejoin() {
			p.steer()
		}
		return
	}
	if p.proposal == nil && p.acknowledging() == shard.FullSet {
		p.shedLoss() // The loss may be why a member seems slow.
	}
	if len(members) < shard.FullSet {
		p.course.troubledAt = p.host.Now
	}
	hearsStore, joiners := p.hearsStore(), p.reviewJoiners(members)
	if p.regionMayBeDeaf() || !hearsStore && slices.ContainsFunc(joiners, func(o *other) bool { return o.stage < proposed }) {
		return
	}
	for _, o := range joiners {
		o.stage = proposed
		members, _ = p.with(members, o.Member)
	}
	members = p.spare(members)
	unsettled := p.proposal != nil || slices.ContainsFunc(p.others, func(o *other) bool { return o.stage == proposed })
	if config := p.copy.Config(); unsettled || len(members) != len(config.Members) {
		p.propose(members) // Also when nothing changes: only a later config settles a swap (S6).
	}
}

// prepareEviction asks what replacing a member would have to wait for, once that is halfway to being lost.
func (p *primary) prepareEviction(o *other) {
	if p.hearsStore(); o.stage == listed && o.fault == sound {
		staying := slices.DeleteFunc(slices.Clone(p.copy.Config().Members), func(m shard.Member) bool { return m == o.Member })
		p.node.firstAnswering(p.ranked(staying).options, func(option *peer.Peer) bool { return !p.besideMember(option) })
	}
}

// regionMayBeDeaf reports that a far member is lost, and that the fault may be here. A swap
// would evict the one member that others can reach, and leave nobody to take over.
func (p *primary) regionMayBeDeaf() bool {
	return slices.ContainsFunc(p.others, func(o *other) bool {
		return o.stage == listed && !o.near && (o.fault == silent || o.fault == closed) && p.mayBeDeaf(o.Node, o.faultAt)
	})
}

// alone reports that every member is lost, or well on the way, and that no joiner is proposed.
// Dropping one would commit nothing, and the swap might beat their takeover.
func (p *primary) alone() bool {
	return !slices.ContainsFunc(p.others, func(o *other) bool {
		return o.stage >= proposed && o.fault < silent && !o.peer.Lost(primaryPatience/2) && !p.stoppedAcknowledging(o)
	})
}

// spare adds the faulty members that stay for now. One leaves when a joiner takes its place
// (S12). If none can be found, it leaves all the same, unless the set would not conform
// without it, or it is slow and yet quick enough to join again. A primary that is alone keeps them all,
// and one that may be on the smaller side of a split keeps those that could take over.
func (p *primary) spare(members []shard.Member) []shard.Member {
	others := slices.DeleteFunc(slices.Clone(p.others), func(o *other) bool { return o.stage != listed })
	slices.SortStableFunc(others, func(a, b *other) int { return cmp.Compare(a.fault, b.fault) })
	old := make([]shard.Member, len(others))
	for i, o := range others {
		old[i] = o.Member
	}
	members = p.conform(members, old)
	for _, o := range others {
		needed := forWrites
		if o.fault >= silent {
			needed = forReads
		}
		quickEnough := o.fault == slow && o.delay.smooth < joinPatience
		stays := p.search.conceded < needed || quickEnough || p.alone() || p.mayYetTakeOver(o)
		if o.fault != sound && stays && len(members) < shard.FullSet && !p.sharesHost(o.Node, members) {
			members = append(members, o.Member)
		}
	}
	return members
}

// reconfigure adopts a config in which this node is still the primary. That
// settles every swap sent before it (S6), so the primary now waits only for the
// new members and for a joiner.
func (p *primary) reconfigure() {
	c, config := p.copy, p.copy.Config()
	p.others = slices.DeleteFunc(p.others, func(o *other) bool {
		c.Inform(o.peer, wire.Live, 0)
		switch {
		case config.Has(o.Member):
			if o.stage != listed {
				c.Note(replica.Recruited, o.Node, "")
			}
			o.stage = listed
		case o.stage == listed:
			p.evicted(o)
			p.droppedIn, p.droppedAt = config.Epoch, c.Last().Position
			return true
		case o.stage == proposed:
			o.stage = counted
		}
		return false
	})
	for _, m := range config.Secondaries() {
		if p.find(m) == nil {
			p.address(m, listed)
		}
	}
	p.noteSpread()
	p.beginEpoch()
	p.course.charted, p.roundDue = false, true
	c.Touch()
	if p.start.Position != 0 && !p.outdated() {
		p.commit()
		p.prove()
	}
}

func (p *primary) evicted(o *other) {
	if o.charge == sound && o.outpacedFor >= slowAfter {
		o.charge = slow
	}
	if o.fault == hung && p.search.failed { // It has had its chance in this search.
		p.search.ruleOut(o)
	}
	reason := "it " + o.charge.String()
	switch o.charge {
	case sound:
		reason = "another took its place"
	case slow, hung:
		p.node.benchSlow(o.Member)
		p.node.lastSlow[p.host.Layout.RegionOf(o.Node)] = eviction{o.Node, p.host.Now}
	case spaceless:
		p.node.bench(o.Member, slowCooldown)
	case silent, closed:
		p.node.bench(o.Member, silentCooldown)
	case leaving, crowded, restarted:
	}
	o.delay.evicted = true
	p.copy.Note(replica.Evicted, o.Node, reason)
}

// considerHandover asks a secondary to take over from a primary that is leaving or slow,
// or has a hung disk. If the best one does not, the next is asked.
func (p *primary) considerHandover() {
	hangs := p.ownDiskHangs() && !p.replacesHungFirst()
	slow, starves := p.node.slow(&p.ownDisk), p.ownDisk.cause == starvedPrimary
	starved := slow && starves && slices.ContainsFunc(p.others, p.calm)
	slowDisk := hangs || slow && !starves || p.aloneBehind(p.ownDisk.delay)
	if !p.host.Leaving && !slowDisk && !starved {
		p.handoverSince = 0
		return
	}
	if p.handoverSince == 0 {
		p.handoverSince = p.host.Now
		if starved {
			p.copy.Note(replica.ShedLoad, "", "it has lacked a processor for "+overloadAfter.String())
		}
	}
	fit := slices.DeleteFunc(p.successors(), func(m shard.Member) bool {
		o := p.find(m)
		return o.fault != sound || hangs && o.owesFor(choiceWait) || starved && !p.calm(o)
	})
	if len(fit) > 0 {
		successor := fit[int(p.host.Now.Sub(p.handoverSince)/handoverWait)%len(fit)]
		p.find(successor).peer.Send(wire.Control, p.copy.ID, &wire.Handover{Epoch: p.copy.Config().Epoch, Slow: slowDisk})
	}
}
