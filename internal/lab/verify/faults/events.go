package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	// OperatorAfter is how long writes may stay away before a trial counts as needing an operator.
	OperatorAfter = 20 * time.Second
	// excusedWithin allows for the planner's rounds beside the minute itself.
	excusedWithin = placement.ExcuseAfter + 15*time.Second
	// pausesInATrial is how many machines a trial of pauses freezes, one after another.
	pausesInATrial = 5
)

// Event is something that happens to ordinary machines. Unlike a Scenario it may stop a shard, which is then counted.
type Event struct {
	Name string
	// MayWait says that it may need an operator, unless restores are ruled out.
	MayWait bool
	play    func(*trial)
}

// Events lists them all.
func Events() []Event {
	return []Event{
		{"rolling-reboot", false, (*trial).rollingReboot},
		{"rolling-reboot-beside-dead", false, func(t *trial) { t.endNodes(t.cluster.Nodes, 1); t.rollingReboot() }},
		{"pauses", false, (*trial).pauses},
		{"power-loss", false, func(t *trial) { t.blackout(nil, nil) }},
		{"power-loss-two-empty", false, func(t *trial) { t.blackout(nil, t.spareMachines(2)) }},
		{"power-loss-one-gone", true, func(t *trial) { t.blackout(t.spareMachines(1), nil) }},
		{"power-loss-two-gone", true, func(t *trial) { t.blackout(t.spareMachines(2), nil) }},
		{"region-lost", false, (*trial).loseRegion},
		{"region-lost-reboot", true, func(t *trial) { t.loseRegion(); t.rebootAControlMember() }},
		{"region-lost-minute-reboot", false, func(t *trial) { t.loseRegion(); t.awaitExcuses(); t.rebootAControlMember() }},
		{"regions-in-turn", false, (*trial).regionsInTurn},
		{"autoscaler-failover", false, (*trial).scaleDownAndFailOver},
		{"autoscaler-minute-power-loss", false, func(t *trial) { t.scaleDown(); t.awaitExcuses(); t.blackout(nil, nil) }},
		{"autoscaler-remove-power-loss", false, func(t *trial) { t.remove(t.scaleDown()); t.blackout(nil, nil) }},
	}
}

// Outcome is what one trial of an event came to.
type Outcome struct {
	Stopped bool          // Some shard took no write for OperatorAfter.
	Longest time.Duration // The longest wait for writes that ended by itself.
}

// Trial returns a scenario that plays the event, and fills in its outcome. The cluster needs a control member for each
// region. replaceAfter, unless zero, is set as by `cascade rebalance`, and so shortens the minute.
func (e Event) Trial(replaceAfter time.Duration, outcome *Outcome) Scenario {
	return Scenario{Name: e.Name, Shape: threeRegions, play: func(n *nemesis) {
		if replaceAfter != 0 {
			n.setPolicy(func(p *placement.Policy) { p.ReplaceAfter = replaceAfter })
		}
		t := &trial{nemesis: n, Outcome: outcome, down: map[*devcluster.Process]bool{}}
		t.placeControlMembers()
		defer n.begin("%s", e.Name)()
		defer n.unclaim("an event may stop a shard")()
		e.play(t)
		t.repair()
	}}
}

// trial is one play of an Event. Once a shard has stopped, its further steps do nothing.
type trial struct {
	*nemesis
	*Outcome
	machines []machine
	down     map[*devcluster.Process]bool
	removed  []shard.NodeID
}

// machine runs a node, and perhaps a control member.
type machine struct {
	node    *devcluster.Node
	control *devcluster.Process // Nil on most.
}

func processesOf(machines ...machine) (all []*devcluster.Process) {
	for _, m := range machines {
		if all = append(all, m.node.Process); m.control != nil {
			all = append(all, m.control)
		}
	}
	return all
}

// placeControlMembers puts one on a random machine of each region, and leaves the machines in a random order.
func (t *trial) placeControlMembers() {
	controls, seated := t.cluster.Controls, map[shard.Region]bool{}
	for _, i := range t.Perm(len(t.cluster.Nodes)) {
		m := machine{node: t.cluster.Nodes[i]}
		if !seated[m.node.Region] && len(controls) > 0 {
			m.control, controls, seated[m.node.Region] = controls[0], controls[1:], true
		}
		t.machines = append(t.machines, m)
	}
	t.Shuffle(len(t.machines), func(i, j int) { t.machines[i], t.machines[j] = t.machines[j], t.machines[i] })
}

