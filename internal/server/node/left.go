package node

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
)

// checkFirstRun makes the folder of a node that is new to its cluster intact at once, since it can
// have lost nothing. The call comes before the node registers, after which it looks like an emptied one.
func (n *node) checkFirstRun(ctx context.Context, boot shard.BootID) error {
	if first, err := n.store.NeverRan(ctx, n.ID); err != nil || !first {
		return err
	}
	return n.changeStanding(func(s *folder.Standing) { s.CaughtUp, s.First, s.Left = boot, boot, false })
}

// noteSurplus comes before the node can free a copy under a new layout.
func (n *node) noteSurplus(held []shard.ID, next *placement.Layout) error {
	kept := next.ShardsOf(n.ID)
	lost := slices.DeleteFunc(slices.Clone(held), func(id shard.ID) bool { _, found := slices.BinarySearch(kept, id); return found })
	if len(lost) == 0 {
		return nil
	}
	return n.noteFreeing(lost...)
}

// noteFreeing ends the folder's claim that an empty copy of these shards shows all that the node has acknowledged.
func (n *node) noteFreeing(ids ...shard.ID) error {
	return n.changeStanding(func(s *folder.Standing) { *s = s.Freeing(ids...) })
}

// checkLastRun finds out whether the node has run from another folder since it last ran from this
// one. The folder then lacks what that run knew, and is no witness until it has caught up again.
// The call comes before the node registers, which removes the evidence, and before it vouches.
func (n *node) checkLastRun(ctx context.Context) error {
	if n.standing.lastRunChecked.Load() {
		return nil
	}
	if !n.intact() && len(n.folder.Boots()) <= 1 { // It speaks for no run but this one.
		n.standing.lastRunChecked.Store(true)
		return nil
	}
	last, err := n.store.LastBoot(ctx, n.ID)
	if err == nil && last != 0 && !n.folder.Verified(last) {
		n.Logger.Warn("this node last ran from another folder, so this one is no witness until it has caught up")
		err = n.changeStanding(func(s *folder.Standing) { s.Left = true })
	}
	if err == nil {
		n.standing.lastRunChecked.Store(true)
	}
	return err
}

// noteLostIntents makes the folder no witness until it has caught up again. The next intent removes the evidence.
func (n *node) noteLostIntents() {
	lose := func(s *folder.Standing) { s.CaughtUp, s.Left = 0, true }
	if err := n.changeStanding(lose); err != nil {
		n.Logger.Warn("cannot record that this folder may have lost intents", "error", err)
		n.standing.mu.Lock()
		defer n.standing.mu.Unlock()
		lose(&n.standing.saved)
	}
}

// reliable reports that the folder holds all that the node has witnessed. A rebuild asks only
// for intact, since the seats show whether the other folder's run was ever a member.
func (n *node) reliable() bool { return !n.left() && n.intact() }

func (n *node) left() bool {
	n.standing.mu.Lock()
	defer n.standing.mu.Unlock()
	return n.standing.saved.Left
}
