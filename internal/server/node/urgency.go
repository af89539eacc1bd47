package node

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxUrgentFetches is beside maxFetches. Each keeps a processor busy at either end.
const maxUrgentFetches = 8

func (n *node) urgency(id shard.ID, taker shard.NodeID) (urgency core.Urgency) {
	n.engine.step(func(c *core.Core) { urgency = c.Urgency(id, taker) })
	return urgency
}

// untilUrgent returns a context that ends once writes wait for a copy.
func untilUrgent(parent context.Context, urgency func() core.Urgency) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for urgency() != core.Urgent {
			if clock.Sleep(ctx, syncset.RoundEvery) != nil {
				return
			}
		}
	}()
	return ctx, cancel
}

// paceOf returns the pace at which a node takes snapshots. One for which writes wait
// has the donor's disk and link nearly to itself.
func (n *node) paceOf(taker shard.NodeID) transfer.Pace {
	return func(id shard.ID) int64 {
		switch n.urgency(id, taker) {
		case core.Urgent:
			return transfer.Urgent
		case core.Yielding:
			return placement.MinRate
		default:
			return n.plannedPace(id, taker)
		}
	}
}

// takeSlot waits until a shard may be fetched, and returns the function that frees its slot.
// A fetch may become urgent while it waits, and then never queues behind those that yield.
func (s *snapshots) takeSlot(ctx context.Context, id shard.ID) (free func(), err error) {
	for {
		slots := s.slots
		if s.node.urgency(id, s.node.ID) == core.Urgent {
			slots = s.urgentSlots
		} else if s.node.disk().Space == wire.Exhausted {
			slots = s.shrinkSlot // Most of these come to nothing, and must leave the donors' places to others.
		}
		select {
		case slots <- struct{}{}:
			return func() { <-slots }, nil
		case <-time.After(syncset.RoundEvery):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
