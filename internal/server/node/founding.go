package node

import (
	"context"
	"strings"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// opposeSecondCluster makes the node's cluster known to a store that has founded another in its place.
func (n *node) opposeSecondCluster(ctx context.Context) {
	for reported := false; clock.Doze(ctx, maxRetry, maxRetry*5/4) == nil; {
		switch displaced := strings.Contains(n.storeStatus().Trouble, control.ErrWrongCluster.Error()); {
		case !displaced:
			reported = false
		case !reported:
			reported = n.store.ReportDisplaced(ctx, n.layout.Load(), n.ID) == nil
		}
	}
}

// adoptUnlessHalted never saves a halted layout, so that the node can start once the halt is lifted.
func (n *node) adoptUnlessHalted(layout *placement.Layout) {
	err := control.Halted(layout)
	if err == nil {
		err = n.saveLevels(layout)
	}
	if err != nil {
		n.fail(err)
		return
	}
	n.adoptLayout(layout)
}

// reportRefusal tells a store that holds another cluster of the folder that it has turned away.
func (n *node) reportRefusal(ctx context.Context) {
	saved := n.savedLayout()
	if saved == nil {
		return
	}
	if err := n.store.ReportDisplaced(ctx, saved, n.ID); err != nil {
		n.Logger.Warn("cannot tell the control store of this node's cluster", "error", err)
	}
}
