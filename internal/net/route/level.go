package route

import (
	"context"
	"fmt"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Level returns the cluster's feature level. A router hears of a new layout only when it goes astray,
// so while its own is below the newest level, it asks a node. The Result says whether that failed.
func (r *Router) Level(ctx context.Context, plan Plan) (shard.Level, Result) {
	var result Result
	switch {
	case r.Layout().Level >= shard.NewestLevel:
	case r.outlined():
		result.Err = r.updateOutline(ctx, wire.Outline, plan)
	default:
		result = r.describe(ctx, plan)
	}
	return r.Layout().Level.Number(), result
}

// CheckLevel refuses a cluster that an earlier release keeps below the level whose data and requests this program takes for granted.
func (r *Router) CheckLevel() error {
	if level := r.Layout().Level.Number(); level < shard.OldestLevel {
		return fmt.Errorf("the cluster is at feature level %d, and this release needs level %d; finish the cluster's upgrade first", level, shard.OldestLevel)
	}
	return nil
}
