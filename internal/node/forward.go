package node

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

// forwarder makes its router when a Redis client first needs one. A router knows every
// node and shard, and goes through them all at each change of the layout. A node that
// serves only Go clients forwards nothing.
type forwarder struct {
	connect func() *route.Router // With the newest layout.

	mu     sync.Mutex
	router atomic.Pointer[route.Router]
	closed bool
}

// Do implements resp.Router.
func (f *forwarder) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	router := f.router.Load()
	if router == nil {
		router = f.open()
	}
	return router.Do(ctx, req, plan)
}

func (f *forwarder) open() *route.Router {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.router.Load() == nil {
		router := f.connect()
		if f.closed {
			router.Close()
		}
		f.router.Store(router)
	}
	return f.router.Load()
}

// SetLayout comes after the node has stored the layout, where connect finds it.
func (f *forwarder) SetLayout(layout *placement.Layout) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if router := f.router.Load(); router != nil {
		router.SetLayout(layout)
	}
}

func (f *forwarder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if router := f.router.Load(); router != nil {
		router.Close()
	}
}
