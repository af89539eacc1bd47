package cascade

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Level is a cluster's feature level. It rises once every server runs a release that supports it, and never falls.
type Level = shard.Level

// Level returns the cluster's feature level. It asks a node, unless the client already knows
// of the newest level that it supports itself.
func (c *Client) Level(ctx context.Context) (Level, error) {
	level, result := c.router.Level(ctx, c.plan(ctx))
	if result.Err != nil {
		return 0, result.Err
	}
	return level, nil
}
