package faults

import (
	"errors"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// With two sync sets, a forwarder can lose one primary and keep another.
var twoSyncSets = devcluster.Options{Nodes: 10, Shards: 4, Regions: 1, Fanout: 2, Controls: 1, SyncSets: 2}

var forwarding = []Scenario{
	{"forwarder", "the follower that forwards writes is cut off, killed or frozen", twoSyncSets, (*nemesis).breakForwarder},
}

// breakForwarder aims each fault at the forwarder of the client whose writes are awaited.
func (n *nemesis) breakForwarder() {
	plays := []func(*devcluster.Node){n.cutFromPrimary, n.hideFailover, n.killForwarder, n.freeze}
	for _, i := range n.Perm(len(plays)) { // Clients avoid it for a while after each, so the first hits hardest.
		node := n.forwarder()
		if node == nil {
			n.must(errors.New("the clients' region has no follower to forward writes; use more nodes"))
			return
		}
		if plays[i](node); !n.rest() {
			return
		}
	}
}

// forwarder returns the first choice for the shard aimed at, or nil.
func (n *nemesis) forwarder() *devcluster.Node {
	layout := n.router.Layout()
	order, _ := layout.Forwarders(layout.Homes[n.shard].Group, n.recorder.Client().Region())
	for _, id := range order {
		if node := n.cluster.Node(id); !slices.Contains(n.members, node) {
			return node
		}
	}
	return nil
}

func (n *nemesis) cutFromPrimary(node *devcluster.Node) {
	primary := []shard.NodeID{n.primary().ID}
	defer n.begin("cut the forwarder %s from %s", node.ID, n.name(n.primary()))()
	defer n.impose(node, fault.Rules{MuteTo: primary, DeafTo: primary})()
	n.awaitRules()
	n.write("writes go round a forwarder that cannot reach their primary")
	n.awaitWriters()
	n.hold(0, 2*time.Second)
}

func (n *nemesis) hideFailover(node *devcluster.Node) {
	defer n.begin("isolate the forwarder %s, and kill %s", node.ID, n.name(n.primary()))()
	defer n.impose(node, n.isolation(node))()
	n.awaitRules()
	n.primary().Kill()
	n.write("writes go round a forwarder that has missed a failover")
	n.awaitWriters()
	n.restart(n.primary().Process)
}

// killForwarder first loses the primary's answers, so that writes commit which no client has heard of.
func (n *nemesis) killForwarder(node *devcluster.Node) {
	defer n.begin("lose the answers to the forwarder %s, and kill it", node.ID)()
	lift := n.impose(node, fault.Rules{DeafTo: []shard.NodeID{n.primary().ID}})
	n.hold(2*ruleDelay, 500*time.Millisecond)
	node.Kill()
	lift()
	n.write("writes go round a dead forwarder")
	n.awaitWriters()
	n.restart(node.Process)
}
