package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const outlastTime = 12 * time.Second

// lastingFaults each spoil one node, two disks, one link or one region. The rest can reach the control store.
var lastingFaults = []fault{
	func(_ *cluster, n *node) func() { n.kill(); return nil },
	func(_ *cluster, n *node) func() { n.cutPower(true); return nil },
	func(_ *cluster, n *node) func() { n.leave(); return nil },
	func(_ *cluster, n *node) func() { n.pause(); return nil },
	func(_ *cluster, n *node) func() { n.disk.failing = true; return nil },
	(*cluster).slowDisk, (*cluster).isolate, (*cluster).isolate, (*cluster).cutPair, (*cluster).cutPair,
	(*cluster).deafenRegion, (*cluster).deafenRegion, (*cluster).hangDisks,
}

// hangDisks hangs a node's disk, and another if every shard has enough nodes without the two.
func (c *cluster) hangDisks(n *node) func() {
	other := c.victim()
	lost := func(x *node) bool { return x == n || x == other }
	short := func(t *truth) bool {
		return len(slices.DeleteFunc(c.holders(t.id), lost)) < shard.MinSet || c.lacksThirdHost(t.id, lost)
	}
	if n.disk.syncTime = time.Hour; !slices.ContainsFunc(c.truths, short) && !c.leavesOneRegion(lost) {
		other.disk.syncTime = time.Hour
	}
	c.logf("the disk of %s hangs, and that of %s takes %v", n.ID, other.ID, other.disk.syncTime)
	return nil
}

// deafenRegion lets a node's region hear nothing from outside, though its swaps get out.
// It leaves alone a region that some shard cannot do without.
func (c *cluster) deafenRegion(n *node) func() {
	within := func(other *node) bool { return other.Region == n.Region }
	for _, t := range c.truths {
		memberOutside := slices.ContainsFunc(c.store.config(t.id).Members, func(m shard.Member) bool { return !within(c.byID[m.Node]) })
		if !memberOutside || len(slices.DeleteFunc(c.holders(t.id), within)) < shard.MinSet || c.lacksThirdHost(t.id, within) {
			return nil
		}
	}
	c.logf("%s goes deaf", n.Region)
	for _, l := range slices.Concat(c.network.links...) {
		if within(l.to) && !within(l.from) {
			l.cut, l.to.storeDeaf = true, true
		}
	}
	return nil
}

// outlast gives a healthy cluster one fault that never ends. Writes must go on
// (P5), and the copies that the fault does not touch must never run out of proof. If it
// leaves a shard one region, the operator allows that.
func (c *cluster) outlast() {
	if c.err != nil || slices.ContainsFunc(c.nodes, func(n *node) bool { return n.process == nil }) {
		return
	}
	for _, n := range c.nodes {
		n.disk.keep = keepAll // A real log holds far more than a failover's worth.
	}
	l, victim := c.newLoad(100*time.Millisecond, 10), c.victim()
	c.logf("a lasting fault begins on %s", victim.ID)
	pick(c.rng, lastingFaults...)(c, victim)
	if c.leavesOneRegion(func(n *node) bool { return n == victim || n.storeDeaf }) {
		c.after(c.upTo(time.Second), c.allowOneRegion)
	}
	for _, l := range slices.Concat(c.network.links...) {
		l.cut, l.dropped = l.cut || l.dropped != nil, nil // No real link loses one kind of message for ever.
	}
	c.await(outlastTime, lookEvery, func() bool {
		if l.longestGap() > writableWithin {
			id := shard.ID(slices.Index(l.confirmedAt, slices.Min(l.confirmedAt)))
			c.failf("P5: one fault on %s has stopped writes for %v:%s", victim.ID, l.longestGap(), c.describe(id))
		}
		for _, t := range c.truths {
			for _, n := range c.holders(t.id) {
				if n != victim && !n.storeDeaf && !n.status(t.id).Serving {
					c.failf("one fault on %s has left %s without a proof:%s", victim.ID, n.ID, c.describe(t.id))
				}
			}
		}
		return false
	})
}
