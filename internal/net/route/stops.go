package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A reading of a node's clock from after a stop of ours puts every moment before it too late, by the length of
// the stop. A postmark from before it would then let its write pass those that were sent meanwhile (W5).

// stopSlack is how far the times of day of two nodes may differ, without that being taken for a stop.
const stopSlack = 250 * time.Millisecond

// stops follows the stops of the router's own clock, across all its connections.
type stops struct {
	lastBy shard.Instant // The last one was over by then. Zero if none is known.
	most   lead          // The cluster's time of day is no further on than this, unless there has been another.
}

// observe takes the time of day that came with a sample. Unlike a node's clock, it can be compared between connections.
func (s *stops) observe(taken sample, wall shard.WallTime) {
	if wall == 0 {
		return
	}
	stopped := wall-s.most.at(taken.answered) > shard.WallTime(stopSlack.Milliseconds())
	if stopped {
		s.lastBy = taken.answered
	}
	if stopped || wall < s.most.at(taken.asked) {
		s.most = lead{wall, taken.asked}
	}
}

// follow reports that a stop may have come after the look at a client that a postmark rests on.
func (s *stops) follow(mark shard.Postmark) bool {
	return s.lastBy != 0 && min(mark.Sent, mark.Yields.Add(-firstGrace)) < s.lastBy
}

// renewPostmark replaces a postmark from before a stop, and reports false if its client has not been seen waiting since.
// One that came from another router is covered by nodeClock.translates.
func (s *stops) renewPostmark(c *call) bool {
	if c.plan.Postmark == nil || !s.follow(c.postmark) {
		return true
	}
	if c.plan.Stopped != nil {
		c.plan.Stopped()
	}
	c.postmark = c.plan.Postmark(max(c.grace, firstGrace))
	return !s.follow(c.postmark) && c.plan.Wanted()
}
