package node

import (
	"context"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

// openQueries are the queries of one connection that have left their frames. Its client can withdraw them.
type openQueries struct {
	mu     sync.Mutex
	byCall map[wire.CallID]*sleeper
}

// open gives a waiting read its context.
func (c *client) open(z *sleeper) {
	if z.ctx = c.ctx; !mayBeLong(z.req) {
		return
	}
	z.ctx, z.withdraw = context.WithCancel(route.WithAudience(c.ctx, route.Tell(c.conn, z.req.Call)))
	q := &c.queries
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byCall == nil {
		q.byCall = make(map[wire.CallID]*sleeper)
	}
	q.byCall[z.req.Call] = z
}

// close follows the end of a waiting read.
func (c *client) close(z *sleeper) {
	if c.leave(z.req.Verb, z.bytes); z.withdraw == nil {
		return
	}
	z.withdraw()
	q := &c.queries
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byCall[z.req.Call] == z { // The call's next attempt may be here already.
		delete(q.byCall, z.req.Call)
	}
	if len(q.byCall) == 0 {
		q.byCall = nil
	}
}

func (q *openQueries) withdraw(call wire.CallID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if z := q.byCall[call]; z != nil {
		z.withdraw()
	}
}
