package control

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTheLayoutSaysWhetherEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	_, c, _ := placed(t, 1)
	first, err := c.Layout(t.Context())
	must(t, err)
	if !first.Upgraded {
		t.Error("a new cluster is not upgraded")
	}
	node := first.Nodes[0]
	for _, r := range []registration{{Node: node, Boot: 8}, newRegistration(node, 9)} {
		must(t, c.swap(t.Context(), []clientv3.Cmp{}, clientv3.OpPut(nodePrefix+string(node.ID), marshal(r))))
		eventually(t, func() error {
			l, err := c.Layout(t.Context())
			if err == nil && l.Upgraded != r.Upgraded {
				return fmt.Errorf("the layout does not follow %+v", r)
			}
			return err
		})
	}
}

func TestARebuildDoesNotPassForAnUpgrade(t *testing.T) {
	a, b := placement.Node{ID: "a"}, placement.Node{ID: "b"}
	one := map[shard.NodeID]registration{"a": newRegistration(a, 1)}
	both := map[shard.NodeID]registration{"a": one["a"], "b": newRegistration(b, 1)}
	for name, c := range map[string]struct {
		orders placement.Orders
		known  map[shard.NodeID]registration
		want   bool
	}{
		"a silent node that may be old":   {placement.Orders{}, one, false},
		"a silent node that was upgraded": {placement.Orders{Upgraded: true, Basis: 1}, one, true},
		"an upgrade in the middle of it":  {placement.Orders{Basis: 1}, both, false},
		"the same at its end":             {placement.Orders{}, both, true},
	} {
		if got := upgraded(&placement.Layout{Nodes: []placement.Node{a, b}, Orders: c.orders}, c.known); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
