package faults

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

const (
	// strandFor and ruleDelay together stay under the silence that starts a takeover.
	strandFor = 100 * time.Millisecond
	// strandTries allows for a node that notices its fault rules late.
	strandTries = 3
	// answerLimit is generous for a LOCAL read, which takes a second at most.
	answerLimit = 3 * time.Second
)

// unconfirmed kills a primary with a write in flight that this many secondaries hold.
func unconfirmed(holders int) func(*nemesis) {
	return func(n *nemesis) {
		var put *history.Op
		var err error
		for range strandTries {
			if put, err = n.strand(holders); err == nil || !n.awaitHealth() {
				break
			}
		}
		if !n.expect(fmt.Sprintf("a write can be stranded on the primary and %d secondaries", holders), err) {
			return
		}
		old := n.primary()
		n.write("writes resume after the primary's death")
		value, err := n.agreedValue(put, n.others(old))
		n.expect("the unconfirmed write is everywhere or nowhere", err)
		n.log.Info("the unconfirmed write is settled", "kept", value != history.Absent)
		n.restart(old.Process)
		if !n.awaitHealth() {
			return
		}
		later, err := n.agreedValue(put, n.cluster.Nodes)
		if err == nil && later != value {
			err = fmt.Errorf("the key held %v and now holds %v", value, later)
		}
		n.expect("the old primary's return does not change the unconfirmed write's fate", err)
	}
}

// strand lets a write reach some secondaries, while the primary hears from none
// of them and cannot drop them. On success the primary is dead.
func (n *nemesis) strand(holders int) (*history.Op, error) {
	primary, secondaries := n.primary(), slices.Clone(n.members[1:])
	n.Shuffle(len(secondaries), func(i, j int) { secondaries[i], secondaries[j] = secondaries[j], secondaries[i] })
	line := n.connect(primary)
	defer line.Close()
	defer n.begin("strand a write on %s and %v, then kill the primary", n.name(primary), ids(secondaries[:holders]))()
	defer n.impose(primary, fault.Rules{DeafTo: ids(secondaries), MuteTo: ids(secondaries[holders:]), NoControl: true})()
	n.awaitRules()
	before := n.ask().Copy(primary.ID, n.shard)
	put := line.Put(n.ctx, int(n.shard), strandFor)
	if put.Result != history.Unknown {
		return nil, errors.New(n.recorder.Describe(put))
	}
	s := n.ask()
	if after := s.Copy(primary.ID, n.shard); before == nil || after == nil || after.Last.Position <= before.Last.Position {
		return nil, fmt.Errorf("the primary logged nothing: %+v", after)
	}
	for i, node := range secondaries {
		c := s.Copy(node.ID, n.shard)
		if c == nil || c.Config.Epoch != before.Config.Epoch || (c.Last.Position > before.Last.Position) != (i < holders) {
			return nil, fmt.Errorf("the primary's log ended at %d before the write, and %s has %+v", before.Last.Position, node.ID, c)
		}
	}
	primary.Kill()
	return put, nil
}

// agreedValue reads a put's key from each node's own copy, at age 0.
func (n *nemesis) agreedValue(put *history.Op, nodes []*devcluster.Node) (history.Value, error) {
	var first *history.Op
	for _, node := range nodes {
		var read *history.Op
		line := n.connect(node)
		err := n.within(failoverLimit, func() error {
			read = line.ReadBack(n.ctx, put, 0, answerLimit)
			return n.failed(read)
		})
		line.Close()
		switch {
		case err != nil:
			return 0, err
		case first == nil:
			first = read
		case first.Items[0] != read.Items[0]:
			return 0, fmt.Errorf("%s, but %s", n.recorder.Describe(first), n.recorder.Describe(read))
		}
	}
	return first.Items[0].Value, nil
}

// replaced holds connections to a primary that is about to be replaced. They are
// opened first, because a new connection asks for a younger proof anyway.
type replaced struct {
	*nemesis
	strict, usual, writer *workload.Line
}

func (n *nemesis) holdPrimary() replaced {
	return replaced{n, n.connect(n.primary()), n.connect(n.primary()), n.connect(n.primary())}
}

func (r replaced) close() {
	r.strict.Close()
	r.usual.Close()
	r.writer.Close()
}

// question waits until the successor's first write is over five seconds old,
// then asks the old primary for it at both ages and gives it a write. It calls
// meanwhile once those are on their way.
func (r replaced) question(meanwhile func()) (ownWrite *history.Op) {
	put := r.write("another member takes over")
	if put == nil {
		meanwhile()
		return nil
	}
	r.sleep(history.DefaultAge + 200*time.Millisecond)
	var reads [2]*history.Op
	var group sync.WaitGroup
	group.Go(func() { reads[0] = r.strict.ReadBack(r.ctx, put, 0, answerLimit) })
	group.Go(func() { reads[1] = r.usual.ReadBack(r.ctx, put, history.DefaultAge, answerLimit) })
	group.Go(func() { ownWrite = r.writer.Put(r.ctx, int(r.shard), answerLimit) })
	r.sleep(200 * time.Millisecond)
	meanwhile()
	group.Wait()
	for _, read := range reads {
		var err error
		if read.Result == history.OK && read.Items[0].Value != put.Items[0].Value {
			err = errors.New(r.recorder.Describe(read))
		}
		r.expect("a replaced primary refuses a read, or shows its successor's write", err)
	}
	return ownWrite
}

