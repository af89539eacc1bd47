package sim

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A simulated cluster is at the newest feature level, unless its shape gives a lower one.

// level returns the highest that the node has learned of.
func (n *node) level() shard.Level { return max(n.layout.Level, n.learnedLevel) }

// learnLevel tells a node that the cluster is at the newest level. One that is down finds that at its start.
func (n *node) learnLevel() {
	n.cluster.logf("%s learns of level %d", n.ID, shard.NewestLevel)
	if n.learnedLevel = shard.NewestLevel; n.process != nil {
		p := n.process
		p.input(func() { p.core.RaiseLevel(shard.NewestLevel) })
	}
}

// firstLevel starts a quarter of the random runs at the level that an upgrade starts from.
func firstLevel(seed Seed) int {
	if seed%4 == 3 {
		return int(shard.OldestLevel)
	}
	return int(shard.NewestLevel)
}

// raiseLevelWithin raises a lower level at some time in a span. Each node learns of that up to three seconds later.
func (c *cluster) raiseLevelWithin(span time.Duration) {
	if c.layout.Level == shard.NewestLevel {
		return
	}
	raisedIn := c.upTo(span)
	for _, n := range c.nodes {
		c.after(raisedIn+c.upTo(3*time.Second), n.learnLevel)
	}
}
