package faults

import (
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// stoppedClock freezes a follower, a secondary and a primary in turn, as a hypervisor would.
func (n *nemesis) stoppedClock() {
	for _, choose := range []func() *devcluster.Node{
		func() *devcluster.Node { return n.others(n.members...)[0] }, n.secondary, n.primary,
	} {
		if n.freeze(choose()); !n.rest() {
			return
		}
	}
}

// freeze wakes a node with proofs that look new by its clock, and nobody to tell it
// otherwise. The workload's own Go clients ask it at every age meanwhile.
func (n *nemesis) freeze(node *devcluster.Node) {
	line := n.connect(node)
	defer line.Close()
	defer n.begin("freeze %s with its clock, and wake it cut off", n.name(node))()
	rules := n.isolation(node)
	rules.ClockStops = true
	defer n.impose(node, rules)()
	n.awaitRules()
	node.Pause()
	put := n.write("writes go on without the frozen node")
	n.sleep(history.DefaultAge + 200*time.Millisecond)
	if node.Resume(); put == nil {
		return
	}
	for _, read := range []*history.Op{
		line.ReadBack(n.ctx, put, history.DefaultAge, answerLimit),
		line.ReadBack(n.ctx, put, 0, answerLimit),
		n.recorder.ReadBack(n.ctx, node.ID, put, answerLimit),
	} {
		var err error
		if read.Result == history.OK && read.Items[0].Value != put.Items[0].Value {
			err = errors.New(n.recorder.Describe(read))
		}
		n.expect("a woken node refuses a read, or shows the write that it slept through", err)
	}
	n.sleep(history.DefaultAge) // Until its proofs have run out by its own clock too.
}
