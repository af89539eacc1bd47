package sim

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// survivors returns the nodes from which a shard can recover by itself.
func (c *cluster) survivors(id shard.ID) (nodes []*node) {
	config := c.store.config(id)
	for _, m := range config.Members {
		n := c.byID[m.Node]
		inGeneration := config.Generation.Continues(n.disk.durableStates[id].point)
		if n.disk.intact(m.Boot) && (inGeneration || m == config.Primary() && n.runs(m)) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// rescue does what `cascade recover` does, and reports whether it changed anything.
func (c *cluster) rescue(id shard.ID) bool {
	stranded := len(c.survivors(id)) == 0 && !c.ledFromRestoredDisk(id) || c.survivorWasFedAfterAnAbsence(id)
	return c.store.sound() && (stranded || c.careless) && c.promote(id)
}

// survivorWasFedAfterAnAbsence reports that a shard's only intact member has had no proof since its machine seemed to be away,
// and has got commits since. It then counts for no recovery (journal/bugs/member-fed-after-an-absence.md).
func (c *cluster) survivorWasFedAfterAnAbsence(id shard.ID) bool {
	only := c.survivors(id)
	if len(only) != 1 || only[0].process == nil || !only[0].process.mayDoubtCopy(only[0].process.published[id]) {
		return false
	}
	had, known := only[0].signs.sureLogs[id]
	head := c.truths[id].lastEntry()
	fed := known && (head.Position > had.Position || head.Epoch > had.Epoch)
	return fed && only[0].disk.intents[id].Lacked >= c.store.config(id).Epoch
}

// ledFromRestoredDisk reports that a shard's primary still runs, and started after its disk had gone back. That run has lost nothing.
func (c *cluster) ledFromRestoredDisk(id shard.ID) bool {
	primary := c.store.config(id).Primary()
	n := c.byID[primary.Node]
	return n.runs(primary) && !n.disk.corrupted && !slices.Contains(n.disk.backup.boots, primary.Boot)
}

// promote starts a new generation from the most advanced copy that runs.
func (c *cluster) promote(id shard.ID) bool {
	running := slices.DeleteFunc(c.holders(id), func(n *node) bool { return n.process == nil || n.process.paused })
	if len(running) < shard.MinSet {
		return false
	}
	for _, n := range c.nodes {
		if n.process != nil && n.process.paused && n.status(id).Role == wire.Primary && !c.careless {
			n.kill() // That is what --members-stopped confirms.
		}
	}
	best := 0
	for i, n := range running {
		if n.status(id).Last.Outranks(running[best].status(id).Last) {
			best = i
		}
	}
	primary := running[best]
	partner := pick(c.rng, slices.Delete(running, best, best+1)...)
	next := c.store.config(id).Next([]shard.Member{primary.process.core.Self(), partner.process.core.Self()})
	next.Generation = next.Generation.AfterLoss()
	c.logf("the operator accepts a loss on shard %d", id)
	c.store.put(next)
	return true
}
