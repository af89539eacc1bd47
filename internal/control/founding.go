package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// An emptied store with empty nodes looks just like a new cluster. Only the nodes that
// kept their data know of the earlier one. If any of them is heard of in time, no shard
// is placed. If they appear later, the second cluster is halted.
const (
	// callerKey names a node of an earlier cluster that called one of the empty nodes.
	callerKey = keyPrefix + "earlier/caller"
	// displacedPrefix has, by cluster and node, those that came after the shards were placed.
	displacedPrefix = keyPrefix + "earlier/nodes/"
	// abandonedKey is the operator's word that no earlier cluster matters.
	abandonedKey = keyPrefix + "earlier/abandoned"
)

const abandonAdvice = `to give that cluster up, stop its nodes and run "cascade control abandon"`

// ErrSecondCluster reports a cluster that would take the place of one whose data still exists.
var ErrSecondCluster = errors.New("this control store has lost an earlier cluster")

func nothingUnder(prefix string) clientv3.Cmp { return missing(prefix).WithPrefix() }

// mayFound returns the conditions under which the first layout may be stored, or ErrSecondCluster.
func (p *planner) mayFound(ctx context.Context) ([]clientv3.Cmp, error) {
	reply, err := p.client.guarded(ctx, clientv3.OpGet(abandonedKey), clientv3.OpGet(callerKey),
		clientv3.OpGet(strayPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(1)))
	if err != nil || entryOf(reply.Responses[0]) != nil {
		return nil, err
	}
	node := string(valueOf(reply.Responses[1]))
	if stray := entryOf(reply.Responses[2]); stray != nil {
		node = string(stray.Key[len(strayPrefix):])
	}
	if node != "" {
		return nil, fmt.Errorf(`%w, whose node %s still has its data; to bring that cluster back, check its nodes' --control and run "cascade recover"; %s`,
			ErrSecondCluster, node, abandonAdvice)
	}
	return []clientv3.Cmp{missing(callerKey), nothingUnder(strayPrefix)}, nil
}

// ReportCaller tells a store that has placed no shard of a node of an earlier cluster.
// The client need not be bound.
func (c *Client) ReportCaller(ctx context.Context, caller shard.NodeID) error {
	return c.write(ctx, clientv3.OpPut(callerKey, string(caller)))
}

// ReportDisplaced is for a node whose store holds another cluster than own, its last layout.
// If that cluster was founded on some of own's nodes, it is halted once two nodes have said so:
// they may hold confirmed writes, or be confirming more. One stray folder halts nothing.
func (c *Client) ReportDisplaced(ctx context.Context, own *placement.Layout, self shard.NodeID) error {
	store := &Client{pool: c.pool} // c stays bound to the node's cluster.
	s, err := store.Standing(ctx)
	if err != nil || !s.Placed || s.Cluster == own.Cluster {
		return err
	}
	store.Bind(s.Cluster, s.Floor)
	theirs, err := store.Layout(ctx)
	if err != nil || theirs == nil || !displaces(theirs, own, self) {
		return err
	}
	prefix := displacedPrefix + string(own.Cluster) + "/"
	reply, err := store.guarded(ctx, clientv3.OpPut(prefix+string(self), ""), clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()))
	if err != nil || reply.Responses[1].GetResponseRange().GetCount() < shard.MinSet {
		return err
	}
	_, err = store.Order(ctx, func(l *placement.Layout) error {
		reply, err := store.guarded(ctx, clientv3.OpGet(abandonedKey))
		if err == nil && entryOf(reply.Responses[0]) == nil {
			l.Displaced = own.Cluster
		}
		return err
	})
	return err
}

// displaces reports that a cluster runs on one of own's nodes, under the same name and
// address, and has left self out. A node with a wrong --control finds no such thing.
func displaces(theirs, own *placement.Layout, self shard.NodeID) bool {
	_, listed := theirs.Node(self)
	return !listed && slices.ContainsFunc(theirs.Nodes, func(n placement.Node) bool {
		was, known := own.Node(n.ID)
		return known && was.Addr == n.Addr
	})
}

// Halted returns ErrSecondCluster if a layout's nodes must not serve.
func Halted(l *placement.Layout) error {
	if l.Displaced == "" {
		return nil
	}
	return fmt.Errorf(`%w, %s, and founded %s on its emptied nodes; to bring the earlier one back, move this node's folder aside, `+
		`start the store and this node with empty folders, and run "cascade recover"; %s`, ErrSecondCluster, l.Displaced, l.Cluster, abandonAdvice)
}

// Abandon lets the store's cluster be founded, or go on, whatever is left of an earlier one.
func (c *Client) Abandon(ctx context.Context) error {
	s, err := c.Standing(ctx)
	if err != nil {
		return fmt.Errorf("%w; check --control", err)
	}
	c.Bind(s.Cluster, s.Floor)
	found, err := c.guarded(ctx, clientv3.OpTxn(
		[]clientv3.Cmp{missing(callerKey), nothingUnder(strayPrefix), nothingUnder(displacedPrefix)},
		nil, []clientv3.Op{clientv3.OpPut(abandonedKey, "")}))
	if err != nil {
		return err
	}
	if found.Responses[0].GetResponseTxn().GetSucceeded() {
		return errors.New("the control store knows of no earlier cluster, and nothing was changed")
	}
	if s.Placed {
		_, err = c.Order(ctx, func(l *placement.Layout) error { l.Displaced = ""; return nil })
	}
	return err
}
