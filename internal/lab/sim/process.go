package sim

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// wakeTime is the longest that a process takes to notice an input. Inputs that
	// arrive meanwhile share its step.
	wakeTime = 100 * time.Microsecond
	// leaveWait is how long a leaving process waits for others to take its roles.
	leaveWait = 3 * time.Second
)

// process is one run of the production core, and the World around it.
type process struct {
	lent    [][]byte // The frames of this step.
	node    *node
	cluster *cluster
	core    *core.Core
	clock   clock

	startedAt    moment
	ticksOfDoubt int // Left.

	inbox   inbox
	stepAt  moment // Of the step that is scheduled, or zero.
	runsAt  moment // No step comes before it.
	paused  bool
	space   wire.Space
	leaving bool
	heard   restart // The store's last that it knows of.
	leaveBy moment  // Set once the core knows that it is leaving.

	published []published // Indexed by shard, like fences.
	fences    []fence
	waiting   []*read

	standstills map[shard.ID]*replica.Standstill

	takeovers
	workers
	paidFor    wire.Tally
	paidEffort replica.Effort
	touched    []shard.ID       // In this step.
	oldSieved  map[shard.ID]int // Like the next.
	oldIndexed map[shard.ID]int // Of the cluster's oldReceipts.

	holds   []logHold
	fetched int64 // Bytes of snapshots.

	indexed, mostIndexed int // Receipts read in this step, and in any.
	lookedUp             int // Bytes of values, since the start.
	mostLookedUp         int // In any one step.
}

// published is what a copy last told its readers.
type published struct {
	applied shard.Position
	proven  freshness.Date
	held    bool
	shared  *sharedDate // Set while the copy rests.
}

func (p *process) now() shard.Instant { return p.clock.read(p.cluster.now) }

func (p *process) alive() bool { return p.node.process == p }

// input queues a call on the core for the next step.
func (p *process) input(call func()) { p.inputFrom(nil, call) }

func (p *process) inputFrom(connection *lane, call func()) {
	if p.node.machine == nil {
		connection = nil
	}
	if p.alive() {
		p.inbox.add(connection, call)
		p.wakeAt(p.cluster.now.add(p.node.upTo(wakeTime)))
	}
}

func (p *process) wakeAt(at moment) {
	if at = max(at, p.runsAt); p.stepAt != 0 && p.stepAt <= at {
		return
	}
	p.stepAt = at
	p.cluster.at(at, func() {
		if p.stepAt != at {
			return
		}
		switch p.stepAt = 0; {
		case !p.alive() || p.paused:
		case p.node.machine != nil:
			p.node.machine.admit(p)
		default:
			p.step()
		}
	})
}

func (p *process) step() {
	lookedUp := p.lookedUp
	p.core.Begin(p.now(), p.node.wall())
	if p.node.cluster.triesLanes {
		p.core.TryLanes()
	}
	inbox := p.inbox.take()
	p.loseProcessor()
	for _, call := range inbox {
		call()
	}
	p.endStep()
	p.mostLookedUp = max(p.mostLookedUp, p.lookedUp-lookedUp)
}

// loseProcessor makes the next step of a starved node wait. Most waits are short.
func (p *process) loseProcessor() {
	if longest := p.node.starvedFor; longest > 0 {
		p.runsAt = p.cluster.now.add(time.Duration(math.Pow(p.node.rng.Float64(), 3) * float64(longest)))
	}
}

func (p *process) endStep() {
	defer p.noteDoubt()
	c := p.cluster
	next, err := p.core.End()
	if err != nil {
		if !p.node.disk.failing {
			c.failf("%s stopped although its disk works: %w", p.node.ID, err)
		}
		p.node.disk.keepUnsynced(0)
		p.node.kill()
		return
	}
	for _, frame := range p.lent {
		clear(frame) // A real link uses its buffer again.
	}
	p.lent = nil
	if p.core.Busy() {
		p.busyAt = p.now()
	}
	p.indexed, p.mostIndexed = 0, max(p.mostIndexed, p.indexed)
	if p.node.machine != nil {
		p.chargeStep()
	}
	p.serveReads()
	p.checkStep()
	if p.leaveBy != 0 && (!p.core.Needed() || c.now > p.leaveBy) {
		p.node.disk.syncTo(p.node.disk.end())
		p.node.disk.flushState()
		p.node.disk.stops = p.core.Stops()
		p.node.kill()
		return
	}
	p.wakeAt(max(c.now, p.clock.when(next)).add(clockGrain))
}

// checkStep checks every shard. Finite processors are for runs with thousands of them, so
// there a step that ran no timers checks only the copies that it changed.
func (p *process) checkStep() {
	check := func(t *truth) {
		p.raiseFence(t.id)
		t.checkHolder(p.node)
		t.noteFitness(p.node)
	}
	switch {
	case p.node.onlyShards != nil:
		for _, id := range p.node.onlyShards {
			check(p.cluster.truths[id])
		}
	case p.node.machine == nil || p.core.Ticked():
		for _, t := range p.cluster.truths {
			check(t)
		}
	default:
		for _, id := range p.touched {
			check(p.cluster.truths[id])
		}
	}
	p.touched = p.touched[:0]
}

// Readable implements replica.Observer.
func (p *process) Readable(id shard.ID, applied shard.Position, proven freshness.Date) {
	p.publish(id, published{applied: applied, proven: proven, held: true})
	p.touched = append(p.touched, id)
}

func (p *process) publish(id shard.ID, now published) {
	if now != p.published[id] && now.proven.Anchor != 0 {
		p.cluster.truths[id].checkPublished(p, now)
	}
	p.published[id] = now
}

// sharedDate checks each of its dates for every copy that it covers.
type sharedDate struct {
	process *process
	proven  freshness.Date
}

// ShareDate implements replica.Observer.
func (p *process) ShareDate() replica.SharedDate { return &sharedDate{process: p} }

func (d *sharedDate) Cover(id shard.ID) {
	now := d.process.published[id]
	now.proven, now.shared = d.proven, d
	d.process.publish(id, now)
}

func (d *sharedDate) Publish(proven freshness.Date) {
	d.proven = proven
	for id := range d.process.published {
		if d.process.published[id].shared == d {
			d.Cover(shard.ID(id))
		}
	}
}

// Happened implements replica.Observer.
func (p *process) Happened(e replica.Event) {
	c := p.cluster
	c.logf("%s shard %d: %s %s %s", p.node.ID, e.Shard, e.Kind, e.Peer, e.Reason)
	c.events = append(c.events, event{Event: e, node: p.node, at: c.now})
	if e.Kind == replica.Alarm && !p.node.disk.corrupted {
		c.failf("%s raised an alarm on shard %d although nothing corrupted it: %s", p.node.ID, e.Shard, e.Reason)
	}
	if e.Kind == replica.Installed && (e.Reason == "" || e.Reason == string(replica.OtherHistory) && !p.node.disk.corrupted) {
		c.failf("%s installed a snapshot of shard %d for the reason %q", p.node.ID, e.Shard, e.Reason)
	}
	if c.onEvent != nil {
		c.onEvent(p.node)
	}
}

// status describes the node's copy of a shard. It is empty if none runs.
func (n *node) status(id shard.ID) (status wire.CopyStatus) {
	if n.process != nil {
		status, _ = n.process.core.Copy(id)
	}
	return status
}
