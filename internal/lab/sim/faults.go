package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// fault does something to a node, or around it. It returns what undoes that, or nil.
type fault func(c *cluster, n *node) (undo func())

// faults is all that a random run may do. Every one is inside the fault model.
var faults = []fault{
	func(_ *cluster, n *node) func() { n.kill(); return n.start },
	func(_ *cluster, n *node) func() { n.cutPower(true); return n.start },
	func(_ *cluster, n *node) func() { n.leave(); return n.start },
	func(_ *cluster, n *node) func() { n.pause(); return n.resume },
	func(_ *cluster, n *node) func() { n.freeze(); return n.resume },
	func(_ *cluster, n *node) func() { n.disk.failing = true; return n.start },
	func(_ *cluster, n *node) func() { n.storeCut = true; return func() { n.storeCut = false } },
	func(_ *cluster, n *node) func() {
		n.disk.backlogged = true
		return func() { n.disk.backlogged = false }
	},
	func(c *cluster, n *node) func() { n.wallSkew = c.upTo(2*time.Hour) - time.Hour; return nil },
	(*cluster).starve, (*cluster).damageDisk, (*cluster).slowDisk, (*cluster).stopMembers,
	(*cluster).isolate, (*cluster).cutPair, (*cluster).partition, (*cluster).resetConnection,
	(*cluster).storm, (*cluster).upsetStore, (*cluster).callOperator, (*cluster).stepOneClock,
}

func (c *cluster) damageDisk(n *node) func() {
	switch c.rng.IntN(4) {
	case 0:
		n.wipe()
	case 1:
		n.rollBack(true)
	case 2:
		n.truncate()
	default:
		n.garble(c.shardOf(n), c.rng.Float64())
	}
	return n.start
}

func (c *cluster) slowDisk(n *node) func() {
	n.disk.syncTime = c.upTo(pick(c.rng, 50*time.Millisecond, 300*time.Millisecond, 2*time.Second))
	return func() { n.disk.syncTime = usualSyncTime }
}

// starve leaves one node short of processor time, or all.
func (c *cluster) starve(n *node) func() {
	nodes, longest := pick(c.rng, []*node{n}, c.nodes), c.upTo(time.Second)
	set := func(d time.Duration) {
		for _, n := range nodes {
			n.starvedFor = d
		}
	}
	set(longest)
	return func() { set(0) }
}

// stopMembers stops a whole sync set at once. Its nodes come back one by one.
func (c *cluster) stopMembers(n *node) func() {
	members := c.store.config(c.shardOf(n)).Members
	for _, m := range members {
		if c.chance(0.5) {
			c.byID[m.Node].kill()
		} else {
			c.byID[m.Node].cutPower(true)
		}
	}
	return func() {
		for _, m := range members {
			c.after(c.upTo(pick(c.rng, time.Millisecond, 4*time.Second)), c.byID[m.Node].start)
		}
	}
}

func (c *cluster) isolate(n *node) func() { return c.obstruct([]*node{n}, c.nodes) }

func (c *cluster) cutPair(n *node) func() { return c.obstruct([]*node{n}, []*node{c.victim()}) }

// partition cuts off a node's region, or a random half of the nodes.
func (c *cluster) partition(n *node) func() {
	var inside, outside []*node
	byRegion := c.chance(0.5)
	for _, other := range c.nodes {
		if byRegion && other.Region == n.Region || !byRegion && c.chance(0.5) {
			inside = append(inside, other)
		} else {
			outside = append(outside, other)
		}
	}
	return c.obstruct(inside, outside)
}

// obstruct spoils the links between two sets of nodes, one way or both.
func (c *cluster) obstruct(these, those []*node) func() {
	there, back := c.network.between(these, those), c.network.between(those, these)
	both := slices.Concat(there, back)
	links := pick(c.rng, there, back, both, both)
	var how obstruction
	switch c.rng.IntN(8) {
	case 0, 1, 2:
		how.cut = true
	case 3, 4:
		how.held = [wire.Lanes]bool{true, true, true}
	case 5:
		how.held[c.rng.IntN(int(wire.Lanes))] = true
	case 6:
		how.dropped = []string{pick(c.rng, "Announce", "Append", "Ack", "Feed", "Proof", "Pong", "Report")}
	default:
		how.extra = c.upTo(time.Second)
	}
	for _, l := range links {
		c.logf("link %s to %s: %+v", l.from.ID, l.to.ID, how)
		c.network.heal(l)
		l.obstruction = how
	}
	return func() {
		backoff := pick(c.rng, 0, 0, time.Second)
		for _, l := range links {
			c.logf("link %s to %s heals within %v", l.from.ID, l.to.ID, backoff)
			c.network.thaw(l, backoff)
		}
	}
}

// resetConnection closes a connection between two nodes that are both well.
func (c *cluster) resetConnection(n *node) func() {
	for _, l := range c.network.between([]*node{c.victim()}, []*node{n}) {
		c.logf("link %s to %s is reset", l.from.ID, l.to.ID)
		c.network.close(l)
	}
	return nil
}

func (c *cluster) storm(*node) func() {
	calm := c.network.weather
	c.network.weather = weather{
		loss: pick(c.rng, 0, 0.02, 0.3), duplicates: pick(c.rng, 0, 0.2), strays: pick(c.rng, 0, 0.02, 0.3),
		jitter: pick(c.rng, 0, 30*time.Millisecond), strayFor: pick(c.rng, 20*time.Millisecond, 4*time.Second),
	}
	c.logf("weather: %+v", c.network.weather)
	return func() { c.network.weather = calm }
}

func (c *cluster) upsetStore(*node) func() {
	c.store.storeFaults = pick(c.rng,
		storeFaults{down: true}, storeFaults{parking: true}, storeFaults{lostReplies: 1},
		storeFaults{late: 0.7, lateBy: 4 * time.Second, lostReplies: 0.3},
	)
	c.logf("store: %+v", c.store.storeFaults)
	return c.store.heal
}

func (c *cluster) callOperator(*node) func() {
	for id := range c.truths {
		c.rescue(shard.ID(id))
	}
	return nil
}

// shardOf picks one of a node's shards, or the first if it has none.
func (c *cluster) shardOf(n *node) shard.ID {
	if ids := c.layout.ShardsOf(n.ID); len(ids) > 0 {
		return pick(c.rng, ids...)
	}
	return 0
}

// victim picks a node, and favours primaries and other members.
func (c *cluster) victim() *node {
	config := c.store.config(shard.ID(c.rng.IntN(len(c.truths))))
	return pick(c.rng, c.byID[config.Primary().Node], c.byID[pick(c.rng, config.Members...).Node], pick(c.rng, c.nodes...))
}
