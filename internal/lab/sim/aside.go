package sim

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

// applying is how a cluster's nodes apply entries beside their steps.
type applying struct {
	stream
	manyEntries int // See core.Options.
	spread      time.Duration
}

// applyAside makes members hand over every entry in half of the random runs, to an applier that may be far behind.
func (c *cluster) applyAside() {
	if a := &c.applying; a.chance(0.5) {
		a.manyEntries = 1
		a.spread = pick(a.rng, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)
	}
}

// StartApplying implements replica.Aside.
func (p *process) StartApplying(applier *replica.Applier) {
	const quickest = 20 * time.Microsecond
	c := p.cluster
	c.at(c.now.add(quickest+c.applying.upTo(c.applying.spread)), func() {
		switch {
		case !p.alive():
		case p.paused:
			p.input(applier.Run)
		default:
			applier.Run()
			p.serveReads()
		}
	})
}
