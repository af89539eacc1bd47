package gateway

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/server/resp"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// clusterClock follows the cluster's time of day (W3), so a gateway's own wall clock decides nothing.
// That time runs on while the gateway's machine is paused, so it also shows pauses that stopped every clock there (F5).
type clusterClock struct {
	router resp.Router
	shards int
	shard  shard.ID // Its reader is asked, which needs no connection of its own.

	last   atomic.Pointer[reading]
	wanted chan struct{}

	tellers    chan shard.NodeID              // Nodes that have just told the time.
	agreedLead atomic.Pointer[shard.WallTime] // As reading.lead, by the last time that two hosts had shown.
}

// reading is what the nodes' answers have shown so far.
type reading struct {
	asked    shard.Instant  // The last question that was answered.
	lead     shard.WallTime // The most by which the time of day is ahead of the gateway's clock.
	pausedAt shard.Instant  // When a pause last came to light, or zero.
	replaced chan struct{}
}

func newClusterClock(router *route.Router) *clusterClock {
	shards := router.Layout().Shards()
	return &clusterClock{
		router: router, shards: shards, shard: shard.ID(rand.N(shards)), wanted: make(chan struct{}, 1),
		tellers: make(chan shard.NodeID, 1),
	}
}

func millis(at shard.Instant) shard.WallTime { return shard.WallTime(time.Duration(at).Milliseconds()) }

// read asks a node once. One goroutine at a time calls it.
func (c *clusterClock) read(ctx context.Context) error {
	asked := clock.Now()
	result := c.router.Do(ctx, &wire.Request{Verb: wire.Time, Shard: c.shard}, route.Plan{Timeout: clockTimeout})
	if result.Err != nil {
		c.shard = shard.ID(rand.N(c.shards))
		return result.Err
	}
	last, answered := c.last.Load(), clock.Now()
	c.last.Store(last.next(asked, result.Response.Wall, answered))
	if last != nil {
		close(last.replaced)
	}
	select {
	case c.tellers <- result.Node:
	default:
	}
	return nil
}

// confirm asks the nodes that tell the time for one that another host has shown too. It has its own
// goroutine, so that it delays no reading, and asks only that node, so that a refusal moves no reads.
func (c *clusterClock) confirm(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case teller := <-c.tellers:
			asked := clock.Now()
			if result := c.router.Do(ctx, &wire.Request{Verb: wire.AgreedTime}, route.Plan{Node: teller, Timeout: clockTimeout}); result.Err == nil {
				c.agreedLead.Store(new(result.Response.Wall - millis(asked)))
			}
			_ = clock.Sleep(ctx, readClockEvery) // Writes can ask for readings far more often.
		}
	}
}

// next takes the time that a node told between two instants. The receiver may be nil.
func (r *reading) next(asked shard.Instant, told shard.WallTime, answered shard.Instant) *reading {
	const rounding, drift = 1, 1 // In milliseconds. The second is for each reading.
	next := &reading{asked: asked, lead: told - millis(asked) + rounding, replaced: make(chan struct{})}
	if r == nil {
		return next
	}
	next.pausedAt = r.pausedAt
	switch gain := told - millis(answered) - rounding - r.lead; {
	case gain > shard.WallTime(longPause.Milliseconds()):
		next.pausedAt = answered
	case gain <= drift: // A slow answer says little.
		next.lead = min(next.lead, r.lead+drift)
	}
	return next
}

// follow keeps the reading current, and with it the router's layout.
func (c *clusterClock) follow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wanted:
		case <-time.After(readClockEvery):
		}
		_ = c.read(ctx) // The reading's age shows it.
	}
}

// check waits until every pause so far has come to light, and reports whether it has.
func (c *clusterClock) check(ctx context.Context) bool {
	for since := clock.Now(); ; {
		last := c.last.Load()
		if last.asked >= since {
			return true
		}
		select {
		case c.wanted <- struct{}{}:
		default:
		}
		select {
		case <-last.replaced:
		case <-ctx.Done():
			return false
		}
	}
}

func (c *clusterClock) pauses() (foundAt, suspectAt shard.Instant) { return c.last.Load().pausedAt, 0 }

func (c *clusterClock) timeOfDay() walltime.Span {
	return walltime.Exactly(millis(clock.Now()) + c.last.Load().lead)
}

// disputed reports that the time may be wrong, since a node that has no agreed time tells its latest.
// So it must fit an agreed one.
func (c *clusterClock) disputed() bool {
	agreed := c.agreedLead.Load()
	if agreed == nil {
		return true
	}
	gap := c.last.Load().lead - *agreed
	return max(gap, -gap) > shard.WallTime(walltime.Tolerance.Milliseconds())
}

// silence returns for how long no node has told the time.
func (c *clusterClock) silence() time.Duration { return clock.Now().Sub(c.last.Load().asked) }
