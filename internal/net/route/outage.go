package route

import (
	"math/bits"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// outage is a time in which a shard has served none of this client's reads, or writes.
// One call at a time then tries again for all of them, so the retries that a node gets
// do not grow with the calls that wait.
type outage struct {
	since   shard.Instant // Zero if there is none.
	nextTry shard.Instant
}

// lasted starts an outage if there is none, and returns its length.
func (o *outage) lasted(now shard.Instant) time.Duration {
	if o.since == 0 {
		o.since = now
	}
	return now.Sub(o.since)
}

// rest makes a call wait after a failure that any other call to its shard would have met.
func (r *Router) rest(c *call, first time.Duration, now shard.Instant) {
	if c.setBack = true; c.gate != nil {
		if o := &c.gate.outage; o.lasted(now) > maxPause {
			o.nextTry = nextBeat(max(o.lasted(now), 4*first), now, r.phase)
			r.schedule(c, o.nextTry, now)
			return
		}
	}
	r.pause(c, first, now)
}

// mayRetry reports that it is the turn of a call that has rested, or else makes it wait on.
func (r *Router) mayRetry(c *call, now shard.Instant) bool {
	if c.gate == nil || c.gate.outage.since == 0 || c.paid {
		c.paid = false
		return true
	}
	o := &c.gate.outage
	if now < o.nextTry {
		r.schedule(c, o.nextTry, now)
		return false
	}
	o.putOff(now, r.phase)
	return true
}

// putOff sets the next try.
func (o *outage) putOff(now, phase shard.Instant) { o.nextTry = nextBeat(o.lasted(now), now, phase) }

// nextBeat returns a moment up to half of an outage away. Such moments are multiples of a
// power of two from the client's own phase, so all that a client sends then shares frames.
func nextBeat(lasted time.Duration, now, phase shard.Instant) shard.Instant {
	gap := shard.Instant(1) << bits.Len64(uint64(min(max(lasted/4, firstWritePause), 2*maxPause)))
	return now + gap - (now+phase)%gap
}

// leavesAt returns when an attempt on p should be sent. Once p has served no call of its
// kind for a while, even new ones wait for a beat, or for its next answer. So a node in
// trouble gets far fewer frames than a healthy one.
func (r *Router) leavesAt(c *call, p *peer, now shard.Instant) shard.Instant {
	since := p.refusesSince
	if c.verb == wire.Change {
		since = p.owesSince
	}
	if c.forwarded && now < p.slowUntil {
		return nextBeat(troubledAfter, now-shard.Instant(time.Millisecond), r.phase)
	}
	if c.gate == nil || since == 0 || r.opts.Forwarder || now.Sub(since) < troubledAfter || now.Sub(p.engagedAt()) > troubledAfter {
		return now
	}
	return nextBeat(now.Sub(since), now-shard.Instant(time.Millisecond), r.phase) // One that waited for this beat keeps it.
}

// served ends the wait of what is queued for p.
func (p *peer) served(c *call, now shard.Instant) {
	since := &p.refusesSince
	if c.verb == wire.Change {
		since = &p.owesSince
	}
	if n := p.conn; *since != 0 && now.Sub(*since) >= troubledAfter && n != nil && n.due != 0 {
		n.due = now
		n.signal()
	}
	*since = 0
}
