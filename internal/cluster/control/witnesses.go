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

func witnessKey(id shard.ID) string { return shardKey(witnessPrefix, id) }

func holdersIn(layout *placement.Layout, id shard.ID) []shard.NodeID {
	if layout == nil || int(id) >= layout.Shards() {
		return nil
	}
	return layout.Holders(id)
}

// witnessEncoder keeps the last list that it has encoded, since a cohort's shards have the same.
type witnessEncoder struct {
	last  shard.Witnesses
	value string
}

// put goes with the put of a config.
func (e *witnessEncoder) put(config shard.Config, witnesses []shard.NodeID) clientv3.Op {
	if len(witnesses) == 0 {
		return clientv3.OpDelete(witnessKey(config.Shard))
	}
	if e.last.Epoch != config.Epoch || !slices.Equal(e.last.Nodes, witnesses) {
		nodes := slices.Sorted(slices.Values(witnesses))
		value, _ := json.Marshal(shard.Witnesses{Epoch: config.Epoch, Nodes: nodes}) // It holds only numbers and strings.
		e.last, e.value = shard.Witnesses{Epoch: config.Epoch, Nodes: witnesses}, string(value)
	}
	return clientv3.OpPut(witnessKey(config.Shard), e.value)
}

// ReadWitnesses returns the last witnesses that were stored for each shard, in order. They
// are of an older epoch than its config, or of none, if an earlier release stored that.
func (c *Client) ReadWitnesses(ctx context.Context, ids []shard.ID) (all []shard.Witnesses, err error) {
	values, err := c.readShards(ctx, c.pool.awaitIfFew, witnessPrefix, ids)
	if err != nil {
		return nil, err
	}
	decoded := map[string]shard.Witnesses{"": {}} // A sync set's shards have the same.
	for _, id := range ids {
		stored, known := decoded[string(values[id].value)]
		if !known {
			if json.Unmarshal(values[id].value, &stored) != nil {
				return nil, fmt.Errorf("witnesses of shard %d: %w", id, errBadValue)
			}
			decoded[string(values[id].value)] = stored
		}
		all = append(all, stored)
	}
	return all, nil
}
