package faults

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func (n *nemesis) isolate() {
	node := n.victim()
	rules := n.isolation(node)
	rules.NoControl = n.IntN(2) == 0
	defer n.begin("isolate %s (from the control store too: %t)", n.name(node), rules.NoControl)()
	defer n.impose(node, rules)()
	n.outage()
}

func (n *nemesis) cut() {
	pair := n.Perm(len(n.members))
	a, b := n.members[pair[0]], n.members[pair[1]]
	defer n.begin("cut %s from %s", n.name(a), n.name(b))()
	defer n.impose(a, fault.Rules{MuteTo: []shard.NodeID{b.ID}, DeafTo: []shard.NodeID{b.ID}})()
	n.outage()
}

func (n *nemesis) oneWayCut() {
	node := n.victim()
	peers := ids(n.others(node))
	if other := n.members[n.IntN(len(n.members))]; n.IntN(2) == 0 && other != node {
		peers = []shard.NodeID{other.ID}
	}
	rules, direction := fault.Rules{MuteTo: peers}, "sends to"
	if n.IntN(2) == 0 {
		rules, direction = fault.Rules{DeafTo: peers}, "is sent by"
	}
	defer n.begin("lose what %s %s %v", n.name(node), direction, peers)()
	defer n.impose(node, rules)()
	n.outage()
}

// mutedPrimary leaves a node that can still change configs, and that no member
// can hear. It must not keep taking its shards back.
func (n *nemesis) mutedPrimary() {
	node := n.primary()
	defer n.begin("lose all that %s sends to other nodes", n.name(node))()
	defer n.impose(node, fault.Rules{MuteTo: ids(n.others(node))})()
	n.awaitRules()
	n.write("writes resume while the fault lasts,")
	n.awaitWriters()
}
