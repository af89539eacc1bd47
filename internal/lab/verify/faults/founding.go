package faults

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// foundingTakes is longer than empty nodes need to start a cluster, if the store lets them.
const foundingTakes = 7 * time.Second

// secondCluster empties the control store and enough followers for a cluster of their own.
// The store gets the flags of a cluster that began with that few nodes.
func (n *nemesis) secondCluster() {
	var emptied []*devcluster.Node
	for _, node := range n.others() {
		if len(emptied) < shard.FullSet && !n.seated(node) {
			emptied = append(emptied, node)
		}
	}
	if len(emptied) < shard.FullSet {
		n.must(errors.New("this scenario needs three nodes that are in no sync set"))
		return
	}
	kept, cutOff := n.others(emptied...), n.IntN(2) == 0
	defer n.begin("empty the control store and %v (the others are cut off from the store: %t)", ids(emptied), cutOff)()
	n.imposeAll(kept, fault.Rules{NoControl: cutOff})
	lost := append(processes(emptied), n.cluster.Controls...)
	killTogether(lost...)
	n.empty(lost...)
	for _, p := range n.cluster.Controls {
		*flagOf(p, "--nodes"), *flagOf(p, "--followers") = strconv.Itoa(shard.FullSet), "0"
	}
	n.restart(lost...)
	n.sleep(foundingTakes)
	found, err := n.store.StoreState(n.ctx)
	if err == nil && found.Placed {
		err = fmt.Errorf("it has placed the shards of %s", found.Cluster)
	}
	alone := n.expect("an emptied control store founds no second cluster", err)
	n.write("a healthy shard takes a write without the control store")
	if n.imposeAll(kept, fault.Rules{}); alone {
		n.rebuildStore()
	}
}

// seated reports that a node is a member of some shard.
func (n *nemesis) seated(node *devcluster.Node) bool {
	s := n.ask()
	for id := range shard.ID(s.Layout.Shards()) {
		if _, listed := s.Config(id).Listed(node.ID); listed {
			return true
		}
	}
	return false
}
