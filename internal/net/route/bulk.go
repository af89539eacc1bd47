package route

import "github.com/cascade-kv/cascade/internal/shard"

// A bulk write may fill its link, and a slow link looks like a dead way. Sending it again, by any way, would
// only make both attempts late. So its call stays open until the node has answered or the connection has ended.

// holdsBulk reports that a bulk write must not be sent now, and has been given its next step.
func (r *Router) holdsBulk(c *call, now shard.Instant) bool {
	switch {
	case c.plan.StartWithin == 0:
		return false
	case len(c.attempts) > 0 && c.attempts[0].stage == sent:
		r.schedule(c, now.Add(2*slowWrite), now)
	case now.Sub(c.began) >= c.plan.StartWithin:
		c.deadline = now
		r.schedule(c, now, now)
	default:
		return false
	}
	return true
}

// lastStart returns the time after which no attempt of a write may start.
func (c *call) lastStart() shard.Instant {
	if c.plan.StartWithin == 0 {
		return c.deadline
	}
	return min(c.deadline, c.began.Add(c.plan.StartWithin))
}
