package route

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file decides which of a forwarder's writes leave for a primary: prompt ones as far as
// the window has room, and late ones as the arrears allow.

// keepsWrites reports that some wait for room, and not for the next frame.
func (n *connection) keepsWrites() bool { return len(n.prompt)+len(n.arrears.waiting) > 0 }

// queued returns about how many attempts a new one waits behind.
func (p *peer) queued() int { return p.inFlight - len(p.conn.arrears.waiting) }

// room returns how many more writes the window takes.
func (p *peer) room(now shard.Instant) int { return p.window.size(now) - p.inWindow }

// unreleased returns a write that waits to be let out to p, or nil if id names none.
func (r *Router) unreleased(id wire.CallID, p *peer) *call {
	if c := r.calls.get(id); c != nil && c.verb == wire.Change && c.gate != nil && !c.released && c.open(p) != nil {
		return c
	}
	return nil
}

func (c *call) release(p *peer, now shard.Instant) {
	if c.released, c.leftAt = true, now; !c.late {
		p.inWindow++
	}
}

// meter takes the writes that must wait out of a link's queue, and puts those in that have room.
// A write is as good as late if the primary has stopped confirming any.
func (r *Router) meter(p *peer, now shard.Instant) {
	n, stalled := p.conn, p.stalled(now)
	silent := n.owedFrom != 0 && now.Sub(n.owedFrom) > troubledAfter // More would only lie in its sockets.
	n.queue = slices.DeleteFunc(n.queue, func(id wire.CallID) bool {
		c := r.unreleased(id, p)
		if c == nil || !n.clock.translates(c) { // That one only goes back to its client, and needs no room.
			return false
		}
		switch g, late := &r.gates[c.shard], stalled || c.isLate(now); {
		case late && !silent && now.Sub(g.passedAt) > troubledAfter: // Each shard finds out for itself how it fares.
			g.passedAt = now
			r.markLate(c)
			c.release(p, now)
		case late:
			r.putInArrears(c, n)
		case len(n.prompt) == 0 && p.room(now) > 0 || g.writes.queued() < p.window.heavy:
			c.release(p, now)
		default:
			n.prompt = append(n.prompt, id)
		}
		return !c.released
	})
	r.meterPrompt(p, stalled, now)
	n.queue = n.arrears.release(n.queue, silent, func(id wire.CallID) bool {
		c := r.unreleased(id, p)
		if c != nil {
			c.release(p, now)
		}
		return c != nil
	}, now)
}

func (r *Router) meterPrompt(p *peer, stalled bool, now shard.Instant) {
	n, w := p.conn, &p.window
	for ; len(n.prompt) > 0; n.prompt = n.prompt[1:] {
		switch c := r.unreleased(n.prompt[0], p); {
		case c == nil:
		case !c.repeat && w.displaces(now.Sub(c.sentAt), now):
			r.fail(c, &Error{Refusal: *r.refusalOfFlood(c.shard, p)})
		case stalled || c.isLate(now) && !w.tooMany(w.offered):
			r.putInArrears(c, n)
		case p.room(now) > 0:
			c.release(p, now)
			n.queue = append(n.queue, c.id)
		default:
			return
		}
	}
	n.prompt = nil
}

func (r *Router) markLate(c *call) {
	r.count(c, -1)
	c.late, c.setBack = true, true
	r.count(c, +1)
}

func (r *Router) putInArrears(c *call, n *connection) {
	r.markLate(c)
	n.arrears.add(lateWrite{c.id, c.deadline})
}

// noteConfirmed takes a forwarder's write that p has just confirmed, which makes room for others.
func (r *Router) noteConfirmed(c *call, p *peer, trip time.Duration, now shard.Instant) {
	n, d := p.conn, delay{inAll: now.Sub(c.began) - trip, atPrimary: now.Sub(max(c.leftAt, c.began)) - trip}
	if c.late {
		d.inAll = d.atPrimary
		n.arrears.confirmed(d.atPrimary)
	}
	if n.due == 0 && (len(n.prompt) > 0 || n.arrears.hasRoom()) {
		n.signal()
	}
	if len(n.arrears.waiting) > 0 && p.window.samples < usualSamples {
		d.inAll = 0 // Those keep a queue standing, and a node that has just started knows no usual load.
	}
	if p.window.answered(d, trip, p.queued(), now) {
		p.window.heavy = r.heavyFrom(p)
	}
}

// heavyFrom returns a quarter of the open writes of the average write's shard. So a hot one spares its neighbours.
func (r *Router) heavyFrom(p *peer) int32 {
	if p.queued() < evenShare {
		return 0
	}
	var writes, squares int64
	for id := range r.gates {
		if open := int64(r.gates[id].writes.queued()); open > 0 && r.primary(shard.ID(id)) == p {
			writes, squares = writes+open, squares+open*open
		}
	}
	return int32(squares / max(writes, 1) / 4)
}
