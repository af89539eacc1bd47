package pubsub

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Each hub tells the node that it reads a shard from how many subscribers it has for each channel. So all of a
// shard's nodes together know the whole cluster's, and nothing is stored. See journal/patterns.md.

const (
	// countPatience is how long a node has to answer.
	countPatience = time.Second
	// moveTime is how long the listeners of a node that has failed may take to reach another.
	moveTime = 2 * time.Second
	// countedShards are asked side by side.
	countedShards = 16
)

// Router reaches the nodes.
type Router interface {
	Do(context.Context, *wire.Request, route.Plan) route.Result
}

// Census counts the subscribers of channels in the whole cluster.
type Census struct {
	Hub     *Hub
	Holders func(shard.ID) []shard.NodeID
	Router  Router

	mu     sync.Mutex
	silent map[shard.NodeID]silence
}

// silence is a run of questions that a node has not answered.
type silence struct{ since, last shard.Instant }

// Count returns a number for each channel.
func (c *Census) Count(ctx context.Context, channels []shard.Channel) ([]int, *wire.Refusal) {
	places := map[shard.ID][]int{}
	for i, channel := range channels {
		id, _ := c.Hub.shardsOf(channel)
		places[id] = append(places[id], i)
	}
	counts := make([]int, len(channels))
	var shards errgroup.Group
	shards.SetLimit(countedShards)
	for id, places := range places {
		shards.Go(func() error {
			own := make([]shard.Channel, len(places))
			for i, place := range places {
				own[i] = channels[place]
			}
			found, err := c.countShard(ctx, id, own)
			for i, n := range found {
				counts[places[i]] = n
			}
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, wire.Refuse(wire.Unavailable, "cannot count the subscribers: %v", err)
	}
	return counts, nil
}

func (c *Census) countShard(ctx context.Context, id shard.ID, channels []shard.Channel) ([]int, error) {
	req := &wire.Request{Verb: wire.CountListeners, Shard: id, Interest: new(wire.Interest)}
	for _, channel := range channels {
		req.Interest.Add = append(req.Interest.Add, channel.Hash())
	}
	began := clock.Now()
	listeners, settledAt, err := c.askAll(ctx, req)
	if err == nil && settledAt > began {
		if err = clock.Sleep(ctx, settledAt.Sub(clock.Now())); err == nil {
			listeners, _, err = c.askAll(ctx, req)
		}
	}
	if err != nil {
		return nil, err
	}
	counts, own := c.Hub.audiences(id, channels)
	delete(listeners, own)
	for _, l := range listeners {
		for i, audience := range l.Audiences[:min(len(l.Audiences), len(channels))] {
			counts[i] += audience.Of(channels[i])
		}
	}
	return counts, nil
}

// askAll returns the newest that any of a shard's nodes knows of each listener, and when those of the silent nodes will have moved.
func (c *Census) askAll(ctx context.Context, req *wire.Request) (_ map[wire.ListenerID]wire.Listener, settledAt shard.Instant, _ error) {
	nodes := c.Holders(req.Shard)
	results := make([]route.Result, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { results[i] = c.Router.Do(ctx, req, route.Plan{Node: node, Timeout: countPatience}) })
	}
	asking.Wait()
	newest, failures := map[wire.ListenerID]wire.Listener{}, 0
	for i, result := range results {
		var known []wire.Listener
		answered := result.Err == nil && json.Unmarshal(result.Response.Document, &known) == nil
		settledAt = max(settledAt, c.note(nodes[i], answered))
		if !answered {
			failures++
		}
		for _, l := range known {
			if l.Version > newest[l.ID].Version {
				newest[l.ID] = l
			}
		}
	}
	if 2*failures >= len(nodes) {
		return nil, 0, wire.Refuse(wire.Unavailable, "%d of the %d nodes of shard %d do not answer", failures, len(nodes), req.Shard)
	}
	return newest, settledAt, ctx.Err()
}

// note returns when a node's listeners will have left it, or zero if it has answered.
func (c *Census) note(node shard.NodeID, answered bool) shard.Instant {
	const remembered = time.Minute // After that, it may have been back meanwhile.
	c.mu.Lock()
	defer c.mu.Unlock()
	if answered {
		delete(c.silent, node)
		return 0
	}
	now := clock.Now()
	s, known := c.silent[node]
	if !known || now.Sub(s.last) > remembered {
		s.since = now
	}
	if c.silent == nil {
		c.silent = map[shard.NodeID]silence{}
	}
	c.silent[node] = silence{s.since, now}
	return s.since.Add(moveTime)
}

// audiences returns the hub's own subscribers of some channels of a shard, and its name as a listener there.
func (h *Hub) audiences(id shard.ID, channels []shard.Channel) (counts []int, _ wire.ListenerID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	counts = make([]int, len(channels))
	f := h.feeds[id]
	if f == nil {
		return counts, h.lastListeners[id]
	}
	for i, c := range channels {
		counts[i] = len(f.audiences[c])
	}
	return counts, f.interest.id
}
