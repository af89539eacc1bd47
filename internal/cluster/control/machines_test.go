package control

import (
	"context"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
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

func TestAGroupOnOneMachineHoldsBackTheLevelThatWouldStopIt(t *testing.T) {
	t.Parallel()
	m, c := foundWithAnOldNode(t)
	awaitLevels(t, c, shard.Levels{}, wire.Holdout{Node: "n0", Why: wire.OlderRelease})
	level3 := shard.Levels{Level: shard.Level3, Needs: shard.Level3}
	container := dialLone(t, Options{Endpoints: []string{m.Listen}, Machine: "x"})
	container.NoteLevels(level3)
	register(t, container, 1, 3)
	register(t, container, 0, 1)
	shares := func(node shard.NodeID) wire.Holdout { return wire.Holdout{Node: node, Why: wire.OneMachine} }
	awaitLevels(t, c, level3, shares("n0"), shares("n1"), shares("n2"))

	c.NoteLevels(level3)
	register(t, c, 0, 3)
	unsaved := func(node shard.NodeID) wire.Holdout { return wire.Holdout{Node: node, Why: wire.Unsaved} }
	awaitLevels(t, c, shard.Levels{Level: shard.Level3, Needs: shard.NewestLevel}, unsaved("n0"), unsaved("n1"), unsaved("n2"))
}

func TestNoHostsAreJoinedBesideAPlannerThatWouldPartThem(t *testing.T) {
	t.Parallel()
	known := map[shard.NodeID]registration{}
	for i, machine := range []shard.MachineID{"x", "x", "y", "z"} {
		known[testNode(i).ID] = registration{Node: testNode(i), Machine: machine}
	}
	for _, c := range []struct {
		outside, joined bool
		needs           shard.Level
	}{{outside: true}, {outside: true, joined: true, needs: shard.Level2}, {joined: true}} {
		layout, err := placement.Plan(placement.Spec{Nodes: len(known), Shards: 1}, nodesOf(known))
		must(t, err)
		layout.Needs = c.needs
		s := steward{planner: &planner{outside: c.outside}, layout: &layout, scout: survey.NewScout(&layout, nil)}
		if nodes := s.settleHosts(nodesOf(known), known); (nodes[0].Host == nodes[1].Host) != c.joined {
			t.Errorf("%+v: the nodes are %v", c, nodes)
		}
		s.scout.Close()
	}
}
