package route

import (
	"context"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A query may be slow by itself, and each further copy would then only spend seconds on it too. So a node
// says how it gets on, with wire.Working. See journal/request-budgets.md.

// maxBusyCopies is how many nodes may be at work on one query. The second is for a first that has a bad disk, say.
const maxBusyCopies = 2

// Audience is told now and then that a long query is getting on, and reports whether anyone still waits for it. It must not block.
type Audience func() (waits bool)

type audienceKey struct{}

// WithAudience gives the queries that are made under a context an Audience, whether a router or the node's own copy takes them.
func WithAudience(ctx context.Context, a Audience) context.Context {
	return context.WithValue(ctx, audienceKey{}, a)
}

// AudienceOf returns nil if the context has none.
func AudienceOf(ctx context.Context) Audience {
	a, _ := ctx.Value(audienceKey{}).(Audience)
	return a
}

// Tell returns the Audience for a query that came on a connection.
func Tell(conn *link.Conn, call wire.CallID) Audience {
	return func() bool {
		return conn.Send((&wire.Response{Call: call, Verb: wire.Get, Refusal: wire.Refusal{Code: wire.Working}}).Append(nil)) == nil
	}
}

// Left asks an Audience, which may be nil.
func (a Audience) Left() bool { return a != nil && !a() }

// working handles p's word that it is getting on with c. The nodes that have not begun need not.
func (r *Router) working(c *call, p *peer, now shard.Instant) {
	own := c.open(p)
	if own == nil || !c.query {
		return
	}
	if c.plan.Audience.Left() {
		r.abandon(c, context.Canceled)
		return
	}
	own.working, c.workedAt = true, now
	for _, a := range c.attempts {
		if !a.working {
			r.withdrawFrom(c, a)
			c.settle(a.peer)
		}
	}
}

// leftAloneUntil returns when a query that nodes are at work on may go to another, or zero.
func (c *call) leftAloneUntil() shard.Instant {
	busy, wait := 0, workingGap
	for _, a := range c.attempts {
		if a.working && a.stage != settled {
			if busy++; busy >= maxBusyCopies || a.peer.gateway { // A gateway finds a second copy itself.
				wait = stalledQuery
			}
		}
	}
	if busy == 0 {
		return 0
	}
	return c.workedAt.Add(wait)
}
