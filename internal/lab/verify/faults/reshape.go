package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// planned begins a change that no request may notice. Go clients and a Redis
// connection to one node work on every shard until the result is called.
func (n *nemesis) planned(through *devcluster.Node, format string, args ...any) (end func()) {
	what := fmt.Sprintf(format, args...)
	ended, goClients, redis := n.begin("%s", what), n.recorder.Steady(n.ctx, ""), n.recorder.Steady(n.ctx, through.ID)
	return func() {
		n.expectInTime("no request fails during a planned change", errors.Join(goClients(), redis()))
		ended()
	}
}

// order does what the operator's commands do.
func (n *nemesis) order(change func(*placement.Layout) error) {
	n.expect("the control store takes an order", n.within(failoverLimit, func() error {
		_, err := n.store.Order(n.ctx, change)
		return err
	}))
}

func (n *nemesis) setPolicy(change func(*placement.Policy)) {
	n.order(func(l *placement.Layout) error {
		policy := l.Policy
		change(&policy)
		return l.SetPolicy(policy)
	})
}

// awaitLayout waits until nothing is under way, no node has a copy beyond the layout's,
// and the layout is as wanted. Nodes in down are not asked.
func (n *nemesis) awaitLayout(claim string, wanted func(*placement.Layout, survey.Progress) bool, down ...*devcluster.Node) {
	n.expect(fmt.Sprintf("%s within %v", claim, healLimit), n.within(healLimit, func() error {
		if _, err := n.layout(); err != nil {
			return err
		}
		s := n.ask(down...)
		for node, status := range s.Status {
			if planned := len(s.Layout.ShardsOf(node)); len(status.Copies) != planned {
				return fmt.Errorf("%s has %d copies, and should have %d", node, len(status.Copies), planned)
			}
		}
		if p := s.Progress(); p.Busy() || !wanted(s.Layout, p) {
			var text strings.Builder
			p.Print(&text)
			return fmt.Errorf("%s %s", p.Shares(), &text)
		}
		return nil
	}))
}

// evenGroups wants as many groups as the nodes fill, with even shares of the shards.
func evenGroups(l *placement.Layout, p survey.Progress) bool {
	byShards := func(a, b survey.GroupProgress) int { return cmp.Compare(a.Shards, b.Shards) }
	return len(p.Groups) == min(len(l.Nodes)/(shard.FullSet+l.Policy.Followers), l.Shards()) &&
		slices.MaxFunc(p.Groups, byShards).Shards-slices.MinFunc(p.Groups, byShards).Shards <= 1
}

// addSpares starts the nodes that the cluster has never seen, and reports whether there were any.
func (n *nemesis) addSpares() bool {
	some := len(n.cluster.Spares) > 0
	n.must(n.cluster.Grow())
	return some
}

// regroup doubles the cluster the first time. Later it changes the number of
// followers, so that the groups merge into one, or that one splits in two.
func (n *nemesis) regroup() {
	if n.addSpares() {
		return
	}
	size := len(n.cluster.Nodes)
	if len(n.router.Layout().Holders(0)) == size {
		size /= 2
	}
	n.setPolicy(func(p *placement.Policy) {
		p.Followers = size - shard.FullSet
	})
}

func (n *nemesis) awaitGroups() {
	n.awaitLayout("the shards are spread evenly over full groups", func(l *placement.Layout, p survey.Progress) bool {
		return len(l.Nodes) == len(n.cluster.Nodes) && evenGroups(l, p)
	})
}

func (n *nemesis) grow() {
	defer n.planned(n.cluster.Nodes[0], "grow or regroup the cluster")()
	n.regroup()
	n.awaitGroups()
}

// startMove regroups the cluster slowly, and returns a shard at any stage of its move.
func (n *nemesis) startMove() (moving shard.ID, began bool) {
	n.setPolicy(func(p *placement.Policy) { p.Moves = 1 })
	n.regroup()
	began = n.expect("a shard starts to move", n.within(healLimit, func() error {
		layout, err := n.layout()
		if err != nil {
			return err
		}
		i := slices.IndexFunc(layout.Homes, func(h placement.Home) bool { return h.Move.Stage != "" })
		if i < 0 {
			return errors.New("none moves")
		}
		moving = shard.ID(i)
		return nil
	}))
	n.hold(0, 2500*time.Millisecond)
	return moving, began
}

// aimAtMove waits for the three members that the single faults need.
func (n *nemesis) aimAtMove(moving shard.ID) bool {
	return n.expect("a moving shard has three members", n.within(failoverLimit, func() error {
		config := survey.Shard(n.ctx, n.router, moving).Config(moving)
		if n.aim(config); len(n.members) < shard.FullSet {
			return fmt.Errorf("the members are %v", config.Members)
		}
		return nil
	}))
}

