package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A forwarder lets thin clients share frames and connections. A client that is as busy as a forwarder gains only two hops from
// one, so it writes straight to a primary in its own region. Only confirmed writes earn that, so a primary has few such clients
// however many there are, and a crowd earns nothing in a stall. Any trouble ends it, so only forwarders' clients ever search.
// See journal/write-path.md.

const lateOneIn = 4

// directWay is what a client knows of its writes to one primary.
type directWay struct {
	open         bool
	dialled      bool // The connection must be closed once it is no longer earned.
	prompt, late int  // In this period.
	reviewing    bool
	shard        shard.ID // Of the last write.
	restUntil    shard.Instant
}

// earnDirect takes a client's write that was confirmed this much later than its trips explain.
func (r *Router) earnDirect(c *call, excess time.Duration) {
	p := r.primary(c.shard)
	if !c.forwarded && !c.direct || c.own || p == nil || p.distance > 0 || r.gateways != nil {
		return
	}
	if excess < promptWrite {
		p.direct.prompt++
	} else {
		p.direct.late++
	}
	if p.direct.shard = c.shard; !p.direct.reviewing {
		r.reviewDirectLater(p)
	}
}

func (r *Router) reviewDirectLater(p *peer) {
	p.direct.reviewing = true
	time.AfterFunc(directPeriod, func() {
		r.mu.Lock()
		defer r.unlock()
		if p.direct.reviewing = false; r.ctx.Err() == nil && r.peers[p.ID] == p && r.reviewDirect(p, r.now()) {
			r.reviewDirectLater(p)
		}
	})
}

// reviewDirect ends a period, and reports whether the next needs a review even if it has no write.
func (r *Router) reviewDirect(p *peer, now shard.Instant) bool {
	d, id := &p.direct, p.direct.shard
	earned := d.prompt >= directWrites && d.late*lateOneIn < d.prompt+d.late && now >= d.restUntil
	d.open, d.prompt, d.late = d.open && earned, 0, 0
	switch {
	case earned && !d.open && r.primary(id) == p && p.inFlight == 0 && !r.crowded(now) && r.mayDial(p, now):
		d.dialled = true
		r.probe(id, p, now, func(result *Result) { // No caller waits for the handshake.
			if d.open = result.Err == nil && r.now().Sub(now) < directPeriod; result.Err != nil {
				d.restUntil = r.now().Add(directRest)
			}
		})
	case !earned && d.dialled && p.inFlight == 0 && len(r.searches) == 0:
		if d.dialled = false; r.wayOf(id) != p {
			r.hangUp(p)
		}
	}
	return earned || d.dialled
}

// leaveDirect follows a write that is slow, or has failed. If it went straight to p, the next ones go through a forwarder.
func (p *peer) leaveDirect(c *call, now shard.Instant) {
	if c.direct {
		p.direct.open, p.direct.restUntil = false, now.Add(directRest)
	}
}

// stuckDirectly reports that a slow write went straight to a primary which has stopped confirming. A forwarder will hear of the next one.
func (r *Router) stuckDirectly(c *call, now shard.Instant) bool {
	p := c.attempts[0].peer
	p.leaveDirect(c, now)
	return c.direct && p != r.wayOf(c.shard) && now.Sub(r.gates[c.shard].deliveredAt) >= slowWrite/2
}
