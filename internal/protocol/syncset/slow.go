package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// One rule decides that a member is slow, be it a secondary or the primary. It gathers blame while it alone holds the
// writes up, at a rate that goes by the cause, and loses its seat once it has slowAfter of it. It is cleared when it is quick.
// journal/one-rule-for-slow-members.md has the reasons.

// cause is what explains a member's delay.
type cause uint8

const (
	// ownFault is its disk or its link, which a replacement would not share.
	ownFault cause = iota
	// starvedSecondary and starvedPrimary get too little of a processor. That may be a burst, which has to be outlasted.
	// The planner acts sooner if it sees other programs fill the machine.
	starvedSecondary
	starvedPrimary
	// workload is the work of the seat itself, which would follow the seat to any other node.
	workload
)

// share returns how much of a time counts against a member.
func (c cause) share(elapsed time.Duration) time.Duration {
	switch c {
	case ownFault:
		return elapsed
	case starvedSecondary:
		return elapsed / (starvedAfter / slowAfter)
	case starvedPrimary:
		return elapsed / (overloadAfter / slowAfter)
	default: // It makes up for the moments in which work looks like a slow disk.
		return -elapsed
	}
}

// advance moves a disk's progress, and notes how long that took.
func (p *primary) advance(disk *progress, to shard.Position, roundTrip time.Duration) {
	p.observe(disk, roundTrip)
	if to > disk.synced {
		if disk.synced, disk.owedSince = to, 0; to >= p.start.Position {
			disk.delay.hang = hang{}
		}
	}
}

// observe notes how long the oldest batch that a disk lacks has waited for it.
func (p *primary) observe(disk *progress, roundTrip time.Duration) {
	if disk.synced < p.start.Position {
		return // It is still catching up with this term.
	}
	for _, b := range p.batches {
		if b.end > disk.synced {
			disk.delay.observe(p.host.Now.Sub(max(b.at, p.host.AwokeAt)) - roundTrip)
			return
		}
	}
}

// measureDelays finds the members that are far slower than the others.
// Overload slows them alike, so it evicts nobody. A far member has some leeway, since a queue
// on the primary's own uplink delays it alone, and would delay its replacement too.
func (p *primary) measureDelays() {
	for _, o := range p.others {
		o.fairTrip = p.node.fairTrip(o.peer)
		o.delay.member = o.delay.member || o.stage == listed
	}
	if p.excuseOutages() {
		return // Nobody can be compared with a member that is away.
	}
	disks := append(make([]*progress, 0, shard.FullSet), &p.ownDisk)
	p.observe(&p.ownDisk, 0)
	for _, o := range p.others {
		if o.stage == listed {
			p.observe(&o.progress, o.fairTrip)
			o.delay.leeway = o.fairTrip / 2
			if !p.prompt(o) {
				o.delay.tardyAt = p.host.Now
			}
			o.cause, o.busy = p.causeOf(o), o.peer.Busy()
			disks = append(disks, &o.progress)
		}
	}
	p.noteOwnCause(disks)
	p.measurePair(disks)
	for _, disk := range disks {
		p.weigh(disk, disks)
	}
}

// causeOf returns what explains a secondary's delay.
func (p *primary) causeOf(o *other) cause {
	answersLate := o.peer.Lateness() > o.delay.smooth/slowFactor
	switch {
	case o.delay.dueToDisk(p.host.Now):
		return ownFault
	case o.peer.SharesLoad(o.since), o.peer.Overworked() && (answersLate || o.peer.Busy()):
		return workload
	case answersLate && p.host.Peers.Load() > 0, p.onlySecondariesBusy():
		return starvedSecondary
	}
	return ownFault
}

// noteOwnCause finds out whether this node lacks a processor. One that followed a busy primary
// must have kept up first. Otherwise the load is the cause.
func (p *primary) noteOwnCause(members []*progress) {
	busyAt := max(p.node.load.busyAt[p.host.Self.Node], p.term.since)
	p.inheritedLoad = p.inheritedLoad && p.host.Now.Sub(busyAt) < overloadAfter
	starves := p.host.Peers.Busy() && !p.host.Overworked && !p.inheritedLoad
	own := &p.ownDisk
	if !starves && own.cause == starvedPrimary {
		own.blame = 0 // It says nothing of the disk.
	}
	own.cause = ownFault
	if starves && own.delay.smooth <= p.bar(own, members) {
		own.cause = starvedPrimary
	}
}

func (p *primary) onlySecondariesBusy() bool {
	busy := func(o *other) bool { return o.stage == listed && o.peer.Busy() }
	return !p.host.Peers.Busy() && count(p.others, busy) == shard.FullSet-1
}

