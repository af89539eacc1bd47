package sim

import "time"

// Under a seed with scantRoom set, nodes keep offering to give their copies up (S11), far more readily than real ones do.
const scantRoom Seed = 1 << 41

func (c *cluster) keepGivingUp(s stream, gap time.Duration) {
	c.after(s.upTo(gap), func() {
		if c.mended {
			return
		}
		for _, n := range c.nodes {
			if p := n.process; p != nil && s.chance(0.5) {
				id := pick(s.rng, c.truths...).id
				p.input(func() { p.core.GiveUp(id) })
			}
		}
		c.keepGivingUp(s, gap)
	})
}
