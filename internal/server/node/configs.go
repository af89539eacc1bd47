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
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// configs carries the core's reads and swaps to the control store. They have
// separate queues, so that a failover never waits behind a read.
type configs struct{ reads, swaps *configQueue }

func newConfigs(n *node) configs {
	reads := &polling{read: n.checked(n.readConfigs), canWait: n.onlyFollows}
	return configs{reads: newConfigQueue(n, reads.call), swaps: newConfigQueue(n, n.swapConfigs)}
}

func (c configs) Read(id shard.ID) { c.reads.add(shard.Config{Shard: id}) }

func (c configs) Swap(next shard.Config) { c.swaps.add(next) }

type configCall func(context.Context, []shard.Config) ([]shard.Config, error)

// configQueue holds the latest request of each shard, and sends them together.
// What fails is dropped, since the core asks again.
type configQueue struct {
	*latest[shard.Config]
	node    *node
	call    configCall
	failing atomic.Bool
}

func newConfigQueue(n *node, call configCall) *configQueue {
	return &configQueue{latest: newLatest[shard.Config](), node: n, call: call}
}

func (q *configQueue) add(config shard.Config) { q.put(config.Shard, config) }

// runInTurn has one call open at a time.
func (q *configQueue) runInTurn(ctx context.Context) {
	q.serve(ctx, &q.node.engine, func(batch map[shard.ID]shard.Config) { q.send(ctx, batch) })
}

// runOverlapping lets shards that are ready a moment after others wait for callGap, and not for the store's answer.
func (q *configQueue) runOverlapping(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	open := openSwaps{}
	q.serve(ctx, &q.node.engine, func(batch map[shard.ID]shard.Config) {
		if call := open.admit(batch, clock.Now()); len(batch) > 0 {
			call.patience = q.node.store.SwapPatience()
			calls.Go(func() { q.send(ctx, batch); call.ended.Store(true) })
			_ = clock.Sleep(ctx, callGap)
		}
	})
}

// openSwaps holds the last swap that was sent for each shard.
type openSwaps map[shard.ID]openSwap

type openSwap struct {
	epoch shard.Epoch
	*swapCall
}

type swapCall struct {
	began    shard.Instant
	patience time.Duration // How long it has the store to itself.
	ended    atomic.Bool
}

// admit takes out of a batch the swaps that would only compete with a recent call. The core repeats them.
func (o openSwaps) admit(batch map[shard.ID]shard.Config, now shard.Instant) *swapCall {
	call := &swapCall{began: now, patience: control.SwapRepeat}
	for id, next := range batch {
		if last, sent := o[id]; sent && last.epoch == next.Epoch && !last.ended.Load() && now.Sub(last.began) < last.patience {
			delete(batch, id)
		} else {
			o[id] = openSwap{next.Epoch, call}
		}
	}
	return call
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
			if c.Config(config.Shard).Epoch == 0 { // A copy asks for its first config again and again.
				q.drop(config.Shard)
			}
			take(config)
		}
	})
}

func (q *configQueue) complain(err error) {
	if errors.Is(err, control.ErrNoCluster) || errors.Is(err, control.ErrWrongCluster) || errors.Is(err, control.ErrLost) || errors.Is(err, control.ErrRebuilt) {
		return // vetStore says what to do.
	}
	if errors.Is(err, errHidden) {
		return // The status says so if it lasts.
	}
	if errors.Is(err, control.ErrUnvouched) {
		q.node.Logger.Error("a sync set cannot change", "reason", err)
		return
	}
	q.node.Logger.Warn("the control store does not answer, so no sync set can change", "error", err)
}
