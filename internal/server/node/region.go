package node

import (
	"context"
	"errors"

	"github.com/cascade-kv/cascade/internal/placement"
)

// checkRegion refuses a region that the cluster does not have. A node that stays within
// the regions of its saved layout does not need the control store for that.
func (n *node) checkRegion(ctx context.Context, self placement.Node) error {
	var verdict error
	saved := n.savedLayout()
	if saved != nil {
		if verdict = saved.CheckRegion(self); verdict == nil {
			return nil
		}
	}
	err := n.persist(ctx, func(ctx context.Context) error {
		now, err := n.store.Geography(ctx)
		if err != nil {
			return errors.Join(err, verdict)
		}
		if saved == nil || now.Cluster == saved.Cluster {
			verdict = now.CheckRegion(self)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return verdict
}
