package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// An emptied store with empty nodes looks just like a new cluster, so only an operator founds
// one. Nodes that kept their data guard against that being a mistake. If any of them is heard
// of in time, no shard is placed. If they appear later, the second cluster is halted.
const (
	// foundedKey is the operator's word that the store is to get a new cluster.
	foundedKey = keyPrefix + "founded"
	// displacedPrefix has, by cluster and node, the hosts of those that came after the shards were placed.
	displacedPrefix = keyPrefix + "earlier/nodes/"
	// abandonedKey is the operator's word that no earlier cluster matters.
	abandonedKey = keyPrefix + "earlier/abandoned"
)

const abandonAdvice = `to give that cluster up, stop its nodes and run "cascade control abandon"`

var (
	// ErrSecondCluster reports a cluster that would take the place of one whose data still exists.
	ErrSecondCluster = errors.New("this control store has lost an earlier cluster")
	// ErrUnfounded reports a store that waits for an operator to say which cluster it is to hold.
	ErrUnfounded = errors.New(`the control store is empty; run "cascade control found" for a new cluster, or "cascade recover" if it has lost one`)
)

func nothingUnder(prefix string) clientv3.Cmp { return missing(prefix).WithPrefix() }

// Found lets the planner place the shards of a new cluster, once enough nodes have
// registered. It binds the client, and returns the cluster's id.
func (c *Client) Found(ctx context.Context) (shard.ClusterID, error) {
	var s StoreState
	var err error
	starting, answered := context.WithTimeout(ctx, foundPatience)
	defer answered()
	retry(starting, func() {
		if s, err = c.StoreState(ctx); err == nil && s.Cluster == "" {
			err = errors.New("no member has stored the cluster's shape")
		}
		if err == nil && !s.Placed {
			c.Bind(s.Cluster, s.Floor)
			if _, err = c.unopposed(ctx); err == nil {
				_, err = c.guarded(ctx, clientv3.OpPut(foundedKey, ""))
			}
		} else if err == nil && s.Cluster != *c.cluster.Load() { // Otherwise an earlier try has landed.
			err = fmt.Errorf("%w: %s; nothing was changed", errFounded, s.Cluster)
		}
		if err == nil || errors.Is(err, ErrSecondCluster) || errors.Is(err, errFounded) {
			answered()
		} else {
			err = fmt.Errorf(`%w; check --control, and that "cascade control" runs with its shape flags`, err)
		}
	})
	return s.Cluster, cmp.Or(err, ctx.Err())
}

var errFounded = errors.New("the control store already holds a cluster")

// unopposed returns conditions that hold while no node of an earlier cluster matters, or ErrSecondCluster.
func (c *Client) unopposed(ctx context.Context) ([]clientv3.Cmp, error) {
	reply, err := c.guarded(ctx, clientv3.OpGet(abandonedKey),
		clientv3.OpGet(strayPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(1)))
	if err != nil || entryOf(reply.Responses[0]) != nil {
		return nil, err
	}
	if stray := entryOf(reply.Responses[1]); stray != nil {
		return nil, fmt.Errorf(`%w, whose node %s still has its data; to bring that cluster back, check its nodes' --control and run "cascade recover"; %s`,
			ErrSecondCluster, stray.Key[len(strayPrefix):], abandonAdvice)
	}
	return []clientv3.Cmp{nothingUnder(strayPrefix)}, nil
}

// mayFound returns the conditions under which the first layout may be stored, or why it may not.
func (p *planner) mayFound(ctx context.Context) ([]clientv3.Cmp, error) {
	when, err := p.client.unopposed(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := p.client.guarded(ctx, clientv3.OpGet(foundedKey))
	if err == nil && entryOf(reply.Responses[0]) == nil {
		err = ErrUnfounded
	}
	return when, err
}

// ReportDisplaced is for a node whose store holds another cluster than own, its last layout.
// If that cluster was founded on some of own's nodes, it is halted once nodes with data on two hosts
// have said so: they may hold confirmed writes, or be confirming more. One stray machine halts nothing.
func (c *Client) ReportDisplaced(ctx context.Context, own *placement.Layout, self shard.NodeID) error {
	s, err := c.StoreState(ctx)
	if err != nil || !s.Placed || s.Cluster == own.Cluster || len(own.ShardsOf(self)) == 0 {
		return err
	}
	store := c.at(s) // c stays bound to the node's cluster.
	theirs, err := store.Layout(ctx)
	if err != nil || theirs == nil || !displaces(theirs, own) {
		return err
	}
	node, _ := own.Node(self)
	if hosts, err := store.displacedHosts(ctx, own.Cluster, node); err != nil || hosts < shard.MinSet {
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

// displacedHosts records a node of an earlier cluster, and counts the hosts of such nodes as far as
// shard.MinSet. One that has since joined the store's cluster has been emptied, and no longer counts.
func (c *Client) displacedHosts(ctx context.Context, earlier shard.ClusterID, node placement.Node) (int, error) {
	prefix := displacedPrefix + string(earlier) + "/"
	reply, err := c.guarded(ctx, clientv3.OpPut(prefix+string(node.ID), node.Host), clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return 0, err
	}
	hosts := map[string]bool{}
	for _, report := range reply.Responses[1].GetResponseRange().GetKvs() {
		joined, err := c.holderOf(ctx, shard.NodeID(report.Key[len(prefix):]))
		if err != nil {
			return 0, err
		}
		if joined.revision < report.ModRevision {
			hosts[string(report.Value)] = true
		}
		if len(hosts) == shard.MinSet {
			break
		}
	}
	return len(hosts), nil
}

// displaces reports that a cluster runs on one of own's nodes, under the same name and
// address. A node with a wrong --control finds no such thing.
func displaces(theirs, own *placement.Layout) bool {
	return slices.ContainsFunc(theirs.Nodes, func(n placement.Node) bool {
		was, known := own.Node(n.ID)
		return known && was.Addr == n.Addr
	})
}

// Halted returns ErrSecondCluster if a layout's nodes must not serve.
func Halted(l *placement.Layout) error {
	if l.Displaced == "" {
		return nil
	}
	return fmt.Errorf(`%w, %s, whose nodes still have data, and %s was founded in its place; %s; to bring it back instead, `+
		`move this node's folder aside, start the store and this node with empty folders, and run "cascade recover"`,
		ErrSecondCluster, l.Displaced, l.Cluster, abandonAdvice)
}

// Abandon lets the store's cluster be founded, or go on, whatever is left of an earlier one.
func (c *Client) Abandon(ctx context.Context) error {
	s, err := c.StoreState(ctx)
	if err != nil {
		return fmt.Errorf("%w; check --control", err)
	}
	c.Bind(s.Cluster, s.Floor)
	if _, err = c.guarded(ctx, clientv3.OpPut(abandonedKey, "")); err != nil {
		return err
	}
	if s.Placed {
		_, err = c.Order(ctx, func(l *placement.Layout) error { l.Displaced = ""; return nil })
	}
	return err
}
