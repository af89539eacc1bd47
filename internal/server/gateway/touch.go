package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/resp"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// sampleSize is how many other shards, and how many nodes, a gateway tries when it cannot read a shard.
	sampleSize = 8
	// cutOffAfter is how many such rounds in a row must fail.
	cutOffAfter = 2
)

// touch tells whether a gateway is cut off together with the nodes that still answer it. That is so if it can read no shard
// and hears nothing from further away, or only a minority that has lost the control store too. The first alone may be an
// outage, in which no other gateway would do better.
type touch struct {
	router resp.Router
	layout func() *placement.Layout
	region shard.Region

	readable atomic.Uint32 // The shard that was last read.
	failures atomic.Int64
}

func (t *touch) cutOff() bool { return t.failures.Load() >= cutOffAfter }

func (t *touch) follow(ctx context.Context) {
	t.readable.Store(uint32(rand.N(t.layout().Shards())))
	for clock.Sleep(ctx, touchEvery) == nil {
		if t.reads(ctx, shard.ID(t.readable.Load())) || t.searches(ctx) {
			t.failures.Store(0)
		} else {
			t.failures.Add(1)
		}
	}
}

// reads asks for a shard's position. A node that is too busy to tell has been reached too.
func (t *touch) reads(ctx context.Context, id shard.ID) bool {
	req := wire.Request{Verb: wire.Listen, Shard: id, MaxAge: shard.MaxAge, Interest: new(wire.Interest)}
	if err := t.router.Do(ctx, &req, route.Plan{Timeout: touchTimeout}).Err; err != nil {
		return err.Code == wire.Overloaded
	}
	t.readable.Store(uint32(id))
	return true
}

// searches reports whether another shard can be read, or enough outsiders' machines answer, if only to refuse the connection.
func (t *touch) searches(ctx context.Context) bool {
	var asking sync.WaitGroup
	var readable atomic.Bool
	var heard, silent atomic.Int32
	askTime := func(node shard.NodeID) route.Result {
		return t.router.Do(ctx, &wire.Request{Verb: wire.Time, Shard: shard.ID(t.readable.Load())}, route.Plan{Node: node, Timeout: touchTimeout})
	}
	layout := t.layout()
	for _, id := range sample(rand.Perm(layout.Shards())) {
		asking.Go(func() { readable.CompareAndSwap(false, t.reads(ctx, shard.ID(id))) })
	}
	beside := askTime("").Node
	for _, n := range sample(t.outsiders(layout, beside)) {
		asking.Go(func() {
			if err := askTime(n.ID).Err; err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				heard.Add(1)
			} else {
				silent.Add(1)
			}
		})
	}
	asking.Wait()
	return readable.Load() || heard.Load() >= silent.Load() || heard.Load() > 0 && !t.lacksStore(ctx, beside)
}

// lacksStore reports whether a node says that it cannot connect to a majority of the control store.
func (t *touch) lacksStore(ctx context.Context, node shard.NodeID) bool {
	req := wire.Request{Verb: wire.Inspect}
	result := t.router.Do(ctx, &req, route.Plan{Node: node, Timeout: touchTimeout})
	var status wire.NodeStatus
	return result.Err == nil && json.Unmarshal(result.Response.Document, &status) == nil && status.Store.Cut
}

// outsiders returns the nodes of other regions, or if there are none, those of other machines than a node's that answers.
func (t *touch) outsiders(layout *placement.Layout, beside shard.NodeID) []placement.Node {
	if far := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n placement.Node) bool { return n.Region == t.region }); len(far) > 0 {
		return far
	}
	return slices.DeleteFunc(slices.Clone(layout.Nodes), func(n placement.Node) bool { return n.ID == beside || layout.SameHost(n.ID, beside) })
}

// sample returns up to sampleSize items, evenly spaced. So the same nodes are dialled each time.
func sample[T any](all []T) (some []T) {
	count := min(len(all), sampleSize)
	for i := range count {
		some = append(some, all[i*len(all)/count])
	}
	return some
}
