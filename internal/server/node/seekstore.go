package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// seekStore asks a shard's other nodes where the control store is, until ctx ends. If all its
// members have moved, a node that has been started with their new addresses knows.
func (n *node) seekStore(ctx context.Context) {
	for clock.Sleep(ctx, seekEvery) == nil {
		if _, cut := n.store.Unreached(); !cut {
			continue
		}
		layout := n.layout.Load()
		id, seated := n.anySeat(layout)
		if !seated {
			continue
		}
		router := n.groupRouter.open()
		router.SetLayout(layout)
		for _, status := range survey.Shard(ctx, router, id).Status {
			if len(status.Store.Members) > 0 {
				n.store.Suggest(status.Store.Members)
			}
		}
	}
}
