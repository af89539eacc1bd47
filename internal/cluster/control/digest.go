package control

import (
	"context"
	"fmt"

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

// renewLayout returns the store's layout, which may be have or nil, and where to watch from. A whole fleet may
// call it at once, so it compares the digest itself: etcd would put a nested transaction into its log.
func (c *Client) renewLayout(ctx context.Context, have *placement.Layout) (*placement.Layout, cursor, error) {
	floor := c.Floor()
	e, reply, err := c.small(ctx, clientv3.OpGet(digestKey))
	if err != nil {
		return nil, cursor{}, err
	}
	if string(valueOf(reply.Responses[0])) == digestOf(have) {
		return have, cursor{e, reply.Header.Revision}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	if reply, err = c.guard(ctx, e.commit, getLayout()); err != nil {
		return nil, cursor{}, err
	}
	stored, err := storedLayout(reply.Responses[0].GetResponseRange().GetKvs())
	if err == nil {
		err = c.checkLayout(floor, have, stored)
	}
	return stored, cursor{e, reply.Header.Revision}, err
}

// checkLayout accuses a store that has forgotten a layout which it gave out: it holds none, an
// older one, or another under the same version. Another release may have encoded the same one differently.
func (c *Client) checkLayout(floor shard.Epoch, have, stored *placement.Layout) error {
	if have.Version == 0 || have.Cluster != *c.cluster.Load() || stored != nil && stored.Version > have.Version {
		return nil
	}
	if stored != nil && stored.Version == have.Version {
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