// interruptedMove kills the planner and a member of a moving shard.
func (n *nemesis) interruptedMove() {
	defer n.begin("move shards, and kill the planner and a node meanwhile")()
	moving, began := n.startMove()
	if !began {
		return
	}
	members := survey.Shard(n.ctx, n.router, moving).Config(moving).Members
	victims := slices.Clone(n.cluster.Controls)
	if len(members) > 0 {
		victims = append(victims, n.cluster.Node(members[n.IntN(len(members))].Node).Process)
	}
	killTogether(victims...)
	n.hold(0, time.Second)
	n.restart(victims...)
	n.awaitGroups()
}

// faultyMove aims one of the single faults at a moving shard, or loses the control store.
func (n *nemesis) faultyMove() {
	defer n.begin("move shards")()
	if moving, began := n.startMove(); !began || !n.aimAtMove(moving) {
		return
	}
	if n.IntN(4) == 0 {
		n.controlLoss()
	} else {
		single[n.IntN(len(single))].play(n)
	}
	n.awaitGroups()
}

// drain empties a node or its whole region, and then undoes that.
func (n *nemesis) drain() {
	victim := n.victim()
	nodes := []shard.NodeID{victim.ID}
	if n.IntN(2) == 0 && slices.ContainsFunc(n.cluster.Nodes, func(other *devcluster.Node) bool { return other.Region != victim.Region }) {
		nodes = ids(slices.DeleteFunc(n.others(), func(other *devcluster.Node) bool { return other.Region != victim.Region }))
	}
	defer n.planned(victim, "drain and undrain %v, for %s", nodes, n.name(victim))()
	n.drainAndRestore(nodes...)
}

func (n *nemesis) drainAndRestore(nodes ...shard.NodeID) {
	inGroups := func(want bool) func(*placement.Layout, survey.Progress) bool {
		return func(l *placement.Layout, _ survey.Progress) bool {
			return !slices.ContainsFunc(nodes, func(node shard.NodeID) bool { return (l.GroupOf(node) != placement.NoGroup) != want })
		}
	}
	n.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, nodes...) })
	n.awaitLayout("the drained nodes are empty", inGroups(false))
	n.order(func(l *placement.Layout) error { return l.Restore(nodes...) })
	n.awaitLayout("the nodes are back in service", inGroups(true))
}

// remove retires one node each time, for as long as there are enough.
func (n *nemesis) remove() {
	victim := n.victim()
	if len(n.others()) <= MinNodes || !slices.Contains(n.others(), victim) {
		return
	}
	defer n.planned(n.others(victim)[0], "remove %s", n.name(victim))()
	n.order(func(l *placement.Layout) error { return l.Retire(placement.Removing, victim.ID) })
	n.awaitLayout("the node is gone", func(l *placement.Layout, _ survey.Progress) bool { return l.States[victim.ID] == placement.Removed })
	victim.Kill()
}

// replace leaves a node dead until a new one has taken its place. It then comes back.
func (n *nemesis) replace() {
	victim := n.victim()
	defer n.begin("kill %s until it is replaced", n.name(victim))()
	n.setPolicy(func(p *placement.Policy) { p.ReplaceAfter = placement.MinReplaceAfter })
	victim.Kill()
	n.addSpares()
	n.awaitLayout("the dead node is replaced", func(l *placement.Layout, _ survey.Progress) bool {
		return l.States[victim.ID] == placement.Dead && l.GroupOf(victim.ID) == placement.NoGroup
	}, victim)
	n.restart(victim.Process)
	n.awaitLayout("the node is back in service", func(l *placement.Layout, _ survey.Progress) bool { return l.GroupOf(victim.ID) != placement.NoGroup })
}

// rollingRestart restarts every node as an upgrade does: SIGTERM, start, and on to
// the next as soon as the node says that it is ready.
func (n *nemesis) rollingRestart() { n.restartInTurn(n.others()) }

func (n *nemesis) restartInTurn(nodes []*devcluster.Node) {
	n.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, node := range nodes {
		end := n.planned(nodes[(i+1)%len(nodes)], "restart %s in its turn", node.ID)
		n.sleep(ruleDelay)
		node.Terminate()
		n.restart(node.Process)
		ready := n.expect("a restarted node becomes ready", n.awaitReady())
		if end(); !ready {
			return
		}
	}
}

func (n *nemesis) awaitReady() error {
	ctx, cancel := context.WithTimeout(n.ctx, healLimit)
	defer cancel()
	return n.cluster.WaitReady(ctx)
}
