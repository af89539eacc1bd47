package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// temptFor is longer than an evicted member needs to take over and recruit, after the
// two seconds for which a restarted store waits.
const temptFor = 6 * time.Second

// failOver makes the store take swaps.
func (n *nemesis) failOver(claim string) {
	n.primary().Kill()
	n.write(claim)
	n.restart(n.primary().Process)
}

// awaitVotes waits until every control member runs and votes. It starts one again that
// exits on finding that its folder went back.
func (n *nemesis) awaitVotes(rolledBack ...*devcluster.Process) bool {
	return n.expect(fmt.Sprintf("every control member votes within %v", healLimit), n.within(healLimit, func() error {
		if len(rolledBack) > 0 && !rolledBack[0].Alive() {
			n.restart(rolledBack[0])
			rolledBack = nil
		}
		members, err := n.store.Probe(n.ctx)
		idle := func(m control.MemberInfo) bool { return m.State != control.Voting || !m.Answers }
		if err == nil && (len(members) != len(n.cluster.Controls) || slices.ContainsFunc(members, idle)) {
			err = fmt.Errorf("the members are %+v", members)
		}
		return err
	}))
}

// controlFolder brings one control member back with less than it had, during a failover.
func (n *nemesis) controlFolder() {
	member, how := n.someControls(1)[0], n.IntN(3)
	defer n.begin("give %s %s, during a failover", member.Name, [...]string{"an empty folder", "an old folder", "its old files"}[how])()
	rollBack := n.saveFolders(member)
	n.failOver("writes resume")
	whole := n.awaitHealth()
	if rollBack(how == 2); how == 0 {
		n.empty(member)
	}
	if n.restart(member); whole {
		n.hold(0, 500*time.Millisecond)
		n.failOver("writes resume while a control member catches up,")
		n.watchEpochs(time.Second)
		n.awaitVotes(member)
	}
}

// controlReplace follows the steps for changing the control members. The new one takes
// the addresses of the old, so the nodes need no new flags.
func (n *nemesis) controlReplace() {
	old, inOneStep := n.someControls(1)[0], n.IntN(2) == 0
	name := flagOf(old, "--name")
	was, next := *name+"="+*flagOf(old, "--peer-listen"), *name+"x="+*flagOf(old, "--peer-listen")
	defer n.begin("replace the control member %s (in one step: %t)", *name, inOneStep)()
	old.Kill()
	if inOneStep {
		n.operate("control", "members", "replace", *name, next)
	} else {
		n.operate("control", "members", "remove", *name)
		n.operate("control", "members", "add", next)
	}
	*name += "x"
	for _, p := range n.cluster.Controls {
		*flagOf(p, "--members") = strings.Replace(*flagOf(p, "--members"), was, next, 1)
	}
	n.empty(old)
	n.restart(old)
	n.failOver("writes resume while a control member joins,")
	for _, p := range n.cluster.Controls {
		if !n.awaitVotes() {
			return
		}
		if p != old {
			p.Terminate()
			n.restart(p)
		}
	}
	n.awaitVotes()
}

// flagOf returns the value of a flag that a process has.
func flagOf(p *devcluster.Process, name string) *string { return &p.Argv[slices.Index(p.Argv, name)+1] }

// controlRollback takes the whole store back in place, past an eviction. Only the evicted
// member and one follower reach it at first, and they must not start a second history (S10).
func (n *nemesis) controlRollback() {
	evicted := n.secondary()
	followers := n.others(n.members...)
	behind := []*devcluster.Node{evicted, followers[n.IntN(len(followers))]}
	ahead := n.others(behind...)
	defer n.begin("roll the control store back past the eviction of %s, and show it only to %v", n.name(evicted), ids(behind))()
	rollBack := n.saveFolders(n.cluster.Controls...)
	apart := fault.Rules{MuteTo: ids(ahead), DeafTo: ids(ahead), NoControl: true}
	n.imposeAll(behind, apart)
	n.expectInTime("a member that is cut off is replaced", n.within(failoverLimit, func() error {
		config := n.ask().Config(n.shard)
		if _, listed := config.Listed(evicted.ID); listed || len(config.Members) < shard.FullSet {
			return fmt.Errorf("the members are %v", config.Members)
		}
		return nil
	}))
	n.write("writes resume while the fault lasts,")
	n.imposeAll(ahead, fault.Rules{NoControl: true})
	n.awaitRules()
	rollBack(true)
	n.restart(n.cluster.Controls...)
	apart.NoControl = false
	n.imposeAll(behind, apart)
	n.watchEpochs(temptFor)
	n.write("a healthy shard takes a write without the control store")
	n.imposeAll(n.others(), fault.Rules{})
	n.rebuildStore()
}

