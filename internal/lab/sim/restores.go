package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
)

const (
	// Under a seed with noRestores set, an operator rules restores out at a drawn time, and the store never goes back unless it is emptied.
	noRestores Seed = 1 << 42
	// Under a seed with hastyExcuses set, nodes keep being excused and called back, whether or not they are silent (S10).
	hastyExcuses Seed = 1 << 43
)

// drawWaits starts what those two bits of the seed ask for.
func (c *cluster) drawWaits() {
	draw := c.seed.stream("waits")
	if c.seed&noRestores != 0 {
		c.after(draw.upTo(pick(draw.rng, time.Millisecond, faultTime)), c.keepRestoresRuledOut)
	}
	if c.seed&hastyExcuses != 0 {
		c.keepExcusing(draw, pick(draw.rng, 500*time.Millisecond, 3*time.Second))
	}
}

// keepRestoresRuledOut repeats the order, since a rebuild may begin from a layout without it.
func (c *cluster) keepRestoresRuledOut() {
	c.after(planEvery, c.keepRestoresRuledOut)
	if c.takesOrders() {
		c.sayOfRestores(placement.NoRestores)
	}
}

// takesOrders reports that the store can change the layout.
func (c *cluster) takesOrders() bool { return !c.store.down && !c.store.lost }

// sayOfRestores does what `cascade control set` does.
func (c *cluster) sayOfRestores(word placement.Restores) {
	c.relayout(func(l *placement.Layout) { l.Policy.SnapshotRestores = word })
}

func (c *cluster) keepExcusing(draw stream, every time.Duration) {
	c.after(draw.upTo(2*every), func() { c.keepExcusing(draw, every) })
	if !c.takesOrders() {
		return
	}
	share := pick(draw.rng, 0, 0.3, 0.8)
	c.excuse(slices.DeleteFunc(slices.Clone(c.nodes), func(*node) bool { return c.mended || !draw.chance(share) }))
}

// excuseNamed is the command `excuse [NODES]`.
func (s *story) excuseNamed(args []string) {
	var nodes []*node
	for _, list := range args {
		nodes = append(nodes, s.named(list)...)
	}
	s.excuse(nodes)
}

// excuse does the planner's part for just these nodes.
func (c *cluster) excuse(nodes []*node) {
	c.relayout(func(l *placement.Layout) {
		clear(l.Excused)
		for _, n := range nodes {
			l.Excused[n.ID] = true
		}
	})
}

// trustsDisks reports that every running node has heard that restores are ruled out.
func (c *cluster) trustsDisks() bool {
	return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.process != nil && !n.layout.TrustsDisks() })
}
