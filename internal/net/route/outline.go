package route

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/net/layouts"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// With Options.Thin, a router behind gateways starts with only an outline of the layout, and hears nothing of the nodes'
// changes. It takes the whole layout for good once a caller needs a node, or a gateway is too old to give outlines.

// outlineEvery is how often a router in use asks for a newer outline. Homes and Level ask for themselves, and all else in it only saves work.
const outlineEvery = 30 * time.Second

var noOutlines = wire.Refuse(wire.Invalid, "the gateway is too old to give an outline of the layout")

// thin is what a router has while its layout is an outline's.
type thin struct {
	rounds  []time.Duration // See layouts.Outline. Nil once the layout is whole.
	waiting []wire.CallID   // The calls that name a node, while the whole layout is fetched for them.
}

// outlined reports that the router's layout has no nodes. It needs no lock.
func (r *Router) outlined() bool { return r.gateways != nil && len(r.Layout().Nodes) == 0 }

// WholeLayout returns a layout that has the nodes. A thin router asks a gateway the first time.
func (r *Router) WholeLayout(ctx context.Context, plan Plan) (*placement.Layout, *Error) {
	if !r.outlined() {
		return r.Layout(), nil
	}
	if failed := r.describe(ctx, plan).Err; failed != nil {
		return nil, failed
	}
	if r.outlined() {
		return nil, refuse(wire.Unavailable, "the gateway's layout is unusable")
	}
	return r.Layout(), nil
}

// updateOutline brings the outline up to a gateway's, or takes the whole layout from one that gives none.
func (r *Router) updateOutline(ctx context.Context, verb wire.Verb, plan Plan) *Error {
	result := r.Do(ctx, &wire.Request{Verb: verb, Version: r.Layout().Version}, plan)
	switch {
	case result.Err != nil && result.Err.Refusal == *noOutlines:
		_, failed := r.WholeLayout(ctx, plan)
		return failed
	case result.Err != nil || len(result.Response.Document) == 0:
		return result.Err
	}
	outline, err := layouts.ParseOutline(result.Response.Document)
	if err != nil {
		return refuse(wire.Unavailable, "the gateway's outline of the layout is unusable: %v", err)
	}
	layout := outline.Layout()
	r.mu.Lock()
	defer r.unlock()
	if r.outlined() && r.ofSameCluster(layout) && layout.Version > r.Layout().Version {
		r.thin.rounds = outline.Rounds
		r.adopt(layout)
	}
	return nil
}

// pollOutline is revise for a thin router.
func (r *Router) pollOutline(p *peer, now shard.Instant) {
	r.nextRevise = now.Add(jitter(outlineEvery))
	go r.updateOutline(r.ctx, wire.Outline, Plan{Node: p.ID, Timeout: dialTimeout}) //nolint:errcheck // The next poll tries again.
}

// awaitNodes holds a call that names a node until the router has the whole layout.
func (r *Router) awaitNodes(c *call, now shard.Instant) {
	r.schedule(c, c.deadline, now)
	if r.thin.waiting = append(r.thin.waiting, c.id); len(r.thin.waiting) == 1 {
		go r.fetchNodes()
	}
}

func (r *Router) fetchNodes() {
	_, failed := r.WholeLayout(r.ctx, Plan{})
	r.mu.Lock()
	defer r.unlock()
	for _, id := range r.thin.waiting {
		switch c := r.calls.get(id); {
		case c == nil:
		case failed != nil:
			r.fail(c, new(*failed))
		default:
			r.startLocal(c, r.now())
		}
	}
	r.thin.waiting = nil
}
