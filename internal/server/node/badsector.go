package node

import (
	"context"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// awaitReplacement comes before the repair of a bad sector. What cannot be read may yet be there, so
// it is given up only once no sync set lists this node. The members then hold every committed entry.
func (n *node) awaitReplacement(ctx context.Context) error {
	if n.badSector == nil {
		return nil
	}
	layout := n.savedLayout()
	if layout == nil {
		return n.badSector
	}
	ids := make([]shard.ID, layout.Shards())
	for i := range ids {
		ids[i] = shard.ID(i)
	}
	wait, cancel := context.WithTimeout(ctx, replacedWithin)
	defer cancel()
	why := "the control store does not say whether a shard needs it"
	for {
		if configs, err := n.store.ReadConfigs(wait, ids); err == nil {
			if why = neededBy(ids, configs, n.ID); why == "" {
				return nil
			}
		}
		if clock.Sleep(wait, maxRetry/4) == nil {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return fmt.Errorf("the folder was left as it is, because %s: %w", why, n.badSector)
	}
}

// neededBy returns why a node's folder must be kept, or "". A missing config may have listed it.
func neededBy(ids []shard.ID, configs []shard.Config, node shard.NodeID) string {
	for i, config := range configs {
		if _, listed := config.Listed(node); listed || config.Epoch == 0 {
			return fmt.Sprintf("shard %d has not gone on without this node", ids[i])
		}
	}
	return ""
}
