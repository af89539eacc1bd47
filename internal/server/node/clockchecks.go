package node

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// clockChecks is what the protocol has published of stops of the node's clock (F5).
type clockChecks struct {
	last     atomic.Pointer[core.ClockCheck] // Nil before the first step.
	wallLead atomic.Int64                    // clock.WallLead, as the last step has allowed for it.
	wanted   atomic.Int64                    // When somebody asked for a newer check, or zero.
	missedAt atomic.Int64                    // When a read last had to wait for one after its proof.
	changed  bell
}

// publish runs after each step.
func (c *clockChecks) publish(check core.ClockCheck) {
	last := c.load()
	if check != last {
		c.last.Store(new(check))
	}
	if check.Through != last.Through {
		c.wanted.Store(0)
		c.changed.ring()
	}
}

func (c *clockChecks) load() core.ClockCheck {
	if last := c.last.Load(); last != nil {
		return *last
	}
	return core.ClockCheck{}
}

func (c *clockChecks) pauses() (foundAt, suspectAt shard.Instant) {
	pauses := c.load().Pauses
	return pauses.FoundAt, pauses.SuspectAt
}

// leapUnseen reports that the wall clock has gained on the monotonic one, and that no step has
// yet withdrawn the proofs for that.
func (c *clockChecks) leapUnseen() bool {
	return clock.WallLead()-time.Duration(c.wallLead.Load()) > freshness.OutrunBy
}

// checkClock waits until every stop of the clock so far has been found, and reports whether it has.
func (e *engine) checkClock(ctx context.Context) bool {
	return e.awaitClockCheck(ctx, clock.Now(), math.MaxInt64)
}

// awaitClockCheck does that for the stops before a time. Those who wait together share a ping.
func (e *engine) awaitClockCheck(ctx context.Context, through, deadline shard.Instant) bool {
	for checks := &e.clockChecks; ; {
		changed, now := checks.changed.next(), clock.Now()
		switch open := checks.wanted.Load(); {
		case checks.load().Through >= through:
			return true
		case now >= deadline || ctx.Err() != nil:
			return false
		case now.Sub(shard.Instant(open)) > sightingLook && checks.wanted.CompareAndSwap(open, int64(now)):
			e.stepForClient((*core.Core).WantClockCheck)
		}
		waitFor(ctx, changed.fired, min(deadline, now.Add(sightingWait)))
	}
}
