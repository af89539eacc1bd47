package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// maxTxnShards keeps within etcd's default of 128 operations, which nested
	// transactions share with their parent: a swap needs three beside its
	// siblings. So a group's shards usually change in one transaction.
	maxTxnShards = 120
	// maxTxnsInFlight bounds the transactions that one call has open.
	maxTxnsInFlight = 8
)

// await is commit for a swap, and for the read before it. A slow store carries it out all the same, and each
// repeat would only make it slower, so the answer is worth waiting for.
func (p *pool) await(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	return p.race(ctx, t, swapTimeout, hedgeDelay)
}

// ReadConfigs returns the shards' current configs, in order. A shard that has
// none gets a config with epoch zero.
func (c *Client) ReadConfigs(ctx context.Context, ids []shard.ID) ([]shard.Config, error) {
	values, err := c.readConfigValues(ctx, ids)
	if err != nil {
		return nil, err
	}
	configs := make([]shard.Config, len(ids))
	for i, id := range ids {
		if configs[i], err = configIn(id, values[id]); err != nil {
			return nil, err
		}
	}
	return configs, nil
}

func (c *Client) readConfigValues(ctx context.Context, ids []shard.ID) (map[shard.ID][]byte, error) {
	if !c.pool.frugal.Load() && c.pool.strain.Load() == 0 {
		values, err := c.readShards(ctx, c.pool.await, configPrefix, ids)
		if errors.Is(err, context.DeadlineExceeded) {
			c.pool.strain.Store(maxStrain)
		}
		return values, err
	}
	if len(ids) < largeRead || c.pool.strain.Load() == 0 {
		return c.readShards(ctx, c.pool.queue, configPrefix, ids)
	}
	// The last call timed out, perhaps in a readQueue. This one goes as in bulk, and so keeps its place there.
	if _, err := c.guard(ctx, c.pool.queue); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	return c.readShards(ctx, c.pool.proven().commit, configPrefix, ids)
}

// Swap replaces a config with the next one (S1).
type Swap struct {
	From, Next shard.Config
	Witnesses  []shard.NodeID // Of Next.
}

// SwapConfigs makes each swap whose shard still has the config that it is from, unless
// the store has restarted since last (S10). It returns, in order, what the store held
// afterwards, whether the swap won or lost. After an error, any of the swaps may have
// landed or may yet land (S6).
func (c *Client) SwapConfigs(ctx context.Context, last Restart, swaps []Swap) ([]shard.Config, error) {
	if len(swaps) == 0 {
		return nil, nil
	}
	ctx, err := c.pool.beforeSwap(ctx)
	if err != nil {
		return nil, err
	}
	puts := make([]configPut, len(swaps))
	for i, swap := range swaps {
		// The epoch alone would not do: a store that went back may have given it out again.
		same := clientv3.Compare(clientv3.Value(configKey(swap.Next.Shard)), "=", encodeConfig(swap.From))
		puts[i] = configPut{swap.Next, swap.Witnesses, []clientv3.Cmp{same, last.latest()}}
	}
	stored, err := c.putConfigs(ctx, puts)
	for i, config := range stored {
		if config.Epoch == swaps[i].From.Epoch {
			signal(c.missedRestart)
		}
	}
	return stored, err
}

// Override is an operator's replacement of a config, which may skip epochs (S9).
type Override struct {
	Stored shard.Epoch // The epoch that the operator was shown.
	Next   shard.Config
}

// OverrideConfigs is SwapConfigs for an operator who accepts a loss.
func (c *Client) OverrideConfigs(ctx context.Context, overrides []Override) ([]shard.Config, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	puts := make([]configPut, len(overrides))
	for i, o := range overrides {
		if o.Next.Epoch <= o.Stored {
			return nil, fmt.Errorf("shard %d: epoch %d does not follow %d", o.Next.Shard, o.Next.Epoch, o.Stored)
		}
		puts[i] = configPut{o.Next, holdersIn(layout, o.Next.Shard), stampIs(configKey(o.Next.Shard), o.Stored)}
	}
	return c.putConfigs(ctx, puts)
}

// configPut is a config to store, with its witnesses.
type configPut struct {
	config    shard.Config
	witnesses []shard.NodeID
	when      []clientv3.Cmp
}

// firstPuts returns puts that take effect only for shards without a config, and under these conditions.
func firstPuts(configs []shard.Config, layout *placement.Layout, when ...clientv3.Cmp) []configPut {
	puts := make([]configPut, len(configs))
	for i, config := range configs {
		puts[i] = configPut{config, holdersIn(layout, config.Shard), append([]clientv3.Cmp{missing(configKey(config.Shard))}, when...)}
	}
	return puts
}

// putConfigs stores each config under its own condition, and returns what the store then held.
func (c *Client) putConfigs(ctx context.Context, puts []configPut) ([]shard.Config, error) {
	ids, ops := make([]shard.ID, len(puts)), make([]clientv3.Op, len(puts))
	for i, put := range puts {
		config := put.config
		if config.Epoch == 0 || len(config.Members) < shard.MinSet {
			return nil, fmt.Errorf("shard %d: a config needs an epoch and at least %d members", config.Shard, shard.MinSet)
		}
		key := configKey(config.Shard)
		ids[i] = config.Shard
		ops[i] = clientv3.OpTxn(put.when, []clientv3.Op{clientv3.OpPut(key, encodeConfig(config)), putWitnesses(config, put.witnesses)}, []clientv3.Op{clientv3.OpGet(key)})
	}
	configs := make([]shard.Config, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTxnsInFlight)
	for done := 0; done < len(ids); {
		from, to := done, done+batchSize(ids[done:])
		done = to
		group.Go(func() error {
			reply, err := c.guard(ctx, c.pool.await, append(ops[from:to:to], clientv3.OpPut(swapsKey, ""))...)
			for i := from; i < to && err == nil; i++ {
				configs[i], err = puts[i].outcome(reply.Responses[i-from])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return configs, nil
}

// batchSize returns how many of the first ids fit one transaction. etcd refuses
// one that might put a key twice.
func batchSize(ids []shard.ID) int {
	seen := make(map[shard.ID]bool)
	for _, id := range ids {
		if seen[id] || len(seen) == maxTxnShards {
			break
		}
		seen[id] = true
	}
	return len(seen)
}

// outcome returns the config that the store held after the put's transaction.
func (p configPut) outcome(op *etcdserverpb.ResponseOp) (shard.Config, error) {
	if op.GetResponseTxn().GetSucceeded() {
		p.config.Members = slices.Clone(p.config.Members)
		return p.config, nil
	}
	return configIn(p.config.Shard, valueOf(lastOf(op)))
}

// configIn decodes a value that may be missing.
func configIn(id shard.ID, value []byte) (shard.Config, error) {
	if value == nil {
		return shard.Config{Shard: id}, nil
	}
	return decodeConfig(id, value)
}

// lastOf returns the answer to a transaction's last op, or op itself if it is none.
func lastOf(op *etcdserverpb.ResponseOp) *etcdserverpb.ResponseOp {
	if nested := op.GetResponseTxn().GetResponses(); len(nested) > 0 {
		return nested[len(nested)-1]
	}
	return op
}
