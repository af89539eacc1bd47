package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/folder"
)

// checkLastRun finds out whether the node has run from another folder since it last ran from this
// one. The folder then lacks what that run knew, and is no witness until it has caught up again.
// The call comes before the node registers, which removes the evidence, and before it vouches.
func (n *node) checkLastRun(ctx context.Context) error {
	if n.standing.lastRunChecked.Load() || n.folder.Standing().CaughtUp == 0 {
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

// reliable reports that the folder holds all that the node has witnessed. A rebuild asks only
// for intact, since the seats show whether the other folder's run was ever a member.
func (n *node) reliable() bool {
	n.standing.mu.Lock()
	left := n.standing.saved.Left
	n.standing.mu.Unlock()
	return !left && n.intact()
}
