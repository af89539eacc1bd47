package node

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// foundingWait is how long the nodes of an earlier cluster get to show themselves. It outlasts
// a running node's pause between two calls, to the store or to its neighbour, several times.
const foundingWait = 4 * maxRetry

// listenForEarlierCluster keeps an empty node from helping to found a cluster at once. Nodes that
// have data meanwhile report to the store or, if they cannot reach it, call their neighbours.
func (n *node) listenForEarlierCluster(ctx context.Context) error {
	if n.NewCluster || n.folder.Cluster() != "" {
		return nil
	}
	var store control.Standing
	err := n.persist(ctx, func(ctx context.Context) (err error) {
		store, err = n.store.Standing(ctx)
		return err
	})
	if err != nil || store.Placed {
		return err
	}
	n.Logger.Info("the control store has placed no shards; listening for an earlier cluster first", "for", foundingWait)
	listening, stop := context.WithTimeout(ctx, foundingWait)
	defer stop()
	caller, err := link.Overhear(listening, n.listeners.peer.(*net.TCPListener), n.credentials)
	if err != nil || caller == nil || caller.Cluster == store.Cluster {
		return err
	}
	n.Logger.Error("a node of an earlier cluster is running, so no new one is founded; check its --control, then run `cascade recover`",
		"node", caller.Node, "cluster", caller.Cluster)
	return n.persist(ctx, func(ctx context.Context) error { return n.store.ReportCaller(ctx, caller.Node) })
}

// opposeSecondCluster makes the node's cluster known wherever another may be founded in its place.
func (n *node) opposeSecondCluster(ctx context.Context) {
	for reported := false; clock.Sleep(ctx, maxRetry) == nil; {
		n.callMissing(ctx)
		if _, cut := n.store.Unreached(); cut {
			n.callNeighbour(ctx)
		}
		switch displaced := strings.Contains(n.storeStatus().Trouble, control.ErrWrongCluster.Error()); {
		case !displaced:
			reported = false
		case !reported:
			reported = n.store.ReportDisplaced(ctx, n.layout.Load(), n.ID) == nil
		}
	}
}

// callNeighbour greets the nodes after this one, as far as the first that is still of its
// cluster. So each emptied node is called, and an outage of the store costs a node one call.
func (n *node) callNeighbour(ctx context.Context) {
	nodes := n.layout.Load().Nodes
	self := slices.IndexFunc(nodes, func(other placement.Node) bool { return other.ID == n.ID })
	for _, next := range slices.Concat(nodes[self+1:], nodes[:max(self, 0)]) {
		if n.greet(ctx, next.ID) {
			return
		}
	}
}

// callMissing greets each peer that has hung up, until it is back. A node may take
// longer to notice that the store is out of reach than that peer takes to return empty.
func (n *node) callMissing(ctx context.Context) {
	var calls sync.WaitGroup
	for peer := range n.missing.Range {
		calls.Go(func() {
			id := peer.(shard.NodeID)
			if _, listed := n.layout.Load().Node(id); !listed || n.greet(ctx, id) {
				n.missing.Delete(id)
			}
		})
	}
	calls.Wait()
}

// greet names the node's cluster to a peer, and reports whether that is still of it.
func (n *node) greet(ctx context.Context, peer shard.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, maxRetry)
	defer cancel()
	conn, err := n.mesh.DialStream(ctx, peer)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// peerClosed hears that a peer has closed or refused a connection.
func (n *node) peerClosed(peer shard.NodeID) {
	n.missing.Store(peer, struct{}{})
	n.engine.step(func(c *core.Core) { c.Closed(peer) })
}

// adoptUnlessHalted never saves a halted layout, so that the node can start once the halt is lifted.
func (n *node) adoptUnlessHalted(layout *placement.Layout) {
	if err := control.Halted(layout); err != nil {
		n.fail(err)
		return
	}
	n.adoptLayout(layout)
}

// reportRefusal tells a store that holds another cluster of the folder that it has turned away.
func (n *node) reportRefusal(ctx context.Context) {
	saved := n.savedLayout()
	if saved == nil {
		return
	}
	if err := n.store.ReportDisplaced(ctx, saved, n.ID); err != nil {
		n.Logger.Warn("cannot tell the control store of this node's cluster", "error", err)
	}
}
