package route

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A primary refuses an attempt that a later write of its keys has overtaken (W5). It cannot tell whether
// the later one is from the same client, which has given the first up. The sender can, and posts the write
// anew if its client still waits. See journal/postmarks.md.

// firstGrace is how much later another write may be sent, and still come first. It covers the usual jitter.
const firstGrace = 20 * time.Millisecond

// repost follows a primary's refusal of a write that was overtaken. Once that has happened twice the way
// is slow for good, or a clock was read poorly, and the grace grows until it covers that.
// So a key that others keep writing starves nobody.
func (r *Router) repost(c *call, now shard.Instant) {
	if c.grace == 0 {
		c.grace = firstGrace
	} else {
		c.grace = 2 * max(c.grace, now.Sub(c.sentAt))
	}
	c.last.Code = wire.Unavailable // To a caller, a conflict means that its condition failed.
	mark := c.plan.Postmark(c.grace)
	if mark.Yields <= c.postmark.Yields || !c.plan.Wanted() {
		r.fail(c, c.last)
		return
	}
	c.postmark, c.setBack = mark, true
	r.sendWrite(c, now)
}

// translate puts a postmark on the node's clock. Both times then lie about one way's trip later than they were.
// It allows for no drift, since the bound on that would use up the grace between two readings.
func (s *stamper) translate(mark shard.Postmark) shard.Postmark {
	if s.clock.trip == 0 {
		s.clock.askAt = 0
	}
	// The trip is only an estimate, so it is not added to a grace that has room for it already.
	best, trip := s.clock.best, s.clock.usualTrip(s.distance, mark.Sent)
	yields := max(mark.Yields, min(mark.Yields, mark.Sent.Add(firstGrace)).Add(trip))
	return shard.Postmark{Sent: s.clock.least.arrival(mark.Sent), Yields: best.read.Add(yields.Sub(best.answered))}
}

// usualTrip trusts the table's distance only as far as the samples bear it out, since any excess adds to the grace.
func (k *nodeClock) usualTrip(distance time.Duration, sent shard.Instant) time.Duration {
	if k.trip == 0 {
		return 0
	}
	trip := max(k.trip, min(distance, k.least.trip(), k.best.trip()))
	trip = min(trip, cmp.Or(k.quickest, trip))
	if !k.seasoned && (k.answeredAt == 0 || sent.Sub(k.answeredAt) > trip) {
		return 0 // All that it has measured may be one queue, which has gone since.
	}
	return trip
}

// noteAnswer follows the confirmation of a write, or its refusal as overtaken.
func (k *nodeClock) noteAnswer(began, now shard.Instant) {
	took := now.Sub(began)
	k.quickest, k.answeredAt = min(took, cmp.Or(k.quickest, took)), now
}
