package cascade

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Home is a run of slots whose primaries belong in one region. It has the fields Name, First, Last and Region.
type Home = shard.Home

// ErrNoHome also matches the ErrInvalid of a Tag for a region that has no home.
var ErrNoHome = shard.ErrNoHome

// Tag returns a tag, without braces, whose keys are written in the given region. The same region and id
// give the same tag for the cluster's life, so store only the region. An id has 1 to 256 bytes, and no brace.
// Most calls send nothing.
func (c *Client) Tag(ctx context.Context, region Region, id string) (string, error) {
	homes, failed := c.router.Homes(ctx, region, c.plan(ctx))
	if failed != nil {
		return "", failed
	}
	tag, err := homes.Tag(region, id)
	if err != nil {
		return "", &Error{Refusal: *wire.Refuse(wire.Invalid, "%v", err), Cause: err}
	}
	return tag, nil
}

// Homes asks a node for the cluster's homes.
func (c *Client) Homes(ctx context.Context) ([]Home, error) {
	homes, failed := c.router.Homes(ctx, "", c.plan(ctx))
	if failed != nil {
		return nil, failed
	}
	return slices.Clone(homes), nil
}
