package route

import (
	"context"
	"encoding/json"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Level returns the cluster's feature level. A router hears of a new layout only when it goes astray,
// so while its own is below the newest level, it asks a node. The Result says whether that failed.
func (r *Router) Level(ctx context.Context, plan Plan) (shard.Level, Result) {
	var result Result
	if r.Layout().Level < shard.NewestLevel {
		result = r.Do(ctx, &wire.Request{Verb: wire.Describe}, plan)
		if layout := new(placement.Layout); result.Err == nil && json.Unmarshal(result.Response.Document, layout) == nil {
			r.SetLayout(layout)
		}
	}
	return r.Layout().Level.Number(), result
}
