package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// timeOfDay is this machine's wall clock, and what the protocol has published of the vote on it (W3).
type timeOfDay struct {
	faults  *fault.Injector
	reading atomic.Pointer[walltime.Reading]
	waitEnd shard.Instant // Set before the first reading.
}

func (t *timeOfDay) own() shard.WallTime {
	if t.faults == nil {
		return clock.Wall()
	}
	return clock.Wall() + shard.WallTime(t.faults.Rules().WallOffset.Milliseconds())
}

// publish runs after each step.
func (t *timeOfDay) publish(r walltime.Reading, now shard.Instant) {
	last := t.reading.Load()
	if last == nil {
		t.waitEnd = now.Add(firstVoteWait)
	}
	if last == nil || *last != r {
		t.reading.Store(new(r))
	}
}

// span returns the time by which keys expire. Before the first vote that is this machine's own.
func (t *timeOfDay) span() walltime.Span { return t.spanAt(clock.Now()) }

func (t *timeOfDay) spanAt(now shard.Instant) walltime.Span {
	reading := t.reading.Load()
	if reading == nil {
		return walltime.Exactly(t.own())
	}
	return reading.At(now, t.own())
}

// Now implements command.Clock. In a tie it goes by the earlier clock, since keys live by the longer count.
func (t *timeOfDay) Now() shard.WallTime {
	now := t.span()
	if now.Unknown() {
		return now.Earliest
	}
	return now.Latest
}

// errUnknown refuses a read that would tell the time while a tie leaves that unknown, or returns nil.
func (t *timeOfDay) errUnknown(self shard.NodeID) *wire.Refusal {
	if reading := t.reading.Load(); reading != nil && reading.Tie.Tied() && t.span().Unknown() {
		return wire.Refuse(wire.Stale, "%s cannot tell the time: it %v", self, reading.Tie)
	}
	return nil
}

// agreed is span, after a short wait for other hosts' clocks if the node has just started.
func (t *timeOfDay) agreed() walltime.Span {
	for !t.reading.Load().Agreed && clock.Now() < t.waitEnd {
		time.Sleep(syncset.Tick)
	}
	return t.span()
}

// toldTime is the time of day that clients get with each reading of the node's clock (W2).
func (n *node) toldTime() shard.WallTime {
	now := n.engine.time.span().Latest
	if router := n.forwarder.router.Load(); router != nil {
		return router.TimeOfDay(now)
	}
	return now
}

var errNoAgreedTime = errors.New("no other host's clock has confirmed this node's time of day")

// agreedTime answers wire.AgreedTime. A cluster on one host has only its own clock.
func (n *node) agreedTime() (shard.WallTime, error) {
	reading, layout := n.engine.time.reading.Load(), n.layout.Load()
	elsewhere := func(other placement.Node) bool { return !layout.SameHost(n.ID, other.ID) }
	if reading == nil || !reading.Agreed && slices.ContainsFunc(layout.Nodes, elsewhere) {
		return 0, errNoAgreedTime
	}
	return reading.At(clock.Now(), n.engine.time.own()).Latest, nil
}
