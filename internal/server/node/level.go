package node

import (
	"context"
	"encoding/json"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
)

// level returns the cluster's feature level. It is the folder's, since a rebuilt store may give out a lower one for a moment.
func (n *node) level() shard.Level { return n.folder.Levels().Level.Number() }

func (n *node) neededLevel() shard.Level { return n.folder.Levels().Needs }

// saveLevels comes before the node acts on a layout.
func (n *node) saveLevels(layout *placement.Layout) error {
	before := n.folder.Levels()
	if err := n.folder.RaiseLevels(layout.Levels); err != nil {
		return err
	}
	now := n.folder.Levels()
	if n.store.NoteLevels(now); now.Needs > before.Needs {
		n.registerAgain()
	}
	if now.Level > before.Level {
		n.Logger.Info("the cluster's feature level", "level", now.Level)
		n.engine.step(func(c *core.Core) { c.RaiseLevel(now.Level) })
	}
	return nil
}

// holdouts answers wire.Holdouts.
func (n *node) holdouts() ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), holdoutsTimeout)
	defer cancel()
	found, err := n.store.Holdouts(ctx, n.layout.Load())
	if err != nil {
		return nil, err
	}
	return json.Marshal(found)
}