func (n *nemesis) pausedPrimary() {
	r := n.holdPrimary()
	defer r.close()
	end := n.begin("pause %s until it is replaced", n.name(n.primary()))
	n.primary().Pause()
	put := r.question(func() { n.primary().Resume(); end() })
	// The woken node may forward the write to its successor.
	if put != nil && put.Result == history.OK {
		n.expectEverywhere("a write that the woken primary acknowledged is on every copy", put, n.cluster.Nodes)
	}
}

func (n *nemesis) cutOffPrimary() {
	r := n.holdPrimary()
	defer r.close()
	defer n.begin("isolate %s until it is replaced", n.name(n.primary()))()
	defer n.impose(n.primary(), n.isolation(n.primary()))()
	n.awaitRules()
	// The node forwards a write as a client would, and the cut spares clients. One
	// that it committed by itself could not be on the other side of the cut.
	if put := r.question(func() {}); put != nil && put.Result == history.OK {
		n.expectEverywhere("a cut-off primary confirms nothing by itself", put, n.others(n.primary()))
	}
}

func (n *nemesis) expectEverywhere(claim string, put *history.Op, nodes []*devcluster.Node) {
	value, err := n.agreedValue(put, nodes)
	if err == nil && value != put.Items[0].Value {
		err = fmt.Errorf("every copy shows %v after %s", value, n.recorder.Describe(put))
	}
	n.expect(claim, err)
}

// loneSurvivor leaves one killed member, whose note proves that its disk is whole (S9).
// The destroyed nodes stay down until writes have resumed.
func (n *nemesis) loneSurvivor() {
	n.leaveOneMember(func(survivor *devcluster.Node) { n.restart(survivor.Process) })
}

// loneRecover is loneSurvivor after a loss of power, with the operator that the member then asks for.
func (n *nemesis) loneRecover() {
	n.leaveOneMember(func(survivor *devcluster.Node) {
		defer n.unclaim("the only member has restarted, and waits for an operator")()
		n.must(survivor.CutPower())
		n.restart(survivor.Process)
		n.expect("a lone restarted member says what it waits for", n.within(failoverLimit, func() error {
			s := n.ask()
			for id := range shard.ID(s.Layout.Shards()) {
				if c := s.Copy(survivor.ID, id); !s.Writable(id) && (c == nil || c.Problem != syncset.Unheard) {
					return fmt.Errorf("shard %d is %+v", id, c)
				}
			}
			return nil
		}))
		n.operate("recover", "--members-stopped", "--accept-loss")
	})
}

func (n *nemesis) leaveOneMember(bringBack func(survivor *devcluster.Node)) {
	order := n.Perm(len(n.members))
	survivor, a, b := n.members[order[0]], n.members[order[1]], n.members[order[2]]
	last := n.write("a healthy shard takes a write")
	if last == nil {
		return
	}
	defer n.begin("destroy %s and %s, and restart %s", a.ID, b.ID, n.name(survivor))()
	killTogether(survivor.Process, a.Process, b.Process)
	n.empty(a.Process, b.Process)
	bringBack(survivor)
	if n.write("writes resume from one restarted member") != nil {
		n.expectEverywhere("the last write before the loss is on every copy", last, n.others(a, b))
	}
	n.restart(a.Process, b.Process)
}

// Targets for a slow secondary.
const (
	slowSync    = 200 * time.Millisecond
	evictLimit  = 3 * time.Second
	refillLimit = 2 * time.Second
	latencyPuts = 21
)

func (n *nemesis) slowSecondary() {
	node := n.secondary()
	defer n.begin("delay each fsync of %s by %v", n.name(node), slowSync)()
	defer n.impose(node, fault.Rules{DiskDelay: slowSync})()
	without := func(size int) func() error {
		return func() error {
			config := n.ask().Config(n.shard)
			if _, listed := config.Listed(node.ID); listed || len(config.Members) < size {
				return fmt.Errorf("the members are %v", config.Members)
			}
			return nil
		}
	}
	n.expectInTime(fmt.Sprintf("a slow secondary is out within %v", evictLimit), n.within(evictLimit, without(2)))
	n.expectInTime(fmt.Sprintf("there are three members again within %v more", refillLimit), n.within(refillLimit, without(3)))
	took := make([]time.Duration, latencyPuts)
	for i := range took {
		put := n.recorder.Put(n.ctx, int(n.shard), slowSync)
		if took[i] = put.End - put.Start; put.Result != history.OK {
			took[i] = slowSync
		}
	}
	slices.Sort(took)
	var err error
	if median := took[len(took)/2]; median >= slowSync/2 {
		err = fmt.Errorf("the median write takes %v", median)
	}
	n.expectInTime("writes no longer wait for the slow disk", err)
}
