package control

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// These keys hold an Origin. The first begins with the stamp of the rebuild's floor.
const (
	originFloorKey  = keyPrefix + "origin/copies"
	originLayoutKey = keyPrefix + "origin/layout"
)

// originMark ends in an empty list of copies, without which release 3b92399 can recover no shard.
func originMark(floor shard.Epoch) string { return compress(stamp(floor), "{}") }

// Origin is what a rebuild went on from. It is empty if an earlier release began that.
type Origin struct {
	Layout *placement.Layout // As a node or the old store had it, before any step of the planner.
}

// Origin returns that of the rebuild which the client is bound to.
func (c *Client) Origin(ctx context.Context) (Origin, error) {
	_, reply, err := c.bulk(ctx, clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(originFloorKey), clientv3.OpGet(originLayoutKey)}, nil))
	if err != nil {
		return Origin{}, err
	}
	var origin Origin
	found := reply.Responses[0].GetResponseTxn().GetResponses()
	if strings.HasPrefix(string(valueOf(found[0])), stamp(c.Floor())) {
		if origin.Layout, err = decodeLayout(valueOf(found[1])); err != nil {
			return Origin{}, fmt.Errorf("the origin of the rebuild: %w", err)
		}
	}
	return origin, nil
}
