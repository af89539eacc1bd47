package route

import (
	"math/bits"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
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
			o.putOff(now, r.phase)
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

// putOff sets the next try. Tries are a quarter to half of the outage apart, and fall on
// multiples of a power of two from the client's own phase, so its shards share frames.
func (o *outage) putOff(now, phase shard.Instant) {
	gap := shard.Instant(1) << bits.Len64(uint64(min(max(o.lasted(now)/4, firstWritePause), 2*maxPause)))
	o.nextTry = now + gap - (now+phase)%gap
}