// running returns the machines whose nodes run, and which meet a condition.
func (t *trial) running(meets func(machine) bool) []machine {
	return slices.DeleteFunc(slices.Clone(t.machines), func(m machine) bool { return t.down[m.node.Process] || !meets(m) })
}

func anyMachine(machine) bool { return true }

// spareMachines draws machines of which at most one has a control member, so that most of the store is left.
func (t *trial) spareMachines(count int) (drawn []machine) {
	hasControl := func(m machine) bool { return m.control != nil }
	for _, m := range t.machines {
		if len(drawn) < count && (!hasControl(m) || !slices.ContainsFunc(drawn, hasControl)) {
			drawn = append(drawn, m)
		}
	}
	return drawn
}

// cutPower leaves the processes frozen, so that none of their connections is closed.
func (t *trial) cutPower(processes ...*devcluster.Process) {
	devcluster.PauseTogether(processes...)
	for _, p := range processes {
		t.down[p] = true
	}
}

// boot starts processes on machines that have lost their memory.
func (t *trial) boot(processes ...*devcluster.Process) {
	for _, p := range processes {
		t.must(p.CutPower())
	}
	for _, p := range processes {
		t.restart(p)
		delete(t.down, p)
	}
}

// repair starts all that is down. That ends any wait, and the sweep can then compare every copy.
func (t *trial) repair() {
	if t.removed != nil {
		t.order(func(l *placement.Layout) error { return l.Restore(t.removed...) })
	}
	t.boot(slices.DeleteFunc(t.cluster.Processes(), func(p *devcluster.Process) bool { return !t.down[p] })...)
}

// awaitWrites waits until every shard has confirmed a write, and records how long that took.
func (t *trial) awaitWrites() {
	if t.Stopped {
		return
	}
	began := time.Now()
	var shards sync.WaitGroup
	failures := make([]error, t.router.Layout().Shards())
	for id := range failures {
		shards.Go(func() {
			failures[id] = t.within(OperatorAfter, func() error {
				if put := t.recorder.Put(t.ctx, id, time.Second); put.Result != history.OK {
					return fmt.Errorf("shard %d takes no write", id)
				}
				return nil
			})
		})
	}
	shards.Wait()
	if err := errors.Join(failures...); err != nil {
		t.Stopped = true
		t.log.Warn("an operator is needed", "error", err, "problems", fmt.Sprintf("%+v", t.ask().Problems()))
		return
	}
	t.Longest = max(t.Longest, time.Since(began))
}

// awaitReady waits for the /readyz of each node that runs.
func (t *trial) awaitReady() {
	if t.Stopped {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, healLimit)
	defer cancel()
	t.expect("the nodes of a shard that takes writes become ready", t.cluster.WaitReady(ctx))
}

func (t *trial) reboot(m machine, inOrder bool) {
	if t.Stopped {
		return
	}
	t.log.Info("reboot", "node", m.node.ID, "with_control_member", m.control != nil, "in_order", inOrder)
	processes := processesOf(m)
	if inOrder {
		var stops sync.WaitGroup
		for _, p := range processes {
			stops.Go(p.Terminate)
		}
		stops.Wait()
	}
	t.cutPower(processes...)
	t.hold(time.Second, 2*time.Second)
	t.boot(processes...)
	t.awaitWrites()
	t.awaitReady()
}

func (t *trial) rollingReboot() {
	inOrder := t.IntN(2) == 0
	for _, m := range t.running(anyMachine) {
		t.reboot(m, inOrder)
	}
}

func (t *trial) rebootAControlMember() {
	t.reboot(t.running(func(m machine) bool { return m.control != nil })[0], true)
}

// endNodes ends some of these nodes for good, and returns them. The control members of their machines run on.
func (t *trial) endNodes(among []*devcluster.Node, count int) (ended []*devcluster.Node) {
	for _, i := range t.Perm(len(among))[:count] {
		ended = append(ended, among[i])
	}
	t.log.Info("end for good", "nodes", ids(ended))
	t.cutPower(processes(ended)...)
	t.awaitWrites()
	return ended
}

