package syncset

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// advance moves a disk's progress, and notes how long that took.
func (p *primary) advance(disk *progress, to shard.Position, roundTrip time.Duration) {
for _, b := range p.batches { if b.end > disk.synced && b.end <= to { k := "ack"; if disk == &p.ownDisk { k = "own" }; shard.T(k, p.host.Now.Sub(b.at)) } }
	p.observe(disk, roundTrip)
	if to > disk.synced {
		disk.synced, disk.owedSince = to, 0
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
		o.delay.member = o.delay.member || o.standing == listed
	}
	if p.excuseOutages() {
		return // Nobody can be compared with a member that is away.
	}
	disks := append(make([]*progress, 0, shard.FullSet), &p.ownDisk)
	p.observe(&p.ownDisk, 0)
	for _, o := range p.others {
		if o.standing == listed {
			p.observe(&o.progress, o.fairTrip)
			o.delay.shared = o.peer.SharesLoad(o.since)
			o.delay.leeway = o.fairTrip / 2
			o.delay.starved = p.host.Peers.Load() > 0 && o.peer.Lateness() > o.delay.smooth/4
			disks = append(disks, &o.progress)
		}
	}
	p.measurePair(disks)
	for _, disk := range disks {
		switch keepsUp := disk.keepsUpWith(disks); {
		case keepsUp && disk.delay.starved: // Its delays come and go, so one good moment clears little.
			disk.slowFor = max(0, disk.slowFor-Tick/starvedFactor/starvedFactor)
			p.node.keepsUp(disk.delay)
		case keepsUp:
			disk.slowFor = 0
			p.node.keepsUp(disk.delay)
		case disk.delay.blame() > 0:
			disk.slowFor, disk.delay.soundAt = disk.slowFor+disk.delay.blame(), 0
		}
	}
}

// blame returns how much of the last tick counts against a member that was slow in it.
func (d *delay) blame() time.Duration {
	switch {
	case d.shared || !d.current: // A recruit would meet the same load.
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
		if m != disk {
			slowest = max(slowest, m.delay.smooth)
		}
	}
	return disk.delay.smooth <= slowFloor+disk.delay.leeway+slowFactor*slowest
}

// excuseOutages forgets the delays of members that are lost or just back, since an outage
// is judged as silence. It reports whether there are any.
func (p *primary) excuseOutages() (found bool) {
	for _, o := range p.others {
		if o.standing == listed && (o.fault >= silent || o.peer.Healing()) {
			*o.delay, o.slowFor, o.outpacedFor, found = delay{proven: o.delay.proven}, 0, 0, true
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
	return d.slowFor >= slowAfter && (d.delay.proven || d.delay.evicted || d.slowFor >= n.slowBar)
}

// benchSlow follows the eviction of a slow member.
func (n *Node) benchSlow(m shard.Member) {
	if !n.benched(m) {
		n.slowBar = min(2*max(n.slowBar, slowAfter), maxSlowAfter)
	}
	n.bench(m, slowCooldown)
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
		!slices.ContainsFunc(p.others, func(o *other) bool { return o.standing == listed && shares(o.delay) })
}

// tooSlow reports that a joiner would hold back the writes of members that can do without it.
func (p *primary) tooSlow(o *other) bool {
	return o.standing < proposed && o.heardAt != 0 && o.delay.behindSince != 0 && p.acknowledging() == shard.FullSet && !p.confined
}
