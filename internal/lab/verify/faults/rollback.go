package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// aloneFor is how long members commit without their followers. It is well past the second
// for which the fault model lets a commit be known to them alone.
const aloneFor = 2 * time.Second

var rollbacks = []Scenario{
	{"disk-rollback", "a member's disk goes back in place, and it starts before the intact ones", oneSyncSet(1), (*nemesis).diskRollback},
	{"failover-rollback", "the control store goes back past a failover, and the three nodes that saw it stay away", oneSyncSet(3), failoverRollback(0)},
	{"lagging-rollback", "the same, with two control members that go back beside one that lagged", oneSyncSet(3), failoverRollback(1)},
	{"layout-rollback", "the control store goes back past changes of the layout alone", oneSyncSet(3), (*nemesis).layoutRollback},
}

func oneSyncSet(controls int) devcluster.Options {
	return devcluster.Options{Nodes: 7, Shards: 4, Regions: 1, Fanout: 2, Controls: controls, SyncSets: 1}
}

// diskRollback leaves no follower that has seen past an old disk. Only the watermark in
// the control store shows that it is old (S13).
func (n *nemesis) diskRollback() {
	old, members, followers := n.secondary(), n.members, n.others(n.members...)
	defer n.begin("cut the followers off, roll %s back in place, and start the other members late", n.name(old))()
	n.imposeAll(followers, fault.Rules{MuteTo: ids(members), DeafTo: ids(members)})
	n.awaitRules()
	rollBack := n.saveFolders(old.Process)
	last := n.write("a shard takes a write without its followers")
	n.sleep(aloneFor)
	claim := n.unclaim("the intact members are down")
	killTogether(processes(members)...)
	rollBack(true)
	n.imposeAll(followers, fault.Rules{})
	if n.restart(old.Process); last != nil {
		n.expect("a member with an old disk neither confirms a write nor answers a read", n.keepAsking(last, []*devcluster.Node{old}))
	}
	n.restart(processes(slices.DeleteFunc(slices.Clone(members), func(m *devcluster.Node) bool { return m == old }))...)
	claim()
	if n.write("writes resume once the intact members are back,") != nil && last != nil {
		n.expectEverywhere("the write that the old disk lacked is on every copy", last, n.others())
	}
}

// failoverRollback lets the two secondaries go on with one follower, and then shows the store
// as it was to all the other nodes. So many control members only lag, and never restart.
func failoverRollback(lagging int) func(*nemesis) {
	return func(n *nemesis) {
		ahead, stopped := slices.Concat(n.members[1:], n.others(n.members...)[:1]), n.IntN(2) == 0
		behind, controls := n.others(ahead...), n.someControls(len(n.cluster.Controls))
		defer n.begin("roll the control store back past a failover to %v (which then stop: %t)", ids(ahead), stopped)()
		claim := n.unclaim("the store has gone back, and the nodes that know it are away")
		if lagging > 0 {
			// Once the others have reconnected, nothing more waits in the paused member's sockets.
			controls[0].Pause()
			n.restart(controls[lagging:]...)
			n.sleep(control.VouchGrace)
			n.expect("every member vouches for the restarted store", n.within(healLimit, n.membersVouched))
		}
		rollBack := n.saveFolders(controls[lagging:]...)
		apart := fault.Rules{MuteTo: ids(ahead), DeafTo: ids(ahead), NoControl: true}
		n.imposeAll(behind, apart)
		n.awaitRules()
		last := n.write("two members go on with one follower")
		n.imposeAll(ahead, fault.Rules{NoControl: true})
		if n.awaitRules(); stopped {
			killTogether(processes(ahead)...)
		}
		rollBack(true)
		for _, p := range controls[:lagging] {
			p.Resume()
		}
		apart.NoControl = false
		n.imposeAll(behind, apart)
		n.restart(controls[lagging:]...)
		n.watchEpochs(temptFor)
		n.expect("the nodes that missed the failover take no write", n.noneLeads(behind))
		if n.imposeAll(n.others(), fault.Rules{}); stopped {
			n.restart(processes(ahead)...)
		}
		n.rebuildStore(afterAStop(stopped)...)
		if claim(); last != nil {
			n.expectEverywhere("the write after the failover is on every copy", last, n.others())
		}
	}
}

func (n *nemesis) membersVouched() error {
	ctx, found := context.WithTimeout(n.ctx, failoverLimit)
	defer found()
	var last control.Restart
	n.store.WatchRestarts(ctx, func(r control.Restart) error { last = r; found(); return nil })
	vouchers, err := n.store.Vouchers(n.ctx, last, ids(n.members))
	if err == nil && (!last.InQuestion() || len(vouchers.Nodes) < len(n.members)) {
		err = fmt.Errorf("only %v have", vouchers.Nodes)
	}
	return err
}

func (n *nemesis) noneLeads(nodes []*devcluster.Node) error {
	s := n.ask(n.others(nodes...)...)
	for _, node := range nodes {
		if c := s.Copy(node.ID, n.shard); c != nil && c.Writable {
			return fmt.Errorf("%s does, in %+v", node.ID, c.Config)
		}
	}
	return nil
}

// layoutRollback drains a follower, which changes no sync set, and makes the store forget that.
func (n *nemesis) layoutRollback() {
	followers := n.others(n.members...)
	node := followers[n.IntN(len(followers))]
	defer n.begin("roll the control store back past the drain of %s", node.ID)()
	rollBack := n.saveFolders(n.cluster.Controls...)
	n.order(func(l *placement.Layout) error { return l.Retire(placement.Drained, node.ID) })
	n.awaitLayout("the node is drained", func(l *placement.Layout, _ survey.Progress) bool { return l.GroupOf(node.ID) == placement.NoGroup })
	rollBack(true)
	n.restart(n.cluster.Controls...)
	n.rebuildStore()
	layout, err := n.layout()
	if err == nil && layout.States[node.ID] != placement.Drained {
		err = errors.New("it is in service")
	}
	n.expect("the rebuilt store remembers the drain", err)
	n.order(func(l *placement.Layout) error { return l.Restore(node.ID) })
	n.awaitLayout("the node is back", func(l *placement.Layout, _ survey.Progress) bool { return l.GroupOf(node.ID) != placement.NoGroup })
}
