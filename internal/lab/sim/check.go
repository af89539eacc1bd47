package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// maxSwaps is far more configs than any second's faults call for.
const maxSwaps = 40

// checkMembers checks the design's invariant: every member of the current config
// whose disk is intact holds every committed entry. P1 follows from it.
func (t *truth) checkMembers() {
	for _, m := range t.cluster.store.config(t.id).Members {
		t.checkHolder(t.cluster.byID[m.Node])
	}
}

func (t *truth) checkHolder(n *node) {
	c, head := t.cluster, t.lastEntry()
	if len(c.store.history) == 0 {
		return
	}
	config := c.store.config(t.id)
	if t.awaitsPromotedCommit() {
		return
	}
	if m, listed := config.Listed(n.ID); listed && n.disk.intact(m.Boot) && !n.disk.holds(t.id, head) {
		c.failf("P1: %s is an intact member of shard %d in epoch %d, and its disk lacks the committed %s%s",
			n.ID, t.id, config.Epoch, describePoint(head), c.describe(t.id))
	}
}

// checkChurn notes a new config, and checks that changes do not feed on each other.
func (t *truth) checkChurn() {
	c := t.cluster
	t.swaps = append(t.swaps, c.now)
	if n := len(t.swaps); n > maxSwaps && c.now.sub(t.swaps[n-1-maxSwaps]) < time.Second {
		c.failf("shard %d had more than %d configs within a second%s", t.id, maxSwaps, c.describe(t.id))
	}
}

// applied checks that a node's state is a prefix of the committed log (P2).
func (t *truth) applied(n *node) {
	if at := n.disk.states[t.id].point; !t.isCommitted(at) && !t.promoted(n, at.Position) && !n.disk.corrupted {
		t.cluster.failf("P2: %s applied %s of shard %d, which is not committed", n.ID, describePoint(at), t.id)
	}
}

// checkPublished checks a proof against true time (F1 to F4).
func (t *truth) checkPublished(p *process, now published) {
	c, state := t.cluster, p.node.disk.states[t.id].point
	t.served[p.node.ID] = true
	at := p.clock.when(now.proven.Anchor).add(p.clock.span(now.proven.At.Sub(now.proven.Anchor)))
	switch owed := t.committedBefore(at.add(-clockGrain / 2)); {
	case now.proven.At > p.now():
		c.failf("F2: %s published a proof of shard %d from the future", p.node.ID, t.id)
	case now.applied < owed:
		c.failf("P4: %s claims to have all that shard %d had committed by %v; it has applied %d, and %d had committed",
			p.node.ID, t.id, at, now.applied, owed)
	case state.Position < now.applied || !t.isCommitted(state):
		c.failf("P2: %s offers position %d of shard %d to readers, and its state is at %s",
			p.node.ID, now.applied, t.id, describePoint(state))
	}
}

// checkProposal checks who may propose what (S1, S7, S9).
func (t *truth) checkProposal(p *process, next shard.Config) {
	c, self := t.cluster, p.core.Self()
	old := c.store.configAt(t.id, p.core.Config(t.id).Epoch)
	_, listed := old.Listed(self.Node)
	nodes := shard.Nodes(next.Members)
	slices.Sort(nodes)
	adds := slices.ContainsFunc(next.Secondaries(), func(m shard.Member) bool { return !old.Has(m) })
	renews := next.Generation > old.Generation && next.Generation.Renewed() && old.Primary() == self
	switch {
	case !listed || next.Primary() != self || next.Generation != old.Generation && !renews:
		c.failf("S1: %v proposed %+v after %+v", self, next, old)
	case next.Epoch != old.Epoch+1 && (next.Epoch != old.Epoch+2 || adds || p.heard == 0):
		c.failf("S10: %v proposed %+v after %+v, and may skip no epoch", self, next, old)
	case len(next.Members) < shard.MinSet || len(next.Members) > shard.FullSet || len(slices.Compact(slices.Clone(nodes))) < len(next.Members):
		c.failf("S1: %v proposed the members %v", self, next.Members)
	case p.node.layout.Hosts(nodes) < len(nodes) && p.node.layout.Hosts(shard.Nodes(old.Members)) > 1:
		c.failf("S12: %v proposed members that share a host: %v", self, next.Members)
	case adds && old.Primary() != self:
		p.checkTakeover(old, next)
	}
}