// pauses freezes machines for 2 to 3 s. Most of their nodes' clocks stop too, which a control member's cannot.
func (t *trial) pauses() {
	if t.IntN(2) == 0 {
		t.endNodes(t.cluster.Nodes, 1)
	}
	for range pausesInATrial {
		running := t.running(anyMachine)
		m := running[t.IntN(len(running))]
		t.must(m.node.SetFaults(fault.Rules{ClockStops: t.IntN(4) > 0}))
		devcluster.PauseTogether(processesOf(m)...)
		t.hold(2*time.Second, 3*time.Second)
		for _, p := range processesOf(m) {
			p.Resume()
		}
		t.awaitWrites()
	}
}

// blackout cuts the power of all that runs. Some machines never return, and some return with empty disks.
func (t *trial) blackout(gone, emptied []machine) {
	if t.Stopped {
		return
	}
	all := slices.DeleteFunc(t.cluster.Processes(), func(p *devcluster.Process) bool { return t.down[p] })
	t.log.Info("cut all power", "members", ids(t.members), "gone", namesOf(gone), "emptied", namesOf(emptied))
	t.cutPower(all...)
	t.hold(time.Second, 2*time.Second)
	for _, p := range processesOf(emptied...) {
		p.Kill()
		t.empty(p)
	}
	t.boot(slices.DeleteFunc(all, func(p *devcluster.Process) bool { return slices.Contains(processesOf(gone...), p) })...)
	t.awaitWrites()
}

func namesOf(machines []machine) (names []string) {
	for _, p := range processesOf(machines...) {
		names = append(names, p.Name)
	}
	return names
}

// darkenRegion cuts the power of a region, and returns its processes.
func (t *trial) darkenRegion(region shard.Region) []*devcluster.Process {
	t.log.Info("cut the power of a region", "region", region)
	dark := processesOf(t.running(func(m machine) bool { return m.node.Region == region })...)
	t.cutPower(dark...)
	t.awaitWrites()
	return dark
}

func (t *trial) loseRegion() {
	regions := t.router.Layout().Regions()
	t.darkenRegion(regions[t.IntN(len(regions))])
}

func (t *trial) regionsInTurn() {
	regions := t.router.Layout().Regions()
	for _, i := range t.Perm(len(regions)) {
		if !t.Stopped {
			t.boot(t.darkenRegion(regions[i])...)
			t.awaitReady()
		}
	}
}

// scaleDown ends about half of the followers with no drain: 1 of 5 nodes, 4 of 9 or 11 of 20.
func (t *trial) scaleDown() []*devcluster.Node {
	followers := t.others(t.members...)
	return t.endNodes(followers, cmp.Or(2*len(followers)/3, 1))
}

func (t *trial) scaleDownAndFailOver() {
	if t.scaleDown(); t.IntN(2) == 0 {
		t.rollingReboot()
	}
	if !t.Stopped {
		t.aim(t.ask(t.downNodes()...).Config(t.shard))
		t.endNodes(t.members[:1], 1)
	}
}

func (t *trial) downNodes() []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(t.cluster.Nodes), func(node *devcluster.Node) bool { return !t.down[node.Process] })
}

// remove gives the order of `cascade remove`, and waits until the nodes are in no group.
func (t *trial) remove(nodes []*devcluster.Node) {
	t.removed = ids(nodes)
	t.order(func(l *placement.Layout) error { return l.Retire(placement.Removing, t.removed...) })
	t.awaitWitnessesWithout(nodes, healLimit)
}

// awaitExcuses gives the cluster its minute, unless restores are ruled out.
func (t *trial) awaitExcuses() {
	if layout, err := t.layout(); !t.Stopped && (err != nil || !layout.TrustsDisks()) {
		t.awaitWitnessesWithout(t.downNodes(), excusedWithin)
	}
}

func (t *trial) awaitWitnessesWithout(nodes []*devcluster.Node, limit time.Duration) {
	var all []shard.ID
	for id := range shard.ID(t.router.Layout().Shards()) {
		all = append(all, id)
	}
	gone := func(node shard.NodeID) bool { return slices.Contains(ids(nodes), node) }
	t.expect(fmt.Sprintf("the nodes that are gone stop being witnesses within %v", limit), t.within(limit, func() error {
		stored, err := t.store.ReadWitnesses(t.ctx, all)
		for id, witnesses := range stored {
			if slices.ContainsFunc(witnesses.Nodes, gone) {
				return fmt.Errorf("shard %d has %v", id, witnesses.Nodes)
			}
		}
		return err
	}))
}
