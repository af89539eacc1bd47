package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A new home is first proposed, and gives tags only once it is confirmed. Each of the two steps waits until every
// node has saved the homes as they stand. So no state of the control store can change a tag, since any node knows better.
// The first layout's homes need neither step: no node has a layout without them.
// See journal/bugs/home-known-only-to-silent-nodes.md.

// AllHomes returns the homes that give tags, and then those that are proposed. Another node may have seen those confirmed.
func (l *Layout) AllHomes() shard.Homes { return slices.Concat(l.RegionHomes, l.ProposedHomes) }

// ConfirmHomes has the proposed homes give tags, within Edit. Every node must have saved them.
func (l *Layout) ConfirmHomes() error {
	if l.Basis != 0 {
		return errHomesRebuild // The layout may lack nodes.
	}
	l.RegionHomes, l.ProposedHomes = l.AllHomes(), nil
	return nil
}

// editAllHomes runs a change of RegionHomes on the proposed homes too. Whatever it adds is only proposed.
func (l *Layout) editAllHomes(change func() error) error {
	confirmed := l.RegionHomes
	l.RegionHomes = l.AllHomes()
	err := change()
	l.setHomes(l.RegionHomes, confirmed.Has)
	return err
}

func (l *Layout) setHomes(all shard.Homes, confirmed func(shard.Home) bool) {
	l.RegionHomes, l.ProposedHomes = nil, nil
	for _, home := range all {
		if confirmed(home) {
			l.RegionHomes = append(l.RegionHomes, home)
		} else {
			l.ProposedHomes = append(l.ProposedHomes, home)
		}
	}
}
