package node

import (
	"context"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// clockChecks is what the protocol has published of stops of the node's clock (F5).
type clockChecks struct {
	through, stopped atomic.Int64
	paused, suspect  atomic.Int64
	changed          bell
}

// publish runs after each step.
func (c *clockChecks) publish(check core.ClockCheck) {
	c.stopped.Store(int64(check.StoppedAt))
	c.paused.Store(int64(check.Pauses.FoundAt))
	c.suspect.Store(int64(check.Pauses.SuspectAt))
	if c.through.Swap(int64(check.Through)) != int64(check.Through) { // Last, since its readers go on to the others.
		c.changed.ring()
	}
}

func (c *clockChecks) stoppedAt() shard.Instant { return shard.Instant(c.stopped.Load()) }

func (c *clockChecks) pauses() (foundAt, suspectAt shard.Instant) {
	return shard.Instant(c.paused.Load()), shard.Instant(c.suspect.Load())
}

// checkClock waits until every stop of the clock so far has been found, and reports whether it has.
func (e *engine) checkClock(ctx context.Context) bool {
	checks := &e.clockChecks
	for began := clock.Now(); ctx.Err() == nil; {
		changed := checks.changed.next()
		if shard.Instant(checks.through.Load()) >= began {
			return true
		}
		e.step((*core.Core).WantClockCheck)
		waitFor(ctx, changed, clock.Now().Add(sightingWait))
	}
	return false
}
