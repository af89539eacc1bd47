package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// claimPrefix has a key for each name that a node at another address is asking for.
const claimPrefix = keyPrefix + "claims/"

// ErrNameTaken reports that a node at another address is running under the same id.
var ErrNameTaken = errors.New("this --id is in use")

// holder is who has a name. The revision is zero if nobody does.
type holder struct {
	registration
	revision int64
}

// Register tells the planner where a node runs, and under which boot. It binds
// the client to cluster, even if it fails.
//
// If the name was last used at another address, Register first claims it and waits
// claimWait or longer. A holder that runs DefendName answers, and the result is ErrNameTaken.
func (c *Client) Register(ctx context.Context, cluster shard.ClusterID, node placement.Node, boot shard.BootID) error {
	c.cluster.Store(&cluster)
	if err := node.Check(); err != nil {
		return err
	}
	self, key := c.registration(node, boot), nodePrefix+string(node.ID)
	last, err := c.holderOf(ctx, node.ID)
	if err != nil || last.registration == self {
		return err
	}
	if last.revision != 0 && last.Addr != node.Addr {
		if err := c.claim(ctx, node, last); err != nil {
			return err
		}
	}
	reply, err := c.guard(ctx, c.pool.queue, clientv3.OpTxn(
		[]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", last.revision)},
		[]clientv3.Op{clientv3.OpPut(key, marshal(self)), clientv3.OpDelete(claimPrefix + string(node.ID))}, nil))
	if err == nil && !reply.Responses[0].GetResponseTxn().GetSucceeded() {
		return c.Register(ctx, cluster, node, boot) // Somebody came first, if only a copy of this call.
	}
	return err
}

// LastBoot returns the boot under which a name was last registered, or zero.
func (c *Client) LastBoot(ctx context.Context, id shard.NodeID) (shard.BootID, error) {
	last, err := c.holderOf(ctx, id)
	return last.Boot, err
}

// NeverRan reports that no node of this name can have had a part in any shard's history. Only a store
// that cannot have gone back knows that. A rebuilt one knows it once every shard has a new config.
func (c *Client) NeverRan(ctx context.Context, id shard.NodeID) (bool, error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(nodePrefix+string(id)), clientv3.OpGet(restartKey), countConfigs())
	if err != nil || entryOf(reply.Responses[0]) != nil {
		return false, err
	}
	if restart := Restart(valueOf(reply.Responses[1])); restart != waived || c.Floor() == 0 {
		return restart == NoRestart, nil
	}
	layout, err := c.Layout(ctx)
	if err != nil {
		return false, err
	}
	_, listed := layout.Node(id)
	return !listed && reply.Responses[2].GetResponseRange().GetCount() >= int64(layout.Shards()), nil
}

func (c *Client) holderOf(ctx context.Context, id shard.NodeID) (h holder, err error) {
	reply, err := c.guard(ctx, c.pool.queue, clientv3.OpGet(nodePrefix+string(id)))
	if err != nil {
		return h, err
	}
	entry := entryOf(reply.Responses[0])
	_ = json.Unmarshal(entry.GetValue(), &h.registration) // Nobody defends a bad value, so it is replaced.
	h.revision = entry.GetModRevision()
	return h, nil
}

// claim returns nil if a name's last holder shows no sign of life.
func (c *Client) claim(ctx context.Context, node placement.Node, last holder) error {
	if _, err := c.guard(ctx, c.pool.queue, clientv3.OpPut(claimPrefix+string(node.ID), node.Addr)); err != nil {
		return err
	}
	sounding, stop := context.WithCancel(ctx)
	hangs := make(chan bool, 1)
	go func() { hangs <- c.pool.anyHangs(sounding) }()
	err := c.awaitDefence(ctx, node, last, claimWait)
	if stop(); err != nil || !<-hangs {
		return err
	}
	if c.options.Logger != nil {
		c.options.Logger.Warn("a control member is silent, so waiting longer for the node that last had this --id to object", "other", last.Addr, "in_all", longClaimWait)
	}
	return c.awaitDefence(ctx, node, last, longClaimWait-claimWait)
}

func (c *Client) awaitDefence(ctx context.Context, node placement.Node, last holder, wait time.Duration) error {
	for range wait / claimPoll {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(claimPoll):
		}
		now, err := c.holderOf(ctx, node.ID)
		if err != nil {
			return err
		}
		if now.revision != last.revision && now.Addr != node.Addr {
			return fmt.Errorf("%w: node %s is running at %s, on host %s; give this node another --id, or stop that one first",
				ErrNameTaken, node.ID, now.Addr, now.Host)
		}
	}
	return nil
}

// DefendName answers each claim to a node's name, by storing its registration again
// if that is still the name's. It tells refused where the claim came from, and
// returns only when ctx ends.
func (c *Client) DefendName(ctx context.Context, node placement.Node, boot shard.BootID, refused func(addr string)) {
	key, claimKey := nodePrefix+string(node.ID), claimPrefix+string(node.ID)
	retry(ctx, func() {
		// A failure shows in the caller's other calls, so it is only retried here.
		_ = c.follow(ctx, c.small, clientv3.OpGet(claimKey), &etcdserverpb.WatchCreateRequest{Key: []byte(claimKey)}, func(claims []*mvccpb.KeyValue) error {
			claimant := string(claims[len(claims)-1].Value)
			if claimant == node.Addr {
				return nil
			}
			last, err := c.holderOf(ctx, node.ID)
			if err != nil || last.Node != node || last.Boot != boot {
				return err
			}
			reply, err := c.guarded(ctx, clientv3.OpTxn(
				[]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", last.revision)},
				[]clientv3.Op{clientv3.OpPut(key, marshal(last.registration)), clientv3.OpDelete(claimKey)}, nil))
			if err == nil && reply.Responses[0].GetResponseTxn().GetSucceeded() {
				refused(claimant)
			}
			return err
		})
	})
}
