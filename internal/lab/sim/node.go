package sim

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/tree"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

// node is a machine. It outlasts the processes that run on it.
type node struct {
	placement.Node
	stream
	cluster    *cluster
	index      int
	disk       *disk
	layout     *placement.Layout // The newest that it has heard of.
	process    *process          // Nil while none runs.
	dark       bool              // It has no power, so nothing refuses a connection.
	stopped    []*clock          // Those of its runs that were ever frozen.
	backedUpAt shard.Instant     // By the clock of the process that ran then.
	oldLayout  *placement.Layout // The one that it had then.
	firstBoot  shard.BootID
	wallSkew   time.Duration
	signs      signs
	storeCut   bool // It cannot reach the control store.
	storeDeaf  bool // The store hears it, and it gets no answer.

	learnedLevel shard.Level // See node.level.

	contention placement.Contention // What its kernel says of its waits for a processor, which other programs cause.
	starvedFor time.Duration        // The longest that it waits for a processor after a step.
	machine    *machine             // Nil if work takes no time.
	uplink     uplink
	inlet      *bottleneck // For frames from other regions. Several nodes may share it.

	// onlyShards, if set, are all that it can ever hold. A fleet's checks would otherwise grow with nodes times shards.
	onlyShards []shard.ID
}

func newNode(c *cluster, place placement.Node) *node {
	n := &node{Node: place, stream: c.seed.stream(place.ID), cluster: c, index: len(c.nodes), layout: c.layout}
	n.disk = newDisk(n)
	return n
}

func (n *node) wall() shard.WallTime {
	n.noteSigns()
	return firstWall + shard.WallTime((time.Duration(n.cluster.now) + n.wallSkew).Milliseconds())
}

// start runs a new process, unless one is running.
func (n *node) start() {
	if n.process != nil {
		return
	}
	n.disk.failing = false
	boot, _ := n.disk.NewBoot()
	n.firstBoot = cmp.Or(n.firstBoot, boot)
	n.run(boot, n.cluster.newClock())
}

func (n *node) run(boot shard.BootID, own clock) {
	c := n.cluster
	c.logf("%s starts as boot %d", n.ID, boot)
	p := &process{node: n, cluster: c, oldIndexed: map[shard.ID]int{}, oldSieved: map[shard.ID]int{}, clock: own, startedAt: c.now}
	p.published, p.fences = make([]published, len(c.truths)), make([]fence, len(c.truths))
	p.standstills = make(map[shard.ID]*replica.Standstill)
	n.process, n.dark = p, false
	p.core = core.New(core.Options{
		SmallCohort: n.cluster.smallCohort(), WriteMemory: writes.Memory{Receipts: n.cluster.receiptBytes}, ManyEntries: n.cluster.applying.manyEntries,
		World: replica.World{
			Log: diskLog{n.disk}, State: diskState{n.disk}, Boots: n.disk,
			Network: p, Control: p, Witness: p, Snapshots: p, Jobs: &jobs{process: p}, Workers: &writeWorkers{process: p}, Aside: p, Observer: p,
			Scripts: interpreter,
		},
		Self: shard.Member{Node: n.ID, Boot: boot}, Floor: n.disk.floor, Layout: n.layout, Level: n.level(), Release: tree.DefaultRelease,
		Seats: n.disk.seats, Disposal: p, Stored: n.disk.stored(),
	}, p.now(), n.wall())
	p.endStep()
	p.tendDisk()
	p.keepStanding()
}

// kill ends the process. Its connections close, and what it wrote but did not
// sync may still be lost to a later power cut.
func (n *node) kill() {
	if n.process != nil {
		n.cluster.logf("%s is killed", n.ID)
		n.end()
		n.cluster.network.closeAll(n)
	}
}

// cutPower ends the process without a word to anyone, and loses unsynced records.
// With torn, any number of the first of them survive.
func (n *node) cutPower(torn bool) {
	n.cluster.logf("%s loses power", n.ID)
	if n.process != nil {
		n.end()
	}
	if n.dark = true; !n.cluster.keepsNotes {
		n.disk.noted = nil
	}
	kept := 0
	if torn {
		kept = n.cluster.rng.IntN(len(n.disk.unsynced) + 1)
	}
	n.disk.keepUnsynced(kept)
	n.disk.syncTo(n.disk.end())
}

func (n *node) end() {
	n.process.dropDoubtfulNote()
	n.process, n.disk.syncing, n.disk.syncAgain = nil, false, false
	n.disk.forgetState()
	n.cluster.network.discardUnread(n)
}

// leave stops the process as SIGTERM does.
func (n *node) leave() {
	if p := n.process; p != nil && !p.leaving {
		p.leaving = true
		n.cluster.logf("%s is asked to leave", n.ID)
		p.input(func() {
			p.leaveBy = n.cluster.now.add(leaveWait)
			p.core.Leave()
		})
	}
}

func (n *node) pause() {
	if n.process != nil {
		n.cluster.logf("%s is paused", n.ID)
		n.process.paused = true
	}
}

func (n *node) resume() {
	if p := n.process; p != nil && p.paused {
		n.cluster.logf("%s resumes", n.ID)
		p.paused = false
		if p.clock.restart(n.cluster) {
			n.seemAway()
		}
		// Timers may fire before the sockets are read.
		if n.cluster.chance(0.5) {
			p.core.Begin(p.now(), n.wall())
			p.endStep()
		}
		p.wakeAt(n.cluster.now)
	}
}

// runs reports that this run of the node is the one that is running.
func (n *node) runs(m shard.Member) bool { return n.process != nil && n.process.core.Self() == m }
