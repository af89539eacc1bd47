package route

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Homes returns the cluster's homes. It asks a node, unless it has just done so and knows the one that is wanted.
func (r *Router) Homes(ctx context.Context, wanted shard.Region, plan Plan) (shard.Homes, *Error) {
	asked := r.now()
	if until := r.homesUntil.Load(); asked >= shard.Instant(until) || r.Layout().RegionHomes.Index(wanted) < 0 {
		if err := r.update(ctx, plan); err != nil {
			return nil, err
		}
		r.homesUntil.Store(int64(asked.Add(homesTrust)))
	}
	return HomesOf(r.Layout(), wanted)
}

// HomesOf returns the homes that give tags, unless the one that is wanted is only proposed.
func HomesOf(l *placement.Layout, wanted shard.Region) (shard.Homes, *Error) {
	if l.ProposedHomes.Index(wanted) >= 0 {
		return nil, &Error{Refusal: *wire.Refuse(wire.Unavailable,
			`the home %q gives tags once every node has saved it; "cascade status" says which have not`, wanted)}
	}
	return l.RegionHomes, nil
}

// update brings the layout up to some node's.
func (r *Router) update(ctx context.Context, plan Plan) *Error {
	if r.outlined() {
		if err := r.updateOutline(ctx, wire.OutlineAfresh, plan); err != nil || r.outlined() {
			return err
		}
	}
	have, verb := r.Layout(), wire.Revise
	if r.UsesGateways() {
		verb = wire.ReviseAfresh
	}
	result := r.Do(ctx, &wire.Request{Verb: verb, Version: have.Version}, plan)
	if result.Err != nil && result.Err.Code != wire.Trimmed {
		return result.Err
	}
	if next, err := layouts.Revised(have, result.Response.Document); result.Err == nil && err == nil {
		r.SetLayout(next)
		return nil
	}
	return r.describe(ctx, plan).Err
}

// describe adopts some node's whole layout, if that is newer.
func (r *Router) describe(ctx context.Context, plan Plan) Result {
	result := r.Do(ctx, &wire.Request{Verb: wire.Describe}, plan)
	if layout, err := layouts.Parse(result.Response.Document); result.Err == nil && err == nil {
		r.SetLayout(layout)
	}
	return result
}
