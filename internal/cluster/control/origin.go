package control

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// These keys hold the parts of an Origin. The first is stamped with the rebuild's floor.
const (
	originalsKey    = keyPrefix + "origin/copies"
	originLayoutKey = keyPrefix + "origin/layout"
)

// Origin is what a rebuild went on from. It is empty if an earlier release began that.
type Origin struct {
	Layout    *placement.Layout // As a node or the old store had it, before any step of the planner.
	Originals Originals
}

// Originals lists the copies that nodes of an earlier release were seen to hold before a rebuild
// gave them its layout. Such a node does not tell those from the ones that it has refilled since.
type Originals map[shard.NodeID][]shard.ID

// Origin returns that of the rebuild which the client is bound to.
func (c *Client) Origin(ctx context.Context) (Origin, error) {
	_, reply, err := c.bulk(ctx, clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(originalsKey), clientv3.OpGet(originLayoutKey)}, nil))
	if err != nil {
		return Origin{}, err
	}
	var origin Origin
	found := reply.Responses[0].GetResponseTxn().GetResponses()
	if value := valueOf(found[0]); strings.HasPrefix(string(value), stamp(c.Floor())) {
		if err = unpack(value, &origin.Originals); err == nil {
			origin.Layout, err = decodeLayout(valueOf(found[1]))
		}
	}
	if err != nil {
		return Origin{}, fmt.Errorf("the origin of the rebuild: %w", err)
	}
	return origin, nil
}
