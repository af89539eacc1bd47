package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// readWait is how long a copy keeps a read waiting before it refuses.
	readWait  = time.Second
	sampleAge = 2 * shard.MaxAge
)

// read is one attempt to read a whole shard on one node.
type read struct {
	freshness.Bound
	shard         shard.ID
	key           []byte // If set, the only one that it looks at.
	timeless      bool   // Its client does not say when it sent it, as a Redis client does not.
	alone         bool   // Its node shares a machine with all others, which a real pause would stop too.
	lookoutLost   time.Duration
	sent, arrived moment
	answer        func(*image, freshness.Verdict) // The image is nil for a refusal.
}

// read sends a read to a node. No answer comes if the process ends first.
func (n *node) read(r *read) {
	if p := n.process; p != nil {
		if r.sent, r.Sent = p.cluster.now, wire.Untold; !r.timeless {
			r.Sent = p.stamp()
		}
		p.input(func() {
			r.Arrival, r.arrived = p.now(), p.cluster.now
			p.waiting = append(p.waiting, r)
			if r.timeless && r.MaxAge > 0 {
				p.core.WantSighting(r.Arrival)
			}
			if at := p.published[r.shard]; r.Judge(at.applied, at.proven, r.Arrival) == freshness.Stale {
				p.core.Want(r.shard, r.Arrival)
			}
		})
	}
}

// stamp is what a client says of the present, by a reading that it took sampleAge ago,
// or when it last connected.
func (p *process) stamp() wire.Sent {
	now := p.cluster.now
	asked := max(now.add(-sampleAge), p.clock.dialledAt)
	elapsed, reading := now.sub(asked), p.clock.read(asked)
	if p.clock.when(reading) < asked.add(-clockGrain/2) {
		reading = reading.Add(clockGrain) // The clock stood still, so the answer came after that.
	}
	return wire.Sent{Reading: reading, Latest: reading.Add(elapsed + freshness.Drift(elapsed))}
}

// serveReads answers the reads that the read rule now allows (R1).
func (p *process) serveReads() {
	c := p.cluster
	p.waiting = slices.DeleteFunc(p.waiting, func(r *read) bool {
		at := p.published[r.shard]
		if sighting := p.core.Sighting(); r.Sent == wire.Untold {
			r.Sent = sighting.Apply(r.Sent, r.Arrival)
			if r.alone = r.Sent == (wire.Sent{}); r.Sent != wire.Untold && !r.alone {
				r.lookoutLost = c.byID[sighting.By].stoodStill()
			}
		}
		verdict := r.Judge(at.applied, at.proven, p.now())
		var im *image
		switch {
		case verdict == freshness.Fresh:
			im = p.node.disk.states[r.shard]
			c.truths[r.shard].checkRead(p.node, r, im)
		case p.spares(r):
			im = p.node.disk.states[r.shard]
		case c.now.sub(r.arrived) < readWait:
			return false
		}
		c.after(localDelay, func() { r.answer(im, verdict) })
		return true
	})
}

// checkRead checks an answer against true time (P2, P3, P4).
func (t *truth) checkRead(n *node, r *read, im *image) {
	c, position := t.cluster, im.point.Position
	// An age is measured on the copy's clock, which may run slow.
	stretch := func(d time.Duration) time.Duration { return d + d/freshness.DriftDivisor + clockGrain/2 }
	// It may also stop, and a read that has arrived is then answered that much later.
	p := n.process
	lost := p.clock.lost(p.clock.when(p.published[t.id].proven.Anchor), c.now)
	since := max(r.arrived.add(-stretch(r.MaxAge)), c.now.add(-stretch(shard.MaxAge))).add(-lost)
	switch {
	case r.MaxAge == 0:
		since = r.arrived.add(-stretch(0))
	case !r.timeless:
		since = max(since, r.sent.add(-stretch(stretch(r.MaxAge))))
	case !r.alone: // Only time for which the lookout stood still too can go unseen.
		since = max(since, r.sent.add(-stretch(stretch(r.MaxAge))-r.lookoutLost))
	}
	owed := t.committedBefore(since)
	switch {
	case !t.isCommitted(im.point):
		c.failf("P2: %s served %s of shard %d, which is not committed", n.ID, describePoint(im.point), t.id)
	case position < r.After:
		c.failf("P3: %s served position %d of shard %d to a session that has seen %d", n.ID, position, t.id, r.After)
	case position < owed:
		c.failf("P4: %s served position %d of shard %d to a read of age %v, which was owed %d", n.ID, position, t.id, r.MaxAge, owed)
	}
}
