package node

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// intake is where writes wait while the primary's followers can apply no more. See credit.Intake.
type intake struct {
	limit   atomic.Int64 // A credit.Rate.
	waiting atomic.Int32 // Connections.

	mu       sync.Mutex
	schedule credit.Schedule
}

func (i *intake) setLimit(limit credit.Rate) { i.limit.Store(int64(limit)) }

func (i *intake) logLimit(logger *slog.Logger) {
	if limit := i.limit.Load(); limit > 0 {
		logger.Warn("writes are limited to what the followers can apply", "operations_per_second", limit)
	}
}

// longerThan is as for sharedSteps: more connections wait than credits can hold back, and the next would wait for this long.
func (i *intake) longerThan(wait time.Duration, now shard.Instant) bool {
	if i.waiting.Load() <= maxSharedStep {
		return false
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.schedule.Wait(credit.Rate(i.limit.Load()), now) > wait
}

// book returns how long a batch of operations must wait for its step.
func (i *intake) book(ops int, now shard.Instant) time.Duration {
	limit := credit.Rate(i.limit.Load())
	if limit == 0 || ops == 0 {
		return 0
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	wait := i.schedule.Wait(limit, now)
	i.schedule.Book(ops, limit, now)
	return wait
}

// awaitIntake holds the batch's writes until it is their turn.
func (c *client) awaitIntake(now shard.Instant) {
	intake, ops := &c.node.engine.intake, 0
	for _, w := range c.writes {
		ops += len(w.Write.Ops)
	}
	wait := intake.book(ops, now)
	if wait == 0 {
		return
	}
	c.turn.End()
	intake.waiting.Add(1)
	defer intake.waiting.Add(-1)
	_ = clock.Sleep(c.ctx, wait) // The writes of a connection that has ended take their step as usual.
}
