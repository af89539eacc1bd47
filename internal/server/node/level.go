package node

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// level returns the cluster's feature level. It is the folder's, since a rebuilt store may give out a lower one for a moment.
func (n *node) level() shard.Level { return n.folder.Levels().Level }

func (n *node) neededLevel() shard.Level { return n.folder.Levels().Needs }

// saveLevels comes before the node acts on a layout.
func (n *node) saveLevels(layout *placement.Layout) error { return n.raiseLevels(layout.Levels) }

func (n *node) raiseLevels(to shard.Levels) error {
	before := n.folder.Levels()
	if err := n.folder.RaiseLevels(to); err != nil {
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

// awaitOldestLevel keeps a node from serving in a cluster that still follows the rules of a level that this program has
// left behind. The node only registers, so that the planner can raise the level once all have. Until then the release
// that wrote the folder can run on it again.
func (n *node) awaitOldestLevel(ctx context.Context, boot shard.BootID) error {
	complainAt := time.Now().Add(complainEvery)
	for registered := false; n.neededLevel() < shard.OldestLevel; {
		store, err := n.store.Vet(ctx, n.standing.self)
		if mustBeRebuilt(err) || err == nil && store.Needs >= shard.OldestLevel {
			break
		}
		if err == nil && !registered {
			err = n.register(ctx, boot)
			registered = err == nil
		}
		if errors.Is(err, control.ErrNameTaken) || errors.Is(err, control.ErrTooOld) {
			return err
		}
		if time.Now().After(complainAt) {
			complainAt = time.Now().Add(complainEvery)
			n.Logger.Error(belowOldestLevel, "level", n.level().Number(), "wanted", shard.OldestLevel, "control_store_error", err)
		}
		if err := clock.Sleep(ctx, vetEvery); err != nil {
			return err
		}
	}
	return n.raiseLevels(shard.OldestLevels)
}

const belowOldestLevel = "this node cannot serve until the cluster's feature level has risen, and the planner's log says what that waits for; " +
	"stop every node and control member and start them all with this release, or go back to the one that ran here"

// mustBeRebuilt reports a verdict on the store that only running nodes can mend. A rebuild takes the level from them.
func mustBeRebuilt(verdict error) bool {
	return errors.Is(verdict, control.ErrLost) || errors.Is(verdict, control.ErrWrongCluster) || errors.Is(verdict, control.ErrRebuilt)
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
