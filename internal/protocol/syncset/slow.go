package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// slowness is the case against one member.
type slowness struct {
	slowFor    time.Duration
	excusedFor time.Duration // How long it has meanwhile kept up only because another member was slow too.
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
			mayBeLoad := !o.delay.dueToDisk(p.host.Now)
			o.delay.shared = mayBeLoad && o.peer.SharesLoad(o.since)
			o.delay.starved = mayBeLoad && p.host.Peers.Load() > 0 && o.peer.Lateness() > o.delay.smooth/4
			disks = append(disks, &o.progress)
		}
	}
	p.measurePair(disks)
	p.noteStarvedPair()
	for _, disk := range disks {
		p.countSpells(disk, disks)
		switch keepsUp := disk.keepsUpWith(disks); {
		case keepsUp && disk.delay.starved: // Its delays come and go, so one good moment clears little.
			disk.slowFor = max(0, disk.slowFor-Tick/starvedFactor/starvedFactor)
			p.node.keepsUp(disk.delay)
		case keepsUp && disk.onlyExcused():
			disk.excusedFor += Tick
		case keepsUp:
			disk.slowness = slowness{}
			p.node.keepsUp(disk.delay)
		case disk.delay.blame() > 0:
			disk.slowFor, disk.delay.soundAt = disk.slowFor+disk.delay.blame(), 0
		}
	}
}

// noteStarvedPair finds out whether both secondaries are short of processor time, while the primary keeps up with
// the same writes. They then do not excuse each other. That takes as long as among busy nodes.
func (p *primary) noteStarvedPair() {
	busy := func(o *other) bool { return o.stage == listed && o.peer.Busy() }
	paired := !p.host.Peers.Busy() && count(p.others, busy) == shard.FullSet-1
	for _, o := range p.others {
		if o.delay.paired = paired; paired {
			o.delay.starved = true
		}
	}
}

// prompt reports that a member answers rounds on time.
func (p *primary) prompt(o *other) bool {
	return p.host.Now.Sub(max(o.round, p.roundEnd)) < p.node.roundEvery+Tick+o.fairTrip
}

// dueToDisk reports that a member has answered rounds on time all through a long delay, so it did not lack a processor.
func (d *delay) dueToDisk(now shard.Instant) bool {
	return d.smooth > slowPairFloor+d.leeway && now.Sub(d.tardyAt) > d.smooth
}

// onlyExcused reports that a member which was slow has not become quick. Another's hiccup
// then only halts the count. If the others are slow most of the time, it is overload, and the count ends.
func (disk *progress) onlyExcused() bool {
	return disk.slowFor > 0 && disk.delay.smooth > quickBelow+disk.delay.leeway && disk.excusedFor < maxExcused
}

// blame returns how much of the last tick counts against a member that was slow in it.
func (d *delay) blame() time.Duration {
	switch {
	case d.shared: // A recruit would meet the same load.
		return 0
	case !d.current && d.standsFor == 0:
		return 0
	case d.starved:
		return Tick / starvedFactor
	}
	return Tick
}

// keepsUpWith compares a member with the slowest of the others.
func (disk *progress) keepsUpWith(members []*progress) bool {
	var slowest time.Duration
	for _, m := range members {
		if pair := m.delay.paired && disk.delay.paired; m != disk && !pair {
			slowest = max(slowest, m.delay.smooth)
		}
	}
	return disk.delay.smooth <= slowFloor+disk.delay.leeway+slowFactor*slowest
}

// excuseOutages forgets the delays of members that are lost or just back, since an outage
// is judged as silence. It reports whether there are any.
func (p *primary) excuseOutages() (found bool) {
	for _, o := range p.others {
		if o.stage == listed && (o.fault >= silent || o.peer.Healing()) {
			*o.delay, o.slowness, o.spells, o.outpacedFor, found = delay{proven: o.delay.proven, hang: o.delay.hang}, slowness{}, spells{}, 0, true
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
	return d.slowFor >= slowAfter && (d.delay.proven || d.delay.evicted || d.slowFor >= n.slowBar) || d.spells.count >= slowSpells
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
