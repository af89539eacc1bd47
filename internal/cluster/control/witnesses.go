package control

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// witnessPrefix holds the witnesses of each shard's config (S10). They have a key of their
// own, since a swap compares the config's bytes, and an earlier release would leave them out.
const witnessPrefix = keyPrefix + "witnesses/"

func witnessKey(id shard.ID) string { return fmt.Sprintf("%s%05d", witnessPrefix, id) }

func holdersIn(layout *placement.Layout, id shard.ID) []shard.NodeID {
	if layout == nil || int(id) >= layout.Shards() {
		return nil
	}
	return layout.Holders(id)
}

// putWitnesses goes with the put of a config.
func putWitnesses(config shard.Config, witnesses []shard.NodeID) clientv3.Op {
	if len(witnesses) == 0 {
		return clientv3.OpDelete(witnessKey(config.Shard))
	}
	nodes := slices.Sorted(slices.Values(witnesses))
	value, _ := json.Marshal(shard.Witnesses{Epoch: config.Epoch, Nodes: nodes}) // It holds only numbers and strings.
	return clientv3.OpPut(witnessKey(config.Shard), string(value))
}

// ReadWitnesses returns the last witnesses that were stored for each shard, in order. They
// are of an older epoch than its config, or of none, if an earlier release stored that.
func (c *Client) ReadWitnesses(ctx context.Context, ids []shard.ID) (all []shard.Witnesses, err error) {
	for some := range slices.Chunk(ids, maxTxnShards) {
		ops := make([]clientv3.Op, len(some))
		for i, id := range some {
			ops[i] = clientv3.OpGet(witnessKey(id))
		}
		reply, err := c.guard(ctx, c.pool.queue, ops...)
		if err != nil {
			return nil, err
		}
		for i, id := range some {
			var stored shard.Witnesses
			if value := valueOf(reply.Responses[i]); value != nil && json.Unmarshal(value, &stored) != nil {
				return nil, fmt.Errorf("witnesses of shard %d: %w", id, errBadValue)
			}
			all = append(all, stored)
		}
	}
	return all, nil
}
