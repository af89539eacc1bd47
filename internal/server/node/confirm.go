package node

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// confirmConfigs tells copies that were away what the store holds, and how far it can be believed (S19).
// The restart is read after the configs, so that none before them is missed.
func (n *node) confirmConfigs(ctx context.Context, awayAt map[shard.ID]shard.Instant) error {
	var asked []shard.Config
	nodes := []shard.NodeID{n.ID}
	n.engine.step(func(c *core.Core) {
		for id := range awayAt {
			asked, nodes = append(asked, shard.Config{Shard: id}), append(nodes, c.Corroborators(id)...)
		}
	})
	stored, err := n.checked(n.readConfigs)(ctx, asked)
	if err != nil {
		return err
	}
	restart, err := n.store.RestartBeforeSwap(ctx)
	if err != nil {
		return err
	}
	var vouches shard.Vouches
	var waived []shard.ID
	if restart.InQuestion() {
		slices.Sort(nodes)
		if vouches, err = n.store.Vouchers(ctx, restart, slices.Compact(nodes)); err != nil {
			return err
		}
		if waived, err = n.store.Waived(ctx, restart); err != nil {
			return err
		}
	}
	n.engine.step(func(c *core.Core) {
		for _, config := range stored {
			inQuestion := restart.InQuestion() && !slices.Contains(waived, config.Shard)
			if c.StoreHolds(replica.Held{Config: config, AwayAt: awayAt[config.Shard], InQuestion: inQuestion, Vouches: vouches}) {
				n.vouching.hold()
			}
		}
	})
	return nil
}
