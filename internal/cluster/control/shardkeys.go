package control

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/shard"
)

// maxRangeShards keeps the answer to one transaction near a megabyte.
const maxRangeShards = 8

func shardKey(prefix string, id shard.ID) string { return fmt.Sprintf("%s%05d", prefix, id) }

// shardValue is the value of a shard's key, and the last restart before it was read.
type shardValue struct {
	value []byte
	after datedRestart
}

// guardInParts runs the ops of many shards in transactions that overlap, since each may take a trip between regions.
// Every transaction ends with the ops in also. It returns the answers of each, in order.
func (c *Client) guardInParts(ctx context.Context, commit committer, ops []clientv3.Op, also ...clientv3.Op) ([][]*etcdserverpb.ResponseOp, error) {
	parts := slices.Collect(slices.Chunk(ops, maxTxnShards))
	answers := make([][]*etcdserverpb.ResponseOp, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTxnsInFlight)
	for i, part := range parts {
		group.Go(func() error {
			reply, err := c.guard(ctx, commit, append(part, also...)...)
			if err == nil {
				answers[i] = reply.Responses[:len(part)+len(also)]
			}
			return err
		})
	}
	return answers, group.Wait()
}

// readShards returns the value that each of some shards has under a prefix, if any.
func (c *Client) readShards(ctx context.Context, commit committer, prefix string, ids []shard.ID) (map[shard.ID]shardValue, error) {
	replies, err := c.guardInParts(ctx, commit, rangesOver(prefix, ids), clientv3.OpGet(restartKey))
	if err != nil {
		return nil, err
	}
	values := make(map[shard.ID]shardValue, len(ids))
	for _, answers := range replies {
		after := c.noteRestart(entryOf(answers[len(answers)-1]))
		for _, answer := range answers[:len(answers)-1] {
			for _, kv := range answer.GetResponseRange().GetKvs() {
				id, err := strconv.ParseUint(string(kv.Key[len(prefix):]), 10, 16)
				if err != nil {
					return nil, fmt.Errorf("%s: %w", kv.Key, errBadValue)
				}
				values[shard.ID(id)] = shardValue{kv.Value, after}
			}
		}
	}
	return values, nil
}

// rangesOver returns gets for the keys of these shards. Neighbours share one if that saves transactions.
func rangesOver(prefix string, ids []shard.ID) (ops []clientv3.Op) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for longest := min(1+len(ids)/maxTxnShards, maxRangeShards); len(ids) > 0; {
		n := 1
		for n < min(longest, len(ids)) && ids[n] == ids[n-1]+1 {
			n++
		}
		var span []clientv3.OpOption
		if n > 1 {
			span = append(span, clientv3.WithRange(shardKey(prefix, ids[n-1]+1)))
		}
		ops, ids = append(ops, clientv3.OpGet(shardKey(prefix, ids[0]), span...)), ids[n:]
	}
	return ops
}
