// Package survey asks nodes how they are, and summarises what they say. It needs
// no control store, and a node that is down only delays it by the timeout.
package survey

import (
	"context"
	"encoding/json"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// farTrips is how many round trips a far node is given on top of Timeout. TCP, TLS,
// the greeting and the request take one each, and the answer may take two.
const farTrips = 4

// timeoutFor returns how long a node has, wherever the one who asks may be. See
// route.Router.Reach.
func timeoutFor(layout *placement.Layout, reach time.Duration, node shard.NodeID) time.Duration {
	var farthest time.Duration
	for _, region := range layout.Distances.Regions {
		farthest = max(farthest, layout.Distances.Between(region, layout.RegionOf(node)))
	}
	return Timeout + max(farTrips*farthest, reach)
}

// maxParallel bounds the nodes being asked at once.
const maxParallel = 1024

// manyLate is more late answers than a few slow nodes would give.
const manyLate = 16

// Survey is what some nodes said at about one moment.
type Survey struct {
	Layout *placement.Layout
	Status map[shard.NodeID]*wire.NodeStatus // The nodes that answered.
	Silent map[shard.NodeID]string           // The others that were asked, and why.

	copies   map[shard.ID]map[shard.NodeID]*wire.CopyStatus
	holdouts FeatureLevel  // See AskHoldouts.
	loads    []*wire.Pulse // See AskLoads.
}

// All asks every node.
func All(ctx context.Context, router *route.Router) *Survey {
	return Ask(ctx, router, New(router.Layout()).everyNode())
}

func (s *Survey) everyNode() (nodes []shard.NodeID) {
	for _, n := range s.Layout.Nodes {
		nodes = append(nodes, n.ID)
	}
	return nodes
}

// Ask asks these nodes about all their copies.
func Ask(ctx context.Context, router *route.Router, nodes []shard.NodeID) *Survey {
	return askStatus(ctx, router, nodes, wire.Request{Verb: wire.Inspect})
}

// Shard asks a shard's holders about that shard alone.
func Shard(ctx context.Context, router *route.Router, id shard.ID) *Survey {
	return askStatus(ctx, router, router.Layout().Keepers(id), wire.Request{Verb: wire.Examine, Shard: id})
}

func askStatus(ctx context.Context, router *route.Router, nodes []shard.NodeID, req wire.Request) *Survey {
	s := New(router.Layout())
	gather(ctx, router, s, nodes, question[wire.NodeStatus]{
		request: func(shard.NodeID) wire.Request { return req },
		author:  func(status *wire.NodeStatus) shard.NodeID { return status.Node },
		take:    s.Add,
	})
	return s
}

// question is a request that nodes answer with a Document.
type question[Document any] struct {
	request func(shard.NodeID) wire.Request
	author  func(*Document) shard.NodeID
	take    func(*Document) // Called for one answer at a time.
	// decoders bounds the answers that are decoded at once, while several nodes are asked.
	decoders chan struct{}
}

// gather asks nodes in parallel, and notes in s those that do not answer. Many answers at once can
// be too much for the one who asks, so if many came late, it asks the silent nodes again.
func gather[Document any](ctx context.Context, router *route.Router, s *Survey, nodes []shard.NodeID, q question[Document]) {
	for q.askEach(ctx, router, s, nodes) >= manyLate && len(s.Silent) > 0 && ctx.Err() == nil {
		nodes = slices.Collect(maps.Keys(s.Silent))
		clear(s.Silent)
	}
}

// askEach returns how many answers took over half of their time.
func (q question[Document]) askEach(ctx context.Context, router *route.Router, s *Survey, nodes []shard.NodeID) (late int) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxParallel)
	// An answer takes milliseconds to decode. One processor is left for the caller's other work, such as a load that is being timed.
	q.decoders = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))
	for _, node := range nodes {
		asking.Go(func() error {
			began := time.Now()
			answer, silence := q.ask(ctx, router, node)
			slow := time.Since(began) > timeoutFor(router.Layout(), router.Reach(), node)/2
			mu.Lock()
			defer mu.Unlock()
			if answer == nil {
				s.Silent[node] = silence
				return nil
			}
			if q.take(answer); slow {
				late++
			}
			return nil
		})
	}
	_ = asking.Wait() // Failures are in s.Silent.
	return late
}

func (q question[Document]) ask(ctx context.Context, router *route.Router, node shard.NodeID) (answer *Document, silence string) {
	req := q.request(node)
	result := router.Do(ctx, &req, route.Plan{Node: node, Timeout: timeoutFor(router.Layout(), router.Reach(), node)})
	if result.Err != nil {
		return nil, result.Err.Reason
	}
	if q.decoders != nil {
		q.decoders <- struct{}{}
		defer func() { <-q.decoders }()
	}
	answer = new(Document)
	if err := json.Unmarshal(result.Response.Document, answer); err != nil {
		return nil, "its status cannot be read: " + err.Error()
	}
	if author := q.author(answer); author != node {
		return nil, "node " + string(author) + " answers at its address"
	}
	return answer, ""
}

// New returns a survey with no answers.
func New(layout *placement.Layout) *Survey {
	return &Survey{
		Layout: layout,
		Status: map[shard.NodeID]*wire.NodeStatus{},
		Silent: map[shard.NodeID]string{},
		copies: map[shard.ID]map[shard.NodeID]*wire.CopyStatus{},
	}
}

// Add records one node's answer.
func (s *Survey) Add(status *wire.NodeStatus) {
	s.Status[status.Node] = status
	for i := range status.Copies {
		s.addCopy(status.Node, status.Copies[i].Config.Shard, &status.Copies[i])
	}
}

func (s *Survey) addCopy(node shard.NodeID, id shard.ID, c *wire.CopyStatus) {
	if int(id) >= s.Layout.Shards() {
		return
	}
	if s.copies[id] == nil {
		s.copies[id] = make(map[shard.NodeID]*wire.CopyStatus, len(s.Layout.Holders(id)))
	}
	s.copies[id][node] = c
}

// Copy returns what a node said about a shard, or nil.
func (s *Survey) Copy(node shard.NodeID, id shard.ID) *wire.CopyStatus { return s.copies[id][node] }

// Keepers returns a shard's keepers, and then any other node that still has a
// copy or a seat.
func (s *Survey) Keepers(id shard.ID) []shard.NodeID {
	nodes := s.Layout.Keepers(id)
	for _, node := range append(slices.Sorted(maps.Keys(s.copies[id])), shard.Nodes(s.Config(id).Members)...) {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Config returns the newest config that any node knows. Its epoch is zero if none does.
func (s *Survey) Config(id shard.ID) shard.Config {
	newest := shard.Config{Shard: id}
	for _, c := range s.copies[id] {
		if c.Config.Epoch > newest.Epoch {
			newest, newest.Shard = c.Config, id // A pulse gives one config for many shards.
		}
	}
	return newest
}

// Writable reports whether the newest config's primary says that it takes writes.
func (s *Survey) Writable(id shard.ID) bool {
	c := s.Copy(s.Config(id).Primary().Node, id)
	return c != nil && c.Writable
}
