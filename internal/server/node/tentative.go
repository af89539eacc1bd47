package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This is a node's part in rule S20: it settles its own swaps, and judges the configs that a restarted store hides.

// settleDelay keeps the settling of a failover's first shards out of the way of its last ones.
const settleDelay = time.Second

// errHidden comes with the store's answers, if the node has seen past one of them and the store hides a config that would explain that.
var errHidden = errors.New("the control store hides a config until a node shows that it took effect")

// keepSettling tells the store of the configs in a queue, until ctx ends.
func (n *node) keepSettling(ctx context.Context, queue *latest[shard.Config]) {
	queue.serve(ctx, &n.engine, func(owed map[shard.ID]shard.Config) {
		for clock.Sleep(ctx, settleDelay) == nil {
			maps.Copy(owed, queue.take())
			if n.store.Settle(ctx, slices.Collect(maps.Values(owed))) == nil {
				return
			}
		}
	})
}

// readConfigs returns what the store answers with, after it has revealed the hidden configs that this node can speak for.
func (n *node) readConfigs(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
	restart, ids := n.vouching.last(), shard.IDsOf(batch)
	stored, err := n.store.ReadStored(ctx, ids)
	if err != nil {
		return nil, err
	}
	var hidden []shard.Stored
	configs := make([]shard.Config, len(stored))
	for i, one := range stored {
		if configs[i] = one.Config; one.Hides() {
			hidden = append(hidden, one)
		}
	}
	if hidden == nil {
		return configs, nil
	}
	proved, err := n.judgeHidden(ctx, restart, hidden)
	if err != nil {
		return nil, err
	}
	if proved == nil {
		return configs, nil
	}
	if err := n.store.Reveal(ctx, restart, proved); err != nil {
		return nil, err
	}
	return n.store.ReadConfigs(ctx, ids)
}

// judgeHidden returns the hidden configs that no rival can have come before. The node must have heard of restart before it read them.
func (n *node) judgeHidden(ctx context.Context, restart control.Restart, hidden []shard.Stored) (proved []shard.Config, err error) {
	floor, intents := n.store.Floor(), map[shard.ID][]shard.NodeID{}
	for _, one := range hidden {
		id, verdict := one.Hidden.Shard, core.Abstains
		logged := replica.FindFirstEntry(n.log, id, one.Hidden.Epoch)
		var named []shard.NodeID
		n.engine.step(func(c *core.Core) { verdict, named = c.Judge(one, logged), c.Named(one) })
		switch verdict {
		case core.Contradicts:
			reason := fmt.Sprintf("it has a config for epoch %d of shard %d that %s knows to be out of date", one.Hidden.Epoch, id, n.ID)
			n.store.Accuse(floor, reason)
			return nil, fmt.Errorf("%w: %s", control.ErrLost, reason)
		case core.Proves:
			proved = append(proved, one.Hidden)
		case core.Assents:
			intents[id] = named
		case core.Abstains:
		}
	}
	if len(intents) == 0 || !n.vouching.hadTime() { // Usually a primary reveals its configs first.
		return proved, nil
	}
	assents, err := n.store.Assent(ctx, restart, n.ID, intents)
	n.engine.step(func(c *core.Core) {
		for _, one := range hidden {
			if given, asked := assents[one.Hidden.Shard]; asked && !c.AwaitsAssents(one, given) {
				proved = append(proved, one.Hidden)
			}
		}
	})
	return proved, err
}

// withReplacedWitnesses changes the lists that are later than the epochs asked for, if those are of hidden configs.
func (n *node) withReplacedWitnesses(ctx context.Context, ids []shard.ID, lists []shard.Witnesses, asked map[shard.ID]shard.Epoch) []shard.Witnesses {
	later := false
	for i, list := range lists {
		later = later || list.Epoch > asked[ids[i]]
	}
	if !later || !n.vouching.last().InQuestion() {
		return lists
	}
	if replaced, err := n.store.ReplacedWitnesses(ctx, ids, lists); err == nil {
		return replaced
	}
	return lists
}