// controlLoss empties every control member, while nodes stay healthy, restart or are lost.
func (n *nemesis) controlLoss() {
	primary := n.primary()
	ways := []struct {
		what    string
		killed  []*devcluster.Node
		emptied bool
		silent  bool
	}{
		{what: "leave the nodes alone"},
		{what: "restart every node", killed: n.others()},
		{what: "restart " + n.name(primary), killed: n.members[:1]},
		{what: "wipe " + n.name(primary), killed: n.members[:1], emptied: true},
		{what: "kill " + n.name(primary), killed: n.members[:1], silent: true},
	}
	way := ways[n.IntN(len(ways))]
	defer n.begin("empty every control member, and %s", way.what)()
	claim := func() {}
	if len(way.killed) > 0 {
		claim = n.unclaim("the control store is lost")
	}
	lost := slices.Concat(n.cluster.Controls, processes(way.killed))
	killTogether(lost...)
	if n.empty(n.cluster.Controls...); way.emptied {
		n.empty(primary.Process)
	}
	if way.silent {
		n.restart(n.cluster.Controls...)
		n.rebuildStore("--members-stopped")
		defer n.restart(primary.Process)
	} else {
		n.restart(lost...)
		n.rebuildStore(afterAStop(len(way.killed) == len(n.others()))...)
	}
	claim()
	n.write("writes resume after the store's rebuild")
}

// afterAStop returns the flag that a rebuild may ask for only if every member has stopped.
func afterAStop(stopped bool) []string {
	if stopped {
		return []string{"--no-other-nodes"}
	}
	return nil
}

// rebuildStore runs `cascade recover` once a node asks for it.
func (n *nemesis) rebuildStore(flags ...string) {
	n.expect("a node says that the control store must be rebuilt", n.within(healLimit, func() error {
		for _, status := range n.ask().Status {
			if strings.Contains(status.Store.Trouble, control.ErrLost.Error()) {
				return nil
			}
		}
		return errors.New("none does")
	}))
	n.operate(append([]string{"recover"}, flags...)...)
	n.expect("the rebuilt store answers", n.within(failoverLimit, func() error {
		found, err := n.store.StoreState(n.ctx)
		n.store.Bind(found.Cluster, found.Floor)
		return err
	}))
}

// membersLoss destroys a whole sync set. Its disks stall first, so that the followers get
// every confirmed write, and the record must be as flawless as if nothing were lost.
func (n *nemesis) membersLoss() {
	defer n.begin("destroy %v, and accept the loss", ids(n.members))()
	claim := n.unclaim("a shard has no intact member")
	n.imposeAll(n.members, fault.Rules{DiskDelay: healLimit, NoControl: true})
	n.sleep(time.Second)
	before := n.ask().Config(n.shard)
	killTogether(processes(n.members)...)
	n.empty(processes(n.members)...)
	n.imposeAll(n.members, fault.Rules{})
	n.restart(processes(n.members)...)
	n.operate("recover")
	var err error
	if put := n.recorder.Put(n.ctx, int(n.shard), time.Second); n.failed(put) == nil {
		err = errors.New(n.recorder.Describe(put))
	}
	n.expect("a shard with no intact member waits until a loss is accepted", err)
	n.operate("recover", "--members-stopped", "--accept-loss")
	claim()
	if put := n.write("writes resume after the operator's command"); put != nil {
		if err = nil; shard.Position(put.Position).Generation() <= before.Generation {
			err = errors.New(n.recorder.Describe(put))
		}
		n.expect("the shard's positions are in a new generation", err)
	}
}
