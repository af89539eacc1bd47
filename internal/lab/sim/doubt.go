package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This is the simulator's own account of which members have cause to doubt their disks (S9, S10, S19).
// It asks the core nothing, so a doubt with no cause excuses no wait.

// noticedWithin is how long after a stop of its clock a peer may still show that to a node.
const noticedWithin = 3 * time.Second

// signs is what a machine could have taken for an absence.
type signs struct {
	lastAt   moment // Zero if there was none.
	wallSkew time.Duration
}

// noteSigns comes with each reading of the wall clock.
func (n *node) noteSigns() {
	if n.wallSkew-n.signs.wallSkew > shard.AwayAfter/2 {
		n.signs.lastAt = n.cluster.now
	}
	n.signs.wallSkew = n.wallSkew
}

// mayDoubt reports that some copy of a process has had no proof since the last sign.
func (p *process) mayDoubt() bool {
	at := p.node.signs.lastAt
	return at > p.startedAt && slices.ContainsFunc(p.published, func(shown published) bool {
		return shown.held && (shown.proven.Anchor == 0 || p.clock.when(shown.proven.Anchor) < at.add(noticedWithin))
	})
}

// noteDoubt follows a step. A node reviews its doubts only on its ticks.
func (p *process) noteDoubt() {
	if p.mayDoubt() || p.node.signs.lastAt == p.cluster.now { // A node with no copy doubts too, until its next tick.
		p.ticksOfDoubt = 2
	} else if p.core.Ticked() {
		p.ticksOfDoubt--
	}
}

// whole reports that a member's node runs, and has every reason to know that its disk has not gone back.
func (c *cluster) whole(id shard.ID, m shard.Member) bool {
	n := c.byID[m.Node]
	if n.process == nil || !slices.Contains(c.survivors(id), n) {
		return false
	}
	return c.trustsDisks() || slices.Contains(n.disk.noted, m.Boot) && !n.process.mayDoubt()
}

// provesWhole reports that some member of a shard is whole.
func (c *cluster) provesWhole(id shard.ID) bool {
	return slices.ContainsFunc(c.store.config(id).Members, func(m shard.Member) bool { return c.whole(id, m) })
}

// mayHaveGoneBackWithStore reports that a member's listed run has not outlived the store's last restart, and that it is not whole.
// Beside a whole member, those that are down or may have gone back must also be enough to witness a swap, unless an intent names one that is down.
func (c *cluster) mayHaveGoneBackWithStore(id shard.ID) bool {
	config, holders := c.store.config(id), c.holders(id)
	doubted := func(m shard.Member) bool { return !c.whole(id, m) && !slices.Contains(c.store.visitors, m) }
	if c.store.inQuestion == 0 || c.trustsDisks() || !slices.ContainsFunc(config.Members, doubted) {
		return false
	}
	down := func(node shard.NodeID) bool { return c.byID[node].process == nil }
	members, followers, named := 0, 0, false
	for _, n := range holders {
		switch m, listed := config.Listed(n.ID); {
		case listed && !c.whole(id, m):
			members++
		case !listed && (down(n.ID) || !n.process.Whole(n.process.FirstBoot()) || n.process.mayDoubt()):
			followers++
		}
		intent := n.disk.intents[id]
		named = named || intent.Epoch == config.Epoch && slices.ContainsFunc(intent.Nodes, down)
	}
	return !c.provesWhole(id) || named || 2*members > len(config.Members) || members+followers >= max(shard.MinSet, len(holders)/2)
}

// dropDoubtfulNote does what a node does with its note, and checks that it has cause.
func (p *process) dropDoubtfulNote() {
	if p.core.Sure() {
		return
	}
	p.node.disk.noted = nil
	justWoke := p.node.signs.lastAt == p.cluster.now // It ends within that step.
	if !p.mayDoubt() && p.ticksOfDoubt <= 0 && !justWoke {
		p.cluster.failf("S19: %s gave up its note, and every copy has had a proof since it was last away", p.node.ID)
	}
}
