package control

import (
	"context"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Only a node in a sync set may need the store at a moment's notice, whichever members have failed. Any
// other can be frugal: it keeps one connection, to a member drawn at random, and dials others when that fails.

// SetFrugal says whether the client keeps only one connection, as Options.Frugal does at the start.
func (c *Client) SetFrugal(frugal bool) {
	if was := c.pool.frugal.Swap(frugal); was && !frugal {
		for _, e := range c.pool.all() {
			e.conn.Connect()
		}
	}
}

// keeps reports that an endpoint is to stay connected.
func (p *pool) keeps(e *endpoint) bool { return !p.frugal.Load() || e == p.current() }

// tidy hangs up on the members that calls have stopped using, until ctx ends.
func (p *pool) tidy(ctx context.Context) {
	for clock.Sleep(ctx, tidyEvery) == nil {
		for _, e := range p.all() {
			if !p.keeps(e) && e.conn.GetState() == connectivity.Ready && time.Since(*p.calledAt.Load()) > eagerFor {
				_ = (*e.socket.Load()).Close()
			}
		}
	}
}
