package control

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// watermarkPrefix holds, for each shard, a committed point that its followers may lack (S13).
const watermarkPrefix = keyPrefix + "watermarks/"

// Watermark is a point that a shard has committed.
type Watermark struct {
	Shard shard.ID
	shard.Point
}

// RaiseWatermarks stores each watermark that is above its shard's, and returns in order
// what the store then held. A zero point only reads. No shard may come twice.
func (c *Client) RaiseWatermarks(ctx context.Context, marks []Watermark) (held []Watermark, err error) {
	ops := make([]clientv3.Op, len(marks))
	for i, mark := range marks {
		ops[i] = mark.raise()
	}
	answers, err := c.guardInParts(ctx, c.pool.queue, ops)
	if err != nil {
		return nil, err
	}
	for i, answer := range slices.Concat(answers...) {
		stored := Watermark{Shard: marks[i].Shard}
		value := valueOf(lastOf(answer))
		if value != nil && json.Unmarshal(value[min(stampBytes, len(value)):], &stored.Point) != nil {
			return nil, fmt.Errorf("watermark of shard %d: %w", stored.Shard, errBadValue)
		}
		held = append(held, stored)
	}
	return held, nil
}

func (w Watermark) raise() clientv3.Op {
	key := fmt.Sprintf("%s%05d", watermarkPrefix, w.Shard)
	get := clientv3.OpGet(key)
	if w.Position == 0 {
		return get
	}
	point, _ := json.Marshal(w.Point) // It holds only numbers.
	put := clientv3.OpPut(key, stamp(w.Position)+string(point))
	return clientv3.OpTxn([]clientv3.Cmp{stampAtLeast(key, w.Position)}, []clientv3.Op{get}, []clientv3.Op{put, get})
}
