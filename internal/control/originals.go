package control

import (
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// originalsKey holds the floor of a rebuild, and its Originals.
const originalsKey = keyPrefix + "originals"

// Originals lists the copies that nodes of an earlier release were seen to hold before a rebuild
// gave them its layout. Such a node does not tell those from the ones that it has refilled since.
type Originals map[shard.NodeID][]shard.ID

// Originals returns those of the rebuild that the client is bound to.
func (c *Client) Originals(ctx context.Context) (originals Originals, err error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(originalsKey))
	if err != nil {
		return nil, err
	}
	value := valueOf(reply.Responses[0])
	if !strings.HasPrefix(string(value), stamp(c.Floor())) { // An earlier release began the rebuild.
		return nil, nil
	}
	if err := unpack(value, &originals); err != nil {
		return nil, fmt.Errorf("%s: %w", originalsKey, err)
	}
	return originals, nil
}
