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
	sureLogs map[shard.ID]shard.Point // Where each log ended at the first sign since its copy's last proof.
}

// seemAway records a sign. It must come before the process takes anything in.
func (n *node) seemAway() {
	logs := map[shard.ID]shard.Point{}
	for _, t := range n.cluster.truths {
		old, known := n.signs.sureLogs[t.id]
		switch log := &n.disk.logs[t.id]; {
		case known && n.process != nil && n.process.mayDoubtCopy(n.process.published[t.id]):
			logs[t.id] = old
		case !n.layout.TrustsDisks():
			logs[t.id] = log.pointAt(log.last())
		}
	}
	n.signs.lastAt, n.signs.sureLogs = n.cluster.now, logs
}

// noteSigns comes with each reading of the wall clock.
func (n *node) noteSigns() {
	if n.wallSkew-n.signs.wallSkew > shard.AwayAfter/2 {
		n.seemAway()
	}
	n.signs.wallSkew = n.wallSkew
}

// mayDoubt reports that some copy of a process has had no proof since the last sign.
func (p *process) mayDoubt() bool {
	return p.node.signs.lastAt > p.startedAt && slices.ContainsFunc(p.published, p.mayDoubtCopy)
}

func (p *process) mayDoubtCopy(shown published) bool {
	at := p.node.signs.lastAt
	return at > p.startedAt && shown.held && (shown.proven.Anchor == 0 || p.clock.when(shown.proven.Anchor) < at.add(noticedWithin))
}

// hasCauseToDoubt also covers the step that follows a sign, in which a node with no copy doubts too.
func (p *process) hasCauseToDoubt() bool {
	return p.mayDoubt() || p.node.signs.lastAt == p.cluster.now
}

// noteDoubt follows a step. A node reviews its doubts only on its ticks.
func (p *process) noteDoubt() {
	if p.hasCauseToDoubt() {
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
	if !p.hasCauseToDoubt() && p.ticksOfDoubt <= 0 {
		p.cluster.failf("S19: %s gave up its note, and every copy has had a proof since it was last away", p.node.ID)
	}
}
