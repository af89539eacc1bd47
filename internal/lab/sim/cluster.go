package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// cluster is one simulated world.
type cluster struct {
	agenda
	stream
	seed   Seed
	trace  io.Writer // Nil for none.
	err    error     // The first broken promise.
	layout *placement.Layout
	nodes  []*node
	byID   map[shard.NodeID]*node

	network  network
	reads    coldReads
	applying applying
	store    store
	truths   []*truth // Indexed by shard.
	writes   map[shard.RequestID]*write

	machines     []*machine // None if work takes no time.
	receiptBytes int        // See core.Options.
	oldReceipts  int        // Each shard has so many from before the run.

	triesLanes       bool          // Nodes find out what status says of their lanes.
	keepsNotes       bool          // Every loss of power counts as a kill, as far as the notes of S9 go.
	mended           bool          // The faults have ended.
	careless         bool          // The operator says that a frozen primary has stopped.
	noDonors         bool          // Every snapshot is refused.
	snapshotTime     time.Duration // The longest that a transfer takes.
	snapshotFailures float64

	clients        int
	committedBytes int
	changesFed     int
	events         []event
	onEvent        func(*node) // Called when a node sends a swap or reports an event.
}

// event is something that a node reported.
type event struct {
	replica.Event
	node *node
	at   moment
}

// newCluster starts every node, and stores the first configs.
func newCluster(seed Seed, s shape, trace io.Writer) (*cluster, error) {
	layout, err := s.plan()
	if err != nil {
		return nil, err
	}
	c := &cluster{
		stream: seed.stream("faults"), seed: seed, trace: trace, layout: layout,
		byID: make(map[shard.NodeID]*node), writes: make(map[shard.RequestID]*write),
		snapshotTime: 100 * time.Millisecond, receiptBytes: s.receiptBytes,
	}
	c.reads.stream = seed.stream("reads")
	c.applying.stream = seed.stream("applying")
	c.network.cluster, c.store.cluster, c.store.stream = c, c, seed.stream("store")
	for id := range layout.Shards() {
		c.truths = append(c.truths, newTruth(c, shard.ID(id)))
	}
	for _, place := range layout.Nodes {
		n := newNode(c, place)
		c.nodes, c.byID[place.ID] = append(c.nodes, n), n
	}
	c.network.connect()
	for _, n := range c.nodes {
		n.start()
	}
	c.store.bootstrap()
	c.drawWaits()
	if seed&scantRoom != 0 {
		room := seed.stream("room")
		c.keepGivingUp(room, pick(room.rng, 100*time.Millisecond, time.Second, 4*time.Second))
	}
	return c, nil
}

// failf records a broken promise. The run ends after the current event.
func (c *cluster) failf(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %w", c.now, fmt.Errorf(format, args...))
		c.logf("FAILED: %v", c.err)
	}
}

func (c *cluster) logf(format string, args ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%11.6f %s\n", time.Duration(c.now).Seconds(), fmt.Sprintf(format, args...))
	}
}

// advance runs the world for a while, or until a promise is broken.
func (c *cluster) advance(d time.Duration) {
	defer c.catch()
	end := c.now.add(d)
	for more := true; more && c.err == nil; {
		more = c.runNext(end)
	}
}

// catch turns a panic into a failure, so that it is reported with its seed.
func (c *cluster) catch() {
	if cause := recover(); cause != nil {
		c.failf("panic: %v\n%s", cause, debug.Stack())
	}
}

// await runs the world until done reports true, and reports whether it did in time.
func (c *cluster) await(limit, every time.Duration, done func() bool) bool {
	for end := c.now.add(limit); c.err == nil; c.advance(every) {
		if done() {
			return true
		}
		if c.now >= end {
			break
		}
	}
	return false
}
