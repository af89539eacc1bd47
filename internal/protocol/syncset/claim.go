package syncset

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A proposer that has sent no swap may withdraw its intent (S10). Its witnesses then tell those who
// ask that nobody need wait for it. They keep that in memory only, so one that restarts errs toward waiting.

// claims says on whose behalf a witness holds its intent.
type claims struct {
	latest map[shard.Member]wire.Claim
	// fixed cannot be withdrawn. It is from an earlier run.
	fixed shard.Intent
}

func (c *claims) note(by shard.Member, claim wire.Claim) {
	if c.latest == nil {
		c.latest = make(map[shard.Member]wire.Claim)
	}
	maps.DeleteFunc(c.latest, func(_ shard.Member, old wire.Claim) bool { return old.Intent.Epoch < claim.Intent.Epoch })
	if claim.Revised > c.latest[by].Revised {
		c.latest[by] = claim
	}
}

// withdrawn returns the nodes of a saved intent that no claim in force names.
func (c *claims) withdrawn(saved shard.Intent) (nodes []shard.NodeID) {
	for _, node := range saved.Nodes {
		if !c.name(node, saved.Epoch) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// name reports that a claim in force names a node in an epoch, or is of a later one.
func (c *claims) name(node shard.NodeID, epoch shard.Epoch) bool {
	names := func(i shard.Intent) bool {
		return i.Epoch > epoch || i.Epoch == epoch && slices.Contains(i.Nodes, node)
	}
	for _, claim := range c.latest {
		if !claim.Withdrawn && names(claim.Intent) {
			return true
		}
	}
	return names(c.fixed)
}

func (s *Set) onClaim(from *peer.Peer, m *wire.Claim) {
	s.testimonies.claims.note(from.Member(), *m)
	s.onCanvass(from, &m.Canvass)
}

// revise changes this node's claim. What its witnesses said of the last one no longer counts.
func (s *Set) revise(intent shard.Intent, withdrawn bool) {
	d := &s.declaration
	d.intent, d.withdrawn, d.revised = intent, withdrawn, max(d.revised+1, s.host.Now)
	d.since, d.overdue, d.claiming, d.answers = s.host.Now, false, question{}, 0
	s.testimonies.claims.note(s.host.Self, s.claim())
	s.saveIntent(intent)
}

func (s *Set) claim() wire.Claim {
	d := &s.declaration
	return wire.Claim{Canvass: wire.Canvass{Sent: s.host.Now, Intent: d.intent}, Revised: d.revised, Withdrawn: d.withdrawn}
}

// press sends the claim to those of these nodes that have not witnessed it.
func (s *Set) press(nodes []shard.NodeID) {
	d, full := &s.declaration, wire.FullClaim{Claim: s.claim()}
	var claim wire.Message = &full.Claim
	if d.intent.Plans != nil {
		claim = &full
	}
	d.told = union(nodes, d.told)
	s.ask(&d.claiming, nodes, func(node shard.NodeID) bool { return !s.witnesses(node) }, claim)
}

// union returns the nodes of two lists, and changes neither.
func union(a, b []shard.NodeID) []shard.NodeID {
	if slices.Equal(a, b) {
		return a
	}
	both := slices.Clip(a)
	for _, node := range b {
		if !slices.Contains(a, node) {
			both = append(both, node)
		}
	}
	return both
}

// giveUp ends a change that is no longer wanted. A swap that was sent may still land, and only a
// later config settles it. Either way the primary must learn of the intent, to take it off the disks.
func (s *Set) giveUp() {
	d, config := &s.declaration, s.copy.Config()
	if d.intent.Epoch != config.Epoch {
		return
	}
	if !d.withdrawn && d.sent != config.Epoch {
		s.revise(d.intent, true)
	}
	if d.claiming.due(s) {
		asked := []shard.NodeID{config.Primary().Node}
		if d.withdrawn {
			asked = union(asked, d.told)
		}
		s.press(asked)
	}
}

// inForce returns the part of a witness's intent that may have led to a swap.
func inForce(t wire.Deposition) shard.Intent {
	t.Intent.Nodes = slices.DeleteFunc(slices.Clone(t.Intent.Nodes), func(node shard.NodeID) bool { return slices.Contains(t.Withdrawn, node) })
	return t.Intent
}