// weigh brings a member's blame up to date.
func (p *primary) weigh(disk *progress, members []*progress) {
	d, elapsed := disk.delay, p.node.sinceTick
	bar := p.bar(disk, members)
	switch {
	case disk.cause == starvedPrimary: // Its own steps are late, so every delay that it measures is long.
		disk.blame += disk.cause.share(elapsed)
	case d.smooth > bar:
		if d.waiting() > bar {
			disk.blame, d.soundAt = max(0, disk.blame+disk.cause.share(elapsed)), 0
		}
	case d.smooth > quickBelow+d.leeway, disk.cause == starvedSecondary, disk.busy: // It has not shown that it is well.
		disk.blame = max(0, disk.blame-elapsed/forgiveFactor)
		p.node.keepsUp(d)
	default:
		disk.blame = 0
		p.node.keepsUp(d)
	}
}

// bar returns the delay above which a member alone holds the writes up. Two starved secondaries
// do not excuse each other while the primary keeps up with the same writes.
func (p *primary) bar(disk *progress, members []*progress) time.Duration {
	if disk != &p.ownDisk && p.onlySecondariesBusy() {
		members = members[:1]
	}
	var slowest time.Duration
	for _, m := range members {
		if m != disk {
			slowest = max(slowest, m.delay.smooth)
		}
	}
	return slowFloor + disk.delay.leeway + slowFactor*slowest
}

// prompt reports that a member answers rounds on time.
func (p *primary) prompt(o *other) bool {
	return p.host.Now.Sub(max(o.round, p.roundEnd)) < p.node.roundEvery+Tick+o.fairTrip
}

// dueToDisk reports that a member has answered rounds on time all through a long delay, so it did not lack a processor.
func (d *delay) dueToDisk(now shard.Instant) bool {
	return d.smooth > slowPairFloor+d.leeway && now.Sub(d.tardyAt) > d.smooth
}

// excuseOutages forgets the delays of members that are lost or just back, since an outage
// is judged as silence. It reports whether there are any.
func (p *primary) excuseOutages() (found bool) {
	for _, o := range p.others {
		if o.stage == listed && (o.fault >= silent || o.peer.Healing()) {
			*o.delay = delay{proven: o.delay.proven, hang: o.delay.hang}
			o.blame, o.outpacedFor, found = 0, 0, true
		}
	}
	return found
}

func (n *Node) keepsUp(d *delay) {
	switch {
	case d.proven || !d.current:
	case d.soundAt == 0:
		d.soundAt = n.host.Now
	case n.host.Now.Sub(d.soundAt) >= provenAfter:
		d.proven, n.slowBar = true, 0
	}
}

// slow reports that a disk has held commits up for too long. If replacing the last
// such member did not help, the cause is likely one that they share, such as a link.
// The member that other shards have just evicted is not its own replacement.
func (n *Node) slow(d *progress) bool {
	return d.blame >= slowAfter && (d.delay.proven || d.delay.evicted || d.blame >= n.slowBar)
}

// benchSlow follows the eviction of a slow member.
func (n *Node) benchSlow(m shard.Member) {
	if !n.benched(m) {
		n.slowBar = min(2*max(n.slowBar, slowAfter), maxSlowAfter)
	}
	n.bench(m, slowCooldown)
}

// noteEvictions follows a change of the config. A secondary is not told why another has lost its seat.
// If it takes over soon afterwards, it tries the followers before that one.
func (s *Set) noteEvictions() {
	config := s.copy.Config()
	for _, m := range s.seated {
		if !config.Has(m) && config.Primary() == s.term.primary && s.isSecondaryIn(config.Epoch) {
			s.node.failedTrials.start(m, slowCooldown, s.host.Now)
		}
	}
	s.seated = config.Secondaries()
}

// noteBacklog takes a node's word on whether its state is so far behind that writes must be slowed.
func (d *delay) noteBacklog(behind bool, now shard.Instant) {
	switch {
	case !behind:
		d.behindSince = 0
	case d.behindSince == 0 || now.Sub(d.behindAt) > shardPatience:
		d.behindSince, d.behindAt = now, now
	default:
		d.behindAt = now
	}
}

// aloneBehind reports that one node's state holds the writes back, although its log may be quick.
// Too many writes put every member behind sooner or later, and then none is to blame.
func (p *primary) aloneBehind(d *delay) bool {
	shares := func(x *delay) bool { return x != d && x.behindAt != 0 && p.host.Now.Sub(x.behindAt) < behindMemory }
	return d.behindSince != 0 && d.behindAt.Sub(d.behindSince) >= behindAfter && !shares(p.ownDisk.delay) &&
		!slices.ContainsFunc(p.others, func(o *other) bool { return o.stage == listed && shares(o.delay) })
}

// tooSlow reports that a joiner would hold back the writes of members that can do without it.
func (p *primary) tooSlow(o *other) bool {
	return o.stage < proposed && o.heardAt != 0 && o.delay.behindSince != 0 && p.acknowledging() == shard.FullSet && !p.confined
}
