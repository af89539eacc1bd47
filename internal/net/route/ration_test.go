package route

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAForwardersAttemptsDoNotGrowWithThePrimarysShards(t *testing.T) {
	t.Parallel()
	const shards, triesPerSecond = 500, 100
	f := newFakeCluster(t)
	wide := *f.layout.Load()
	wide.Homes = slices.Repeat(wide.Homes[:1], shards)
	r, primary := New(&wide, Options{Self: "n3", Forwarder: true}), f.nodes[0]
	t.Cleanup(r.Close)
	writeAll := func() (results []Result) {
		var waiting []waiter
		for id := range shard.ID(shards) {
			req, done := put(string(shard.KeyIn(id, shards))), make(waiter, 1)
			req.Shard, waiting = id, append(waiting, done)
			r.Forward(req, done)
		}
		for _, done := range waiting {
			results = append(results, <-done)
		}
		return results
	}
	primary.behave(func(req *wire.Request, response *wire.Response) bool {
		if req.Verb == wire.Change {
			response.Refusal = *wire.RefuseEveryWrite("as told")
		}
		return true
	})
	writeAll()
	before, began := len(primary.seen()), time.Now()
	for _, result := range writeAll() {
		wantCode(t, result, wire.Unavailable)
	}
	if tries, took := len(primary.seen())-before, time.Since(began); tries == 0 || float64(tries) > triesPerSecond*took.Seconds() {
		t.Errorf("the primary got %d attempts in %v", tries, took)
	}
	primary.heal()
	eventually(t, "every shard is written", func() bool {
		return !slices.ContainsFunc(writeAll(), func(result Result) bool { return result.Err != nil })
	})
	primary.wantNoRepeat(t)
}
