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
	values  route.Keeper
	pending int // Keys.
	err     error
	done    func([]Item, error)
}

// place is a key's shard, and below that its index among the keys. So sorting brings a shard's keys together.
type place uint64

func placeOf(id ShardID, index int) place { return place(id)<<32 | place(index) }
func (p place) shard() ShardID            { return ShardID(p >> 32) }
func (p place) index() int                { return int(uint32(p)) }

// shardPart is the keys of one shard in a gathering.
type shardPart struct {
	*gathering
	places []place
}

func (s *Session) multiGet(keys []string, plan route.Plan, opts []ReadOption, done func([]Item, error)) []wire.CallID {
	req := wire.Request{Verb: wire.Get}
	plan, err := s.prepare(&req, plan, opts)
	if err != nil || len(keys) == 0 {
		done(nil, err)
		return nil
	}
	g := &gathering{items: make([]Item, len(keys)), pending: len(keys), done: done}
	text, encoded, places := []byte(strings.Join(keys, "")), make([][]byte, len(keys)), make([]place, len(keys))
	for i, key := range keys {
		encoded[i], text = text[:len(key)], text[len(key):]
		if encoded[i], err = s.store(encoded[i]); err != nil {
			done(nil, err)
			return nil
		}
		g.items[i].Key, places[i] = key, placeOf(shard.Of(encoded[i], s.client.shards), i)
	}
	slices.Sort(places)
	most := min(len(keys), s.client.shards)
	parts, calls := make([]shardPart, 0, most), make([]wire.CallID, 0, most)
	for len(places) > 0 {
		req.Shard, req.Keys = places[0].shard(), req.Keys[:0]
		for i := 0; i < len(places) && places[i].shard() == req.Shard; i++ {
			req.Keys = append(req.Keys, encoded[places[i].index()])
		}
		parts, places = append(parts, shardPart{g, places[:len(req.Keys)]}), places[len(req.Keys):]
		plan.Single = plan.Single && len(req.Keys) == len(keys)
		calls = append(calls, s.client.router.Submit(&req, plan, &parts[len(parts)-1]))
	}
	return calls
}

func (g *shardPart) Receive(r *route.Result) {
	g.mu.Lock()
	g.values.Detach(r.Response.Rows, g.pending-len(g.places))
	for row, at := range g.places {
		item, err := itemOf(g.items[at.index()].Key, r, row)
		if g.err == nil {
			g.err = err
		}
		g.items[at.index()] = item
	}
	g.pending -= len(g.places)
	last := g.pending == 0
	g.mu.Unlock()
	switch {
	case last && g.err != nil:
		g.done(nil, g.err)
	case last:
		g.done(g.items, nil)
	}
}
