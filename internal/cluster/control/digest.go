package control

import (
	"context"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// digestKey is put with every layout, and holds its version and a hash.
const digestKey = keyPrefix + "digest"

func digestOf(l *placement.Layout) string {
	return fmt.Sprintf("%s%016x", stamp(l.Version), xxh3.HashString(marshal(l)))
}

// checkLayout accuses a store that has forgotten a layout which it gave out: it holds an
// older one, or another under the same version.
func (c *Client) checkLayout(ctx context.Context, have *placement.Layout) error {
	if have.Version == 0 || have.Cluster != *c.cluster.Load() {
		return nil
	}
	floor := c.Floor()
	asNew := clientv3.OpTxn([]clientv3.Cmp{stampAtLeast(layoutKey, have.Version)}, []clientv3.Op{clientv3.OpGet(digestKey)}, nil)
	_, reply, err := c.small(ctx, asNew)
	if err != nil {
		return err
	}
	if found := reply.Responses[0]; found.GetResponseTxn().GetSucceeded() {
		digest := string(valueOf(lastOf(found)))
		if !strings.HasPrefix(digest, stamp(have.Version)) || digest == digestOf(have) {
			return nil
		}
		// Another release may have encoded the same layout differently.
		stored, err := c.Layout(ctx)
		if err != nil || stored.Version != have.Version {
			return err
		}
		if change := placement.Diff(have, stored); !change.Regroups() && len(change.Homes) == 0 && change.Orders == nil {
			return nil
		}
	}
	reason := fmt.Sprintf("it has forgotten layout %d", have.Version)
	c.Accuse(floor, reason)
	return fmt.Errorf("%w: %s", ErrLost, reason)
}

// checkTags accuses a store whose newer layout changes a tag, since it must have gone back in between.
// A rebuild has weighed the nodes' homes already, and has the last word.
func (c *Client) checkTags(floor shard.Epoch, have, next *placement.Layout) error {
	if rebuilt := next.Version > have.Version+layoutGap/2; rebuilt || next.KeepsTags(have) {
		return nil
	}
	reason := fmt.Sprintf("it has forgotten the homes of layout %d", have.Version)
	c.Accuse(floor, reason)
	return fmt.Errorf("%w: %s", ErrLost, reason)
}
