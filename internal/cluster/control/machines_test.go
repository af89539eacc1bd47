package control

import (
	"context"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTheFirstSyncSetsAreOnThreeMachines(t *testing.T) {
	t.Parallel()
	_, addr := startPlain(t, plainConfig(t))
	o := Options{Endpoints: []string{addr}}
	background(t, func(ctx context.Context) {
		if err := RunPlanner(ctx, o, &placement.Spec{Nodes: 5, Shards: 1, Followers: 2}, quiet); err != nil {
			t.Error(err)
		}
	})
	c := dialLone(t, o)
	join(t, c, 0, 0)
	for i, machine := range []shard.MachineID{"x", "x", "x", "y", "z"} {
		register(t, dialLone(t, Options{Endpoints: o.Endpoints, Machine: machine}), i, i+1)
	}
	layout := watch(t, c)(5)
	members := shard.Nodes(readAll(t, c, 1)[0].Members)
	if layout.Hosts([]shard.NodeID{"n0", "n1", "n2"}) != 1 || layout.Hosts(members) != shard.FullSet {
		t.Errorf("the nodes are %v, and the members %v", layout.Nodes, members)
	}
}
