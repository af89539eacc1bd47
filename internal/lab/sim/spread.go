package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// reachedAfter is how long a follower must have been fit before a primary has no excuse
// for committing without it. That covers the wait for one that has returned to catch up.
const reachedAfter = 5 * time.Second

// fitness is since when nothing has kept a copy from joining its sync set.
type fitness struct {
	process      *process
	since, until moment
}

// checkSpread checks rule S12 when a primary has committed.
func (t *truth) checkSpread(primary *node) {
	c, layout, config := t.cluster, primary.layout, primary.process.core.Config(t.id)
	afar := func(id shard.NodeID) bool { return c.byID[id].Region != primary.Region }
	if t.spansRegions(layout) && !slices.ContainsFunc(shard.Nodes(config.Members), afar) {
		c.failf("S12: %s committed to shard %d within one region%s", primary.ID, t.id, c.describe(t.id))
	}
	hosts := layout.Hosts(shard.Nodes(config.Members))
	if hosts < shard.MinSet {
		c.failf("S12: %s committed to shard %d on one host%s", primary.ID, t.id, c.describe(t.id))
	}
	if hosts == shard.FullSet || !t.fit(primary) {
		return
	}
	var holding, ready []shard.NodeID
	for _, id := range layout.Keepers(t.id) {
		if layout.Hosts(append(shard.Nodes(config.Members), id)) == hosts {
			continue
		}
		if n := c.byID[id]; n.disk.holds(t.id, t.head.point) {
			holding = append(holding, id)
		} else if t.fit(n) {
			ready = append(ready, id)
		}
	}
	if len(holding) == 0 && len(ready) > 0 {
		c.failf("S12: %s committed to shard %d on two disks, and could reach %v%s", primary.ID, t.id, ready, c.describe(t.id))
	}
}

// checkThirdDisk checks rule S12 when a primary has answered a write. Each member holds all that has committed.
func (t *truth) checkThirdDisk(primary *node) {
	members := shard.Nodes(primary.process.core.Config(t.id).Members)
	if primary.layout.Hosts(members) < shard.FullSet && t.hasFourHosts(primary.layout) {
		t.cluster.failf("S12: %s confirmed a write to shard %d on two disks%s", primary.ID, t.id, t.cluster.describe(t.id))
	}
}

func (t *truth) fit(n *node) bool {
	f, now := t.fitness[n], t.cluster.now
	return f.process == n.process && now.sub(f.since) > reachedAfter && now.sub(f.until) < lookEvery && t.fitNow(n)
}

// noteFitness follows a node's step.
func (t *truth) noteFitness(n *node) {
	f, now := t.fitness[n], t.cluster.now
	if f.process != n.process || now.sub(f.until) > lookEvery || !t.fitNow(n) {
		f.process, f.since = n.process, now
	}
	f.until = now
	t.fitness[n] = f
}

// fitNow reports that a node is well, has a recent proof of this generation, and has sound links to the primary.
func (t *truth) fitNow(n *node) bool {
	c, p := t.cluster, n.process
	if p == nil || p.paused || p.leaving || n.starvedFor > 0 || n.machine.crowded() || n.disk.syncTime != usualSyncTime || n.disk.failing || p.space == wire.Exhausted ||
		c.network.weather != (weather{}) || len(c.store.history) == 0 || p.now().Sub(p.published[t.id].proven.At) > shard.MaxAge/2 {
		return false
	}
	config := c.store.config(t.id)
	primary := c.byID[config.Primary().Node]
	// A full node would stop the puts that a primary with room still takes.
	unwelcome := p.space == wire.Full && primary.process != nil && primary.process.space == wire.Ample
	return !unwelcome && n.disk.states[t.id].point.Position.Generation() == config.Generation &&
		c.network.link(n, primary).clear() && c.network.link(primary, n).clear()
}

// clear reports that a link has no fault, and has not just been reset.
func (l *link) clear() bool {
	return !l.cut && !l.redials && l.extra == 0 && l.loses == 0 && l.dropped == nil && !slices.Contains(l.held[:], true) && l.from.uplink.byteTime == 0 &&
		l.lateUntil <= l.from.cluster.now && (l.closedAt == 0 || l.from.cluster.now.sub(l.closedAt) > lookEvery)
}

// allowOneRegion does what `cascade one-region allow` does.
func (c *cluster) allowOneRegion() {
	c.logf("the operator allows one region")
	c.relayout(func(l *placement.Layout) { l.Policy.OneRegion = true })
}

// remove gives the order of `cascade remove`.
func (c *cluster) remove(nodes []*node) {
	c.relayout(func(l *placement.Layout) {
		for _, n := range nodes {
			l.States[n.ID] = placement.Removing
		}
	})
}

// rehost changes the layout as a node does that is started with another's --host.
func (c *cluster) rehost(n, beside *node) {
	c.relayout(func(l *placement.Layout) {
		l.Nodes[slices.IndexFunc(l.Nodes, func(x placement.Node) bool { return x.ID == n.ID })].Host = l.HostOf(beside.ID)
	})
}

// relayout edits the layout, and gives it at once to the nodes that hear the control store.
func (c *cluster) relayout(change func(*placement.Layout)) {
	c.layout, _ = c.layout.Edit(func(l *placement.Layout) error { change(l); return nil })
	for _, n := range c.nodes {
		if p, layout := n.process, c.layout; p != nil && !n.storeDeaf && !n.storeCut {
			p.input(func() { p.take(layout) })
		}
	}
}

// leavesOneRegion reports that some shard needs two regions, and would have one without these nodes.
func (c *cluster) leavesOneRegion(lost func(*node) bool) bool {
	return slices.ContainsFunc(c.truths, func(t *truth) bool {
		left := slices.DeleteFunc(c.holders(t.id), lost)
		return t.spansRegions(c.layout) && !slices.ContainsFunc(left, func(n *node) bool { return n.Region != left[0].Region })
	})
}

// lacksThirdHost reports that a shard has four hosts or more, and would have under three without these nodes.
func (c *cluster) lacksThirdHost(id shard.ID, lost func(*node) bool) bool {
	var left []shard.NodeID
	for _, n := range slices.DeleteFunc(c.holders(id), lost) {
		left = append(left, n.ID)
	}
	return c.truths[id].hasFourHosts(c.layout) && c.layout.Hosts(left) < shard.FullSet
}
