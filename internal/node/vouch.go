package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// heldLife is how long a node reports a swap that it held back. The core repeats it sooner.
const heldLife = 2 * time.Second

// vouching is a node's part in rule S10: a store that has restarted may have gone
// back, and takes a shard's swap only once enough of its nodes have found that it did not.
type vouching struct {
	mu       sync.Mutex
	restart  control.Restart
	heardAt  time.Time
	vouchers []shard.NodeID // For that restart, as last read.
	heldAt   time.Time      // When a swap was last held back after the grace.
}

// allows reports whether a config may be swapped, given who holds its shard.
func (v *vouching) allows(config shard.Config, holders []shard.NodeID) bool {
	return !v.restart.InQuestion() || control.Vouched(config, holders, v.vouchers, time.Since(v.heardAt))
}

// holding reports that a swap waits for nodes that may not come.
func (v *vouching) holding() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.heldAt) < heldLife
}

// vouchForStore compares the store with what the node has seen, after each restart.
func (n *node) vouchForStore(ctx context.Context) {
	v, vouched := &n.vouching, control.NoRestart
	n.store.WatchRestarts(ctx, func(restart control.Restart) error {
		v.mu.Lock()
		if restart != v.restart {
			v.restart, v.heardAt, v.vouchers = restart, time.Now(), nil
		}
		v.mu.Unlock()
		if !restart.InQuestion() || restart == vouched {
			return nil
		}
		var held []shard.Config
		for _, id := range n.layout.Load().ShardsOf(n.ID) {
			held = append(held, shard.Config{Shard: id})
		}
		if _, err := n.checked(n.readConfigs)(ctx, held); err != nil {
			return err
		}
		if err := n.store.Vouch(ctx, restart, n.ID); err != nil {
			return err
		}
		vouched = restart
		// This spares the next failover a trip to the store.
		n.tasks.Go(func() { _ = clock.Sleep(ctx, control.VouchGrace) == nil && n.readVouchers(ctx, restart, held) == nil })
		return nil
	})
}

// readVouchers finds out which holders of these shards have vouched.
func (n *node) readVouchers(ctx context.Context, restart control.Restart, configs []shard.Config) error {
	var nodes []shard.NodeID
	for _, config := range configs {
		for _, node := range slices.Concat(n.layout.Load().Holders(config.Shard), shard.Nodes(config.Members)) {
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	found, err := n.store.Vouchers(ctx, restart, nodes)
	v := &n.vouching
	v.mu.Lock()
	defer v.mu.Unlock()
	if restart == v.restart {
		v.vouchers = slices.Compact(slices.Sorted(slices.Values(append(found, v.vouchers...))))
	}
	return err
}

// swapConfigs sends the swaps that S10 allows. The core repeats the others.
func (n *node) swapConfigs(ctx context.Context, batch []shard.Config) ([]shard.Config, error) {
	current := make([]shard.Config, len(batch))
	running := n.engine.step(func(c *core.Core) {
		for i, next := range batch {
			current[i] = c.Config(next.Shard)
		}
	})
	if !running {
		return nil, nil
	}
	restart, allowed := n.sift(batch, current)
	if len(allowed) < len(batch) {
		if err := n.readVouchers(ctx, restart, current); err != nil {
			return nil, err
		}
		restart, allowed = n.sift(batch, current)
	}
	var held error
	if v := &n.vouching; len(allowed) < len(batch) {
		v.mu.Lock()
		if time.Since(v.heardAt) > control.VouchGrace {
			v.heldAt, held = time.Now(), control.ErrUnvouched
		}
		v.mu.Unlock()
	}
	stored, err := n.checked(func(ctx context.Context, next []shard.Config) ([]shard.Config, error) {
		return n.store.SwapConfigs(ctx, restart, next)
	})(ctx, allowed)
	return stored, errors.Join(err, held)
}

// sift returns the swaps that may go ahead for as long as restart is the last.
func (n *node) sift(batch, current []shard.Config) (restart control.Restart, allowed []shard.Config) {
	v, layout := &n.vouching, n.layout.Load()
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, next := range batch {
		if v.allows(current[i], layout.Holders(next.Shard)) {
			allowed = append(allowed, next)
		}
	}
	return v.restart, allowed
}
