package route

import (
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The forwarder cannot reach one primary, and keeps delivering to another.
func TestOneShardLeavesAForwarderThatServesTheOthers(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	first := f.node(through(t, r))
	stuck := put(string(shard.KeyIn((put("k").Shard+1)%fakeShards, fakeShards)))
	first.forwarder.Learn(shard.Config{Shard: stuck.Shard, Epoch: 9, Members: []shard.Member{{Node: "n7"}, {Node: "n6"}}})
	f.nodes[7].behave(silent)
	var others sync.WaitGroup
	t.Cleanup(others.Wait)
	others.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			r.Do(t.Context(), put("k"), Plan{})
		}
	})
	eventually(t, "a caller who gives up early succeeds", func() bool { return r.Do(t.Context(), stuck, Plan{Timeout: time.Second}).Err == nil })
	for range 5 {
		if err := r.Do(t.Context(), stuck, Plan{Timeout: forwardFor - time.Second}).Err; err != nil {
			t.Fatalf("a later write went back to the forwarder: %v", err)
		}
	}
	if next := through(t, r); next != first.id {
		t.Errorf("the other shards moved from %s to %s", first.id, next)
	}
}

// The old primary and every follower are on one side of a partition, and the client reaches both.
func TestAWriteFindsAPrimaryThatOnlyTheSecondariesKnowOf(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	f.nodes[0].behave(refusing(wire.Unavailable))
	for _, n := range f.nodes[1:3] {
		n.behave(func(req *wire.Request, response *wire.Response) bool {
			response.Refusal = wire.Refusal{}
			response.Config = shard.Config{Shard: req.Shard, Epoch: 2, Members: []shard.Member{{Node: "n1"}, {Node: "n2"}}}
			return true
		})
	}
	if result := r.Do(t.Context(), put("k"), Plan{Timeout: 10 * time.Second}); result.Err != nil || result.Node != "n1" {
		t.Fatalf("got %v from %s", result.Err, result.Node)
	}
}
