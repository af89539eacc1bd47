// Package freshness holds the rules that bound a read's age with local clocks
// only: F2 to F4, R1 and R4. It is pure: no I/O, clock or goroutine.
package freshness

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// DriftDivisor bounds how far two clocks' rates may differ: by one part in
// this many. NTP slews each by at most 500 parts in a million.
const DriftDivisor = 1000

// Clock turns one boot of a peer's time into ours, rounding toward older (F2).
// The zero Clock knows nothing.
type Clock struct {
	// Invariant: the peer's clock read theirs no earlier than ours read ours.
	ours, theirs shard.Instant
	lead         time.Duration // What Outran has reported of this sample.
}

// Observe takes a ping that we sent at sent, that the peer answered at read on
// its clock, and whose answer is here now. The sample that proves most is kept.
func (c *Clock) Observe(sent, read, now shard.Instant) {
	old := c.bound(read)
	if c.ours == 0 || sent >= old || old > now || now.Sub(c.ours) > sampleLife {
		*c = Clock{ours: sent, theirs: read}
	}
}

// Translate returns a time of ours that is no later than the moment when the
// peer's clock read t. It returns zero if nothing is known.
func (c *Clock) Translate(t, now shard.Instant) shard.Instant {
	if c.ours == 0 || t == 0 {
		return 0
	}
	return max(0, min(c.bound(t), now))
}

// Outran returns how much time the peer's clock, which read t by now, has counted that ours
// has not. It returns zero unless that is news, since a sample may stay for a long time.
func (c *Clock) Outran(t, now shard.Instant) time.Duration {
	lead := c.bound(t).Sub(now)
	if c.ours == 0 || lead <= c.lead+OutrunBy {
		return 0
	}
	c.lead = lead
	return lead
}

// SampledAt returns the time from which Outran counts, or zero.
func (c *Clock) SampledAt() shard.Instant { return c.ours }

// Keen reports that there is a sample, and that the allowance for drift since then hides no stop.
func (c *Clock) Keen(now shard.Instant) bool {
	return c.ours != 0 && Drift(now.Sub(c.ours)) <= OutrunBy
}

func (c *Clock) bound(t shard.Instant) shard.Instant {
	elapsed := t.Sub(c.theirs)
	return c.ours.Add(elapsed - Drift(elapsed))
}

// Drift returns the most by which two clocks may disagree about a span of time.
func Drift(span time.Duration) time.Duration { return (span.Abs() + DriftDivisor - 1) / DriftDivisor }
