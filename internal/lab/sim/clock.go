package sim

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// maxDrift keeps any two clocks' rates within the bound that F2 assumes.
	maxDrift = 0.499 / freshness.DriftDivisor
	// clockGrain is the least time between events. It is well above the rounding
	// of a clock, so every clock tells any two events apart.
	clockGrain = 10 * time.Nanosecond
	// firstWall is what a correct wall clock reads when a run starts.
	firstWall shard.WallTime = 1_800_000_000_000
)

// clock is one boot's monotonic clock.
type clock struct {
	origin    shard.Instant
	drift     float64
	stops     []stop // In order.
	dialledAt moment // When clients last connected, and first read it.
}

// stop is a time in which a clock stood still, as a paused virtual machine's does.
type stop struct{ from, to moment }

// stillStopped is the end of a stop that has none yet.
const stillStopped moment = math.MaxInt64 / 2

func (c *cluster) newClock() clock {
	return clock{
		origin: shard.Instant(time.Hour + c.upTo(pick(c.rng, time.Second, 1000*time.Hour))),
		drift:  pick(c.rng, -maxDrift, 0, maxDrift), dialledAt: c.now,
	}
}

func (k clock) read(at moment) shard.Instant {
	ran := at.add(-k.lost(0, at))
	return k.origin + shard.Instant(ran) + shard.Instant(float64(ran)*k.drift)
}

// when returns the first moment of a reading, to within a nanosecond or two.
func (k clock) when(reading shard.Instant) moment {
	at := moment(k.span(reading.Sub(k.origin)))
	for _, s := range k.stops {
		if at > s.from.add(clockGrain/2) {
			at += s.to - s.from
		}
	}
	return at
}

// span returns how long the clock must run to count d.
func (k clock) span(d time.Duration) time.Duration { return time.Duration(float64(d) / (1 + k.drift)) }

// lost returns how long the clock stood still between two moments.
func (k clock) lost(from, to moment) (d time.Duration) {
	for _, s := range k.stops {
		d += max(0, min(to, s.to).sub(max(from, s.from)))
	}
	return d
}

// freeze pauses the process, and its clock with it.
func (n *node) freeze() {
	if p := n.process; p != nil && !p.paused {
		n.pause()
		n.cluster.logf("%s's clock stops", n.ID)
		if len(p.clock.stops) == 0 {
			n.stopped = append(n.stopped, &p.clock)
		}
		p.clock.stops = append(p.clock.stops, stop{n.cluster.now, stillStopped})
	}
}

// restart lets the clock run on from where it stopped, and reports whether it had.
func (k *clock) restart(c *cluster) bool {
	if n := len(k.stops); n > 0 && k.stops[n-1].to == stillStopped {
		if k.stops[n-1].to = c.now; c.chance(0.3) {
			k.dialledAt = c.now
		}
		return true
	}
	return false
}

// stoodStill returns for how long the node's clocks have stopped, over all its runs.
func (n *node) stoodStill() (d time.Duration) {
	for _, k := range n.stopped {
		d += k.lost(0, n.cluster.now)
	}
	return d
}
