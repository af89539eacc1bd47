package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	// failoverLimit is promise P5.
	failoverLimit = 10 * time.Second
	// healLimit is how long a repaired cluster may take to be whole again.
	healLimit = time.Minute
	pollPause = 50 * time.Millisecond
	// ruleDelay is how long a node needs to notice new fault rules, and what was on its way to arrive.
	ruleDelay = 50 * time.Millisecond
)

// nemesis causes the faults. Its methods record a failed expectation in the
// history and go on, so that a fault is always repaired.
type nemesis struct {
	*rand.Rand
	ctx      context.Context
	cluster  *devcluster.Cluster
	recorder *workload.Recorder
	router   *route.Router
	store    *control.Client
	log      *slog.Logger
	epochs   epochs
	ballast  sync.Once
	planner  *devcluster.Process // Set once the store is an etcd of the user's.
	err      error               // The harness's own failures, which say nothing of the product.

	// The shard that the current fault aims at, and its members when it began.
	shard   shard.ID
	members []*devcluster.Node
}

// Run plays the scenario again and again, at least once, until d has passed. It
// leaves the cluster repaired. If the cluster does not heal, Run records that
// and stops, since another fault might then go beyond the fault model.
func Run(ctx context.Context, c *devcluster.Cluster, r *workload.Recorder, s Scenario, d time.Duration, log *slog.Logger) error {
	router, err := route.Dial(ctx, c.Addrs(), route.Options{Credentials: c.Credentials})
	if err != nil {
		return err
	}
	defer router.Close()
	store, err := control.Dial(control.Options{Endpoints: c.ControlAddrs, Credentials: c.Credentials, Cluster: router.Layout().Cluster})
	if err != nil {
		return err
	}
	defer store.Close()
	const stream = 1 << 32 // Apart from the workload's.
	n := &nemesis{Rand: rand.New(rand.NewPCG(r.Seed, stream)), ctx: ctx, cluster: c, recorder: r, router: router, store: store, log: log}
	defer func() {
		if n.planner != nil {
			n.planner.Kill()
		}
	}()
	var deck []Scenario
	for end, played := time.Now().Add(d), false; n.err == nil; played = true {
		if !n.rest() || played && time.Now().After(end) {
			break
		}
		if len(deck) == 0 {
			deck = n.deal(s)
		}
		deck[0].play(n)
		deck = deck[1:]
	}
	return errors.Join(n.err, ctx.Err())
}

// deal shuffles rather than draws, so that a long enough run has every fault.
func (n *nemesis) deal(s Scenario) []Scenario {
	if s.play != nil {
		return []Scenario{s}
	}
	deck := slices.Clone(single)
	n.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}

func (n *nemesis) must(err error) { n.err = errors.Join(n.err, err) }

// expect records whether a claim held.
func (n *nemesis) expect(claim string, err error) bool {
	return n.assert(history.Event{Text: claim}, err)
}

// expectInTime is expect for a claim that a stalled machine can break: a bound of seconds, or that
// no request fails. Whatever shows a wrong answer, a loss or a cluster that stays broken takes expect.
func (n *nemesis) expectInTime(claim string, err error) bool {
	return n.assert(history.Event{Text: claim, Timed: true}, err)
}

func (n *nemesis) assert(event history.Event, err error) bool {
	if n.ctx.Err() != nil {
		return false
	}
	event.Kind, event.Start, event.End = history.Assertion, n.recorder.Now(), n.recorder.Now()
	if err != nil {
		event.Failure = err.Error()
		n.log.Error("expected that "+event.Text, "error", err)
	}
	n.recorder.Note(event)
	return err == nil
}

// begin marks a fault's start, and returns the function that marks its end.
func (n *nemesis) begin(format string, args ...any) (end func()) {
	start, text := n.recorder.Now(), fmt.Sprintf(format, args...)
	n.log.Info(text, "at", start.Round(time.Millisecond))
	return func() { n.recorder.Mark(history.Fault, start, text) }
}

// unclaim suspends the promise on write gaps until the result is called.
func (n *nemesis) unclaim(why string) (end func()) {
	start := n.recorder.Now()
	return func() { n.recorder.Mark(history.Unclaimed, start, why) }
}

func (n *nemesis) sleep(d time.Duration) { workload.Sleep(n.ctx, d) }

func (n *nemesis) hold(least, most time.Duration) {
	n.sleep(least + time.Duration(n.Int64N(int64(most-least))))
}

// within polls until the condition holds, and otherwise returns its last error.
func (n *nemesis) within(limit time.Duration, condition func() error) error {
	for deadline := time.Now().Add(limit); ; {
		err := condition()
		if err == nil || time.Now().After(deadline) || !workload.Sleep(n.ctx, pollPause) {
			return err
		}
	}
}

// ask surveys every node but these, which would only delay the answer.
func (n *nemesis) ask(except ...*devcluster.Node) *survey.Survey {
	s := survey.Ask(n.ctx, n.router, ids(n.others(except...)))
	n.epochs.note(s)
	return s
}

// layout reads the store's layout, and routes by it.
func (n *nemesis) layout() (*placement.Layout, error) {
	layout, err := n.store.Layout(n.ctx)
	if err == nil {
		n.router.SetLayout(layout)
	}
	return layout, err
}

// rest lets the load run on a whole cluster, so that each fault finds every client
// at work, and their answers show what the last fault left behind.
func (n *nemesis) rest() bool {
	if !n.awaitHealth() {
		return false
	}
	n.hold(300*time.Millisecond, time.Second)
	n.awaitWriters()
	return n.awaitHealth()
}

