package node

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/wire"
)

// lazyRouter makes a router when it is first needed. A router knows every node and
// shard, and goes through them all at each change of the layout. Most nodes need none.
type lazyRouter struct {
	connect func() *route.Router // With the newest layout.

	mu     sync.Mutex
	router atomic.Pointer[route.Router]
	closed bool
}

// Do implements resp.Router.
func (l *lazyRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	return l.open().Do(ctx, req, plan)
}

func (l *lazyRouter) open() *route.Router {
	if router := l.router.Load(); router != nil {
		return router
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.router.Load() == nil {
		router := l.connect()
		if l.closed {
			router.Close()
		}
		l.router.Store(router)
	}
	return l.router.Load()
}

// tell passes news to the router, if there is one. The node has stored that news
// already, where connect finds it.
func (l *lazyRouter) tell(news func(*route.Router)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if router := l.router.Load(); router != nil {
		news(router)
	}
}

func (l *lazyRouter) SetLayout(layout *placement.Layout) {
	l.tell(func(r *route.Router) { r.SetLayout(layout) })
}

func (l *lazyRouter) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if router := l.router.Load(); router != nil {
		router.Close()
	}
}

// prepareNames looks up the nodes that a failover may have to dial: all that keep one of this node's shards.
func (n *node) prepareNames(layout *placement.Layout) {
	own := layout.GroupOf(n.ID)
	groups := map[placement.GroupID]bool{own: true}
	for _, home := range layout.Homes {
		if home.Move.Stage != "" && (home.Group == own || home.Move.Other == own) {
			groups[home.Group], groups[home.Move.Other] = true, true
		}
	}
	for id, group := range layout.EachGroup {
		for _, node := range group.Nodes {
			if groups[id] {
				peer, _ := layout.Node(node)
				resolve.System.Prepare(peer.Addr)
			}
		}
	}
}
