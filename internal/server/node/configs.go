package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// configs carries the core's reads and swaps to the control store. They have
// separate queues, so that a failover never waits behind a read.
type configs struct{ reads, swaps *configQueue }

func newConfigs(n *node) configs {
	reads := &polling{read: n.checked(n.readConfigs), canWait: n.onlyFollows}
	return configs{reads: newConfigQueue(n, reads.call, 0), swaps: newConfigQueue(n, n.swapConfigs, control.SwapRepeat)}
}

func (n *node) readConfigs(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
	ids := make([]shard.ID, len(batch))
	for i, config := range batch {
		ids[i] = config.Shard
	}
	return n.store.ReadConfigs(ctx, ids)
}

func (c configs) Read(id shard.ID) { c.reads.add(shard.Config{Shard: id}) }

func (c configs) Swap(next shard.Config) { c.swaps.add(next) }

type configCall func(context.Context, []shard.Config) ([]shard.Config, error)

// configQueue holds the latest request of each shard, and sends them together.
// What fails is dropped, since the core asks again.
type configQueue struct {
	*latest[shard.Config]
	node *node
	call configCall
	// overlap is how long a call keeps the next one waiting. Zero means until it ends.
	overlap time.Duration
	failing atomic.Bool
}

func newConfigQueue(n *node, call configCall, overlap time.Duration) *configQueue {
	return &configQueue{latest: newLatest[shard.Config](), node: n, call: call, overlap: overlap}
}

func (q *configQueue) add(config shard.Config) { q.put(config.Shard, config) }

func (q *configQueue) run(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	q.serve(ctx, &q.node.engine, func(batch map[shard.ID]shard.Config) {
		ended := make(chan struct{})
		open.Go(func() { q.send(ctx, batch); close(ended) })
		var due <-chan time.Time
		if q.overlap > 0 {
			due = time.After(q.overlap)
		}
		select {
		case <-ended:
		case <-due:
		}
	})
}

func (q *configQueue) send(ctx context.Context, batch map[shard.ID]shard.Config) {
	n := q.node
	restart := n.vouching.last()
	stored, err := q.call(ctx, slices.Collect(maps.Values(batch)))
	if failing := q.failing.Swap(err != nil); err != nil && !failing && ctx.Err() == nil {
		q.complain(err)
	}
	n.engine.step(func(c *core.Core) {
		take := c.StoreAnswered
		if n.vouching.last() != restart {
			take = c.Adopt // The store may since have forgotten them.
		}
		for _, config := range stored {
			take(config)
		}
	})
}

func (q *configQueue) complain(err error) {
	if errors.Is(err, control.ErrNoCluster) || errors.Is(err, control.ErrWrongCluster) || errors.Is(err, control.ErrLost) || errors.Is(err, control.ErrRebuilt) {
		return // vetStore says what to do.
	}
	if errors.Is(err, control.ErrUnvouched) {
		q.node.Logger.Error("a sync set cannot change", "reason", err)
		return
	}
	q.node.Logger.Warn("the control store does not answer, so no sync set can change", "error", err)
}
