package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A Redis client may leave at any time, send its write elsewhere, and go on. An attempt that the network
// holds cannot be called back then. So such a write's attempts are brief: a node refuses one that comes
// late, and it is repeated only if it is still wanted. A node that answers, but slowly, gets the full time.

const (
	briefAttempt = time.Second
	// byteTime adds what a request takes on a link of a megabit a second.
	byteTime = 8 * time.Microsecond
	// slowFor is how long a slow answer speaks for its node.
	slowFor = 2 * briefAttempt
)

// attemptDeadline returns the time by which an attempt that is sent to p now must start.
func (r *Router) attemptDeadline(c *call, p *peer, now shard.Instant) shard.Instant {
	if c.plan.Wanted == nil || p.conn != nil && now.Sub(p.conn.clock.slowAt) < slowFor {
		return c.deadline
	}
	return min(c.deadline, now.Add(briefAttempt+r.trip(c, p)+time.Duration(len(c.body))*byteTime))
}

func (c *call) noteSlowAnswer(p *peer, now shard.Instant) {
	if c.plan.Wanted != nil && c.sentAt != 0 && p.conn != nil && now.Sub(c.sentAt) > briefAttempt/2 {
		p.conn.clock.slowAt = now
	}
}

// unwanted spares a quick repeat the question, since its caller may only be changing nodes.
func (c *call) unwanted(now shard.Instant) bool {
	return c.plan.Wanted != nil && now.Sub(c.began) > slowWrite && !c.plan.Wanted()
}