// awaitHealth waits until the cluster is whole, and aims the next fault.
func (n *nemesis) awaitHealth() bool {
	var s *survey.Survey
	err := n.within(healLimit, func() error {
		if n.cluster.Crashes() != nil {
			return nil
		}
		s = n.ask()
		err := harm.Healed(s, shard.MaxAge)
		if err != nil {
			_, _ = n.layout() // A shard may have moved. A store that is down says nothing of the nodes.
		}
		return err
	})
	if !n.expect("no process ends unless a fault ends it", n.cluster.Crashes()) ||
		!n.expect(fmt.Sprintf("the cluster is whole within %v of a repair", healLimit), err) ||
		!n.expect("no epoch goes back or is given out twice", n.epochs.check(s)) {
		return false
	}
	n.aim(s.Config(shard.ID(n.IntN(s.Layout.Shards()))))
	return true
}

func (n *nemesis) aim(config shard.Config) {
	n.shard, n.members = config.Shard, nil
	for _, member := range config.Members {
		n.members = append(n.members, n.cluster.Node(member.Node))
	}
}

func (n *nemesis) primary() *devcluster.Node   { return n.members[0] }
func (n *nemesis) secondary() *devcluster.Node { return n.members[1+n.IntN(len(n.members)-1)] }

// victim favours members, whose faults are the hard ones.
func (n *nemesis) victim() *devcluster.Node {
	return [...]*devcluster.Node{
		n.primary(), n.primary(), n.secondary(), n.cluster.Nodes[n.IntN(len(n.cluster.Nodes))],
	}[n.IntN(4)]
}

// name gives a node's role in the shard aimed at.
func (n *nemesis) name(node *devcluster.Node) string {
	switch i := slices.Index(n.members, node); {
	case i == 0:
		return fmt.Sprintf("%s (primary of shard %d)", node.ID, n.shard)
	case i > 0:
		return fmt.Sprintf("%s (secondary of shard %d)", node.ID, n.shard)
	}
	return string(node.ID)
}

func (n *nemesis) others(except ...*devcluster.Node) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(n.cluster.Nodes), func(node *devcluster.Node) bool {
		return slices.Contains(except, node) || n.router.Layout().States[node.ID] == placement.Removed
	})
}

func ids(nodes []*devcluster.Node) []shard.NodeID {
	names := make([]shard.NodeID, len(nodes))
	for i, node := range nodes {
		names[i] = node.ID
	}
	return names
}

func processes(nodes []*devcluster.Node) (all []*devcluster.Process) {
	for _, node := range nodes {
		all = append(all, node.Process)
	}
	return all
}

func (n *nemesis) imposeAll(nodes []*devcluster.Node, rules fault.Rules) {
	n.must(harm.Impose(rules).Do(nodes...))
}

// impose sets a node's fault rules, and returns the function that lifts them.
func (n *nemesis) impose(node *devcluster.Node, rules fault.Rules) (lift func()) {
	return n.inflict(harm.Impose(rules), node)
}

// awaitRules waits until every node's rules are in force, and for at least ruleDelay.
func (n *nemesis) awaitRules() {
	n.sleep(ruleDelay)
	for _, node := range n.cluster.Nodes {
		n.must(node.AwaitFaults())
	}
}

// inflict harms a node, and returns the function that undoes that.
func (n *nemesis) inflict(h harm.Harm, node *devcluster.Node) (undo func()) {
	n.must(h.Do(node))
	return func() { n.must(h.Undo(node)) }
}

// isolation cuts a node off from everything but clients.
func (n *nemesis) isolation(node *devcluster.Node) fault.Rules {
	return harm.Apart(ids(n.others(node)))
}

// killTogether freezes all the processes first, so that none reacts to another's death.
func killTogether(processes ...*devcluster.Process) {
	devcluster.PauseTogether(processes...)
	for _, p := range processes {
		p.Kill()
	}
}

func (n *nemesis) restart(processes ...*devcluster.Process) {
	for _, p := range processes {
		n.must(p.Restart())
	}
}

// failed turns a failed operation into an error.
func (n *nemesis) failed(op *history.Op) error {
	if op.Result == history.OK {
		return nil
	}
	return errors.New(n.recorder.Describe(op))
}

// write returns an acknowledged put to the shard aimed at, or nil if there is
// none within the time promised.
func (n *nemesis) write(claim string) *history.Op {
	var op *history.Op
	deadline := time.Now().Add(failoverLimit)
	err := n.within(failoverLimit, func() error {
		op = n.recorder.Put(n.ctx, int(n.shard), min(time.Second, time.Until(deadline)))
		return n.failed(op)
	})
	if !n.expectInTime(fmt.Sprintf("%s within %v", claim, failoverLimit), err) {
		return nil
	}
	return op
}

// awaitWriters lets each client that only writes get through, or else fall into a gap that the checker
// will report. So a repair rescues none of them, and the gaps of two faults do not join.
func (n *nemesis) awaitWriters() { n.recorder.AwaitWriters(n.ctx, failoverLimit+time.Second) }

// connect opens a line to a node that is meant to be up. If that fails, the line
// tries again with each call.
func (n *nemesis) connect(node *devcluster.Node) *workload.Line {
	line, err := n.recorder.Connect(n.ctx, node.ID)
	n.expect("a running node takes a connection", err)
	return line
}
