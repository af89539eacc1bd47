package control

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// waiverPrefix holds the last Restart for which an operator has let each shard go on without vouches.
const waiverPrefix = keyPrefix + "waivers/"

func waiverKey(id shard.ID) string { return fmt.Sprintf("%s%05d", waiverPrefix, id) }

// LastRestart returns the store's last Restart.
func (c *Client) LastRestart(ctx context.Context) (Restart, error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(restartKey))
	if err != nil {
		return NoRestart, err
	}
	return Restart(valueOf(reply.Responses[0])), nil
}

// WaiveShards is WaiveVouching for some shards, until the store next restarts.
func (c *Client) WaiveShards(ctx context.Context, ids []shard.ID) error {
	last, err := c.LastRestart(ctx)
	if err != nil || !last.InQuestion() {
		return err
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	configs, err := c.LastConfigs(ctx, ids)
	if err == nil {
		err = c.Reveal(ctx, last, configs)
	}
	if err != nil {
		return err
	}
	ops := make([]clientv3.Op, len(ids))
	for i, id := range ids {
		ops[i] = clientv3.OpPut(waiverKey(id), string(last))
	}
	return c.writeEach(ctx, ops)
}

// Waived returns the shards whose swaps need nobody to vouch for r.
func (c *Client) Waived(ctx context.Context, r Restart) (ids []shard.ID, err error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(waiverPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	for _, kv := range reply.Responses[0].GetResponseRange().GetKvs() {
		if id, err := strconv.ParseUint(string(kv.Key[len(waiverPrefix):]), 10, 16); err == nil && Restart(kv.Value) == r {
			ids = append(ids, shard.ID(id))
		}
	}
	return ids, nil
}
