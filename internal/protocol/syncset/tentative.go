package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A swap can commit in the control store after a rival has taken effect, and a restore can bring such a swap back.
// So its config is tentative until its primary settles it, and a store that restarts before then hides it (S20).
//
// journal/tentative-configs.md has the argument.

// beginEpoch logs the first entry of a later epoch of this term, ahead of any write. The start entry is that of the first.
func (p *primary) beginEpoch() {
	config := p.copy.Config()
	mayBeSealed := p.renewing() && p.proposal != nil // The log must end where the renewal's swap found it (S14).
	if p.start.Position == 0 || p.copy.Last().Epoch >= config.Epoch || mayBeSealed {
		return
	}
	if p.Leads() && !p.inDoubt() {
		p.writes.Append(config.FirstEntry(p.host.Level))
	}
}

// settle follows a commit. Once that is of the config's epoch, every member's disk shows the config, and no rival can be stored.
func (p *primary) settle() {
	d, config := &p.declaration, p.copy.Config()
	if d.tentative && d.settled < config.Epoch && p.copy.Committed().Epoch == config.Epoch {
		d.settled = config.Epoch
		p.host.Witness.Settle(config)
	}
}

// AwaitsAssents reports that a rival of a hidden config may have taken effect without these nodes' knowledge.
// It would have been proposed by a member, and its joiners would be named by an intent.
func (s *Set) AwaitsAssents(stored shard.Stored, listed shard.Witnesses, assents shard.Assents) bool {
	silent := func(node shard.NodeID) bool {
		_, assented := assents[node]
		return !assented && !s.host.Layout.GivenUp(node)
	}
	for _, m := range slices.Concat(stored.Config.Members, stored.Hidden.Members) {
		if m.Boot != shard.NoBoot && silent(m.Node) {
			return true
		}
	}
	for _, assent := range assents {
		if slices.ContainsFunc(assent.Named, silent) {
			return true
		}
	}
	// Any of those disks may have gone back, and then only the replaced config's witnesses have that intent.
	// The hidden config and the layout may since have excused just those.
	witnesses := listed.Nodes
	if listed.Epoch != stored.Config.Epoch || len(witnesses) == 0 {
		witnesses = union(s.host.Layout.Holders(s.copy.ID), witnesses)
	}
	unheard := func(node shard.NodeID) bool { return silent(node) || assents[node].Emptied }
	return slices.ContainsFunc(witnesses, silent) && count(witnesses, unheard) > dispensable(witnesses)
}
