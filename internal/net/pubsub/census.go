package pubsub

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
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
	began, nodes := clock.Now(), c.Holders(id)
	listeners, silent := c.askAll(ctx, req, nodes)
	if settledAt := c.note(nodes, silent, began); settledAt > began && clock.Sleep(ctx, settledAt.Sub(clock.Now())) == nil {
		others := slices.DeleteFunc(slices.Clone(nodes), func(node shard.NodeID) bool { return slices.Contains(silent, node) })
		var more []shard.NodeID
		listeners, more = c.askAll(ctx, req, others)
		silent = append(silent, more...)
	}
	if ctx.Err() != nil || 2*len(silent) >= len(nodes) {
		return nil, fmt.Errorf("%d of the %d nodes of shard %d have not answered in time", len(silent), len(nodes), id)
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

// askAll returns the newest that any of some nodes knows of each listener, and the nodes that have not answered.
func (c *Census) askAll(ctx context.Context, req *wire.Request, nodes []shard.NodeID) (newest map[wire.ListenerID]wire.Listener, silent []shard.NodeID) {
	results := make([]route.Result, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { results[i] = c.Router.Do(ctx, req, route.Plan{Node: node, Timeout: countPatience}) })
	}
	asking.Wait()
	newest = map[wire.ListenerID]wire.Listener{}
	for i, result := range results {
		var known []wire.Listener
		if result.Err != nil || json.Unmarshal(result.Response.Document, &known) != nil {
			silent = append(silent, nodes[i])
		}
		for _, l := range known {
			if l.Version > newest[l.ID].Version {
				newest[l.ID] = l
			}
		}
	}
	return newest, silent
}

// note takes the nodes that were asked at some time. It returns when the listeners of the silent ones will have left them, or zero.
func (c *Census) note(nodes, silent []shard.NodeID, asked shard.Instant) (settledAt shard.Instant) {
	const remembered = time.Minute // After that, a node may have been back meanwhile.
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.silent == nil {
		c.silent = map[shard.NodeID]silence{}
	}
	for _, node := range nodes {
		s, known := c.silent[node]
		if !slices.Contains(silent, node) {
			delete(c.silent, node)
			continue
		}
		if !known || asked.Sub(s.last) > remembered {
			s.since = asked
		}
		c.silent[node] = silence{s.since, asked}
		settledAt = max(settledAt, s.since.Add(moveTime))
	}
	return settledAt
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
