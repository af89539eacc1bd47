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
	floor, own := n.store.Floor(), map[shard.ID]shard.Assent{}
	var assented []shard.Stored
	for _, one := range hidden {
		id, verdict := one.Hidden.Shard, core.Abstains
		logged := replica.FindFirstEntry(n.log, id, one.Hidden.Epoch)
		var assent shard.Assent
		n.engine.step(func(c *core.Core) { verdict, assent = c.Judge(one, logged), c.Assent(one) })
		switch verdict {
		case core.Contradicts:
			return nil, n.accuseIfStillStored(ctx, floor, one.Hidden)
		case core.Proves:
			proved = append(proved, one.Hidden)
		case core.Assents:
			own[id], assented = assent, append(assented, one)
		case core.Abstains:
		}
	}
	if assented == nil || !n.vouching.hadTime() { // Usually a primary reveals its configs first.
		return proved, nil
	}
	agreed, err := n.assent(ctx, restart, assented, own)
	return append(proved, agreed...), err
}

// accuseIfStillStored reads again, since the node may have learnt of a sound store's later config while the first answer was on its way.
func (n *node) accuseIfStillStored(ctx context.Context, floor shard.Epoch, outdated shard.Config) error {
	last, err := n.store.LastConfigs(ctx, []shard.ID{outdated.Shard})
	if err != nil {
		return err
	}
	if last[0].Epoch != outdated.Epoch || last[0].Rivals(outdated) {
		return errHidden // The caller asks again.
	}
	reason := fmt.Sprintf("it has a config for epoch %d of shard %d that %s knows to be out of date", outdated.Epoch, outdated.Shard, n.ID)
	n.store.Accuse(floor, reason)
	return fmt.Errorf("%w: %s", control.ErrLost, reason)
}

// assent records the node's own assents to some hidden configs, and returns those that then have enough.
func (n *node) assent(ctx context.Context, restart control.Restart, hidden []shard.Stored, own map[shard.ID]shard.Assent) (agreed []shard.Config, err error) {
	assents, err := n.store.Assent(ctx, restart, n.ID, own)
	if err != nil {
		return nil, err
	}
	ids := make([]shard.ID, len(hidden))
	for i, one := range hidden {
		ids[i] = one.Hidden.Shard
	}
	lists, err := n.store.ReadWitnesses(ctx, ids)
	if err == nil {
		lists, err = n.store.ReplacedWitnesses(ctx, ids, lists)
	}
	if err != nil {
		return nil, err
	}
	n.engine.step(func(c *core.Core) {
		for i, one := range hidden {
			if !c.AwaitsAssents(one, lists[i], assents[ids[i]]) {
				agreed = append(agreed, one.Hidden)
			}
		}
	})
	return agreed, nil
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
