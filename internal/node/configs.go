package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// configs carries the core's reads and swaps to the control store. They have
// separate queues, so that a failover never waits behind a read.
type configs struct{ reads, swaps *configQueue }

func newConfigs(n *node) configs {
	return configs{reads: newConfigQueue(n, n.checked(n.readConfigs)), swaps: newConfigQueue(n, n.swapConfigs)}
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
	node    *node
	call    configCall
	wake    chan struct{}
	mu      sync.Mutex
	pending map[shard.ID]shard.Config
}

func newConfigQueue(n *node, call configCall) *configQueue {
	return &configQueue{node: n, call: call, wake: make(chan struct{}, 1), pending: make(map[shard.ID]shard.Config)}
}

func (q *configQueue) add(config shard.Config) {
	q.mu.Lock()
	q.pending[config.Shard] = config
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take waits for the step in progress, so that all of its requests go together.
func (q *configQueue) take() (batch []shard.Config) {
	q.node.engine.step(func(c *core.Core) {
		q.mu.Lock()
		defer q.mu.Unlock()
		batch = slices.DeleteFunc(slices.Collect(maps.Values(q.pending)), func(next shard.Config) bool {
			return next.Epoch != 0 && next.Epoch <= c.Config(next.Shard).Epoch
		})
		clear(q.pending)
	})
	return batch
}

func (q *configQueue) run(ctx context.Context) {
	failing := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		batch := q.take()
		if len(batch) == 0 {
			continue
		}
		stored, err := q.call(ctx, batch)
		if err != nil && !failing && ctx.Err() == nil {
			q.complain(err)
		}
		failing = err != nil
		q.node.engine.step(func(c *core.Core) {
			for _, config := range stored {
				c.StoreAnswered(config)
			}
		})
	}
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
