package cascade

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// MultiGet reads keys from any shards in parallel, and returns their items in
// the same order. The keys of one shard, at most 1,000, are read at one position.
// After applies to every shard, so it suits only keys that share one.
func (s *Session) MultiGet(ctx context.Context, keys []string, opts ...ReadOption) ([]Item, error) {
	plan, expired := route.PlanWithin(ctx, s.client.plan(ctx))
	if expired != nil {
		return nil, expired
	}
	done := make(chan error, 1)
	var items []Item
	calls := s.multiGet(keys, plan, opts, func(all []Item, err error) {
		items = all
		done <- err
	})
	err := route.Await(ctx, s.client.router, done, calls...)
	return items, err
}

// MultiGetAsync starts a MultiGet under Options.Timeout and returns at once. It
// calls done exactly once. Done must not block, and may keep the items.
func (s *Session) MultiGetAsync(keys []string, done func([]Item, error), opts ...ReadOption) {
	s.multiGet(keys, route.Plan{Timeout: s.client.timeout}, opts, done)
}

// gathering collects the answers of a MultiGet's shards.
type gathering struct {
	mu      sync.Mutex
	items   []Item
	places  map[ShardID][]int // Where in items each shard's rows go.
	pending int
	err     error
	done    func([]Item, error)
}

func (s *Session) multiGet(keys []string, plan route.Plan, opts []ReadOption, done func([]Item, error)) []wire.CallID {
	req := wire.Request{Verb: wire.Get}
	plan, err := s.prepare(&req, plan, opts)
	if err != nil || len(keys) == 0 {
		done(nil, err)
		return nil
	}
	g := &gathering{items: make([]Item, len(keys)), places: map[ShardID][]int{}, done: done}
	text, encoded := []byte(strings.Join(keys, "")), make([][]byte, len(keys))
	for i, key := range keys {
		encoded[i], text = text[:len(key)], text[len(key):]
		id := shard.Of(encoded[i], s.client.shards)
		g.items[i].Key, g.places[id] = key, append(g.places[id], i)
	}
	g.pending = len(g.places)
	calls := make([]wire.CallID, 0, len(g.places))
	for id, places := range g.places {
		req.Shard, req.Keys = id, slices.Grow(req.Keys[:0], len(places))
		for _, i := range places {
			req.Keys = append(req.Keys, encoded[i])
		}
		calls = append(calls, s.client.router.Submit(&req, plan, g))
	}
	return calls
}

func (g *gathering) Receive(r *route.Result) {
	route.Detach(r.Response.Rows)
	g.mu.Lock()
	for row, i := range g.places[r.Shard] {
		item, err := itemOf(g.items[i].Key, r, row)
		if g.err == nil {
			g.err = err
		}
		g.items[i] = item
	}
	g.pending--
	last := g.pending == 0
	g.mu.Unlock()
	switch {
	case last && g.err != nil:
		g.done(nil, g.err)
	case last:
		g.done(g.items, nil)
	}
}
