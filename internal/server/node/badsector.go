package node

import (
	"context"
	"fmt"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// awaitReplacement comes before the repair of a bad sector. What cannot be read may yet be there, so
// it is given up only once no sync set lists this node. The members then hold every committed entry.
func (n *node) awaitReplacement(ctx context.Context) error {
	if n.badSector == nil {
		return nil
	}
	defer n.small.Spoil.Store(false)
	wait, cancel := context.WithTimeout(ctx, replacedWithin)
	defer cancel()
	kept, why := n.folder.Standing(), "the control store does not say whether a shard needs it"
	for {
		if configs, err := n.store.AllConfigs(wait, n.folder.Cluster(), kept.Floor, kept.Swaps); err == nil {
			if why = neededBy(configs, n.ID); why == "" {
				return n.moveOffBadSectors()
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

// moveOffBadSectors stores the folder's own files anew, as they now read. They stay damaged until they are next saved, but stop no later start.
func (n *node) moveOffBadSectors() error {
	for _, path := range n.small.BadFiles() {
		spoiled, err := durable.ReadFile(n.small, path, math.MaxInt64)
		if err != nil {
			return err
		}
		n.Logger.Error("giving up a file with a bad sector", "file", path)
		if err := durable.WriteFile(n.small, path, spoiled); err != nil {
			return err
		}
	}
	return nil
}

// neededBy returns why a node's folder must be kept, or "". A missing config may have listed it.
func neededBy(configs []shard.Config, node shard.NodeID) string {
	for id, config := range configs {
		if _, listed := config.Listed(node); listed || config.Epoch == 0 {
			return fmt.Sprintf("shard %d has not gone on without this node", id)
		}
	}
	return ""
}
