package route

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (f *fakeCluster) connections() (sum int64) {
	for _, n := range f.nodes {
		sum += n.clients.Load()
	}
	return sum
}

// If it did, every slow moment would bring each node a crowd's handshakes, and so another slow moment.
func TestAClientDoesNotKeepDiallingNodesThatAreOnlySlow(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, _ *wire.Response) bool {
			if req.Verb == wire.Locate || req.Verb == wire.Reach {
				time.Sleep(answerWithin + slowWrite)
			}
			return req.Verb != wire.Change
		})
	}
	r.Do(t.Context(), put("k"), Plan{Timeout: patient})
	r.mu.Lock()
	defer r.mu.Unlock()
	tried := slices.DeleteFunc(slices.Collect(maps.Values(r.peers)), func(p *peer) bool { return p.triedAt == 0 })
	if len(tried) > 4 { // Its forwarder, one before it knew, and two at the pace of a crowd.
		t.Errorf("it dialled %d nodes in %v", len(tried), patient)
	}
}

// A thin client has at most one read waiting on each of its many shards.
func TestRetriesDoNotGrowWithTheShardsThatWait(t *testing.T) {
	t.Parallel()
	const shards, outage = 500, 5 * time.Second
	f := newFakeCluster(t)
	wide := *f.layout.Load()
	wide.Homes = slices.Repeat(wide.Homes[:1], shards)
	r := New(&wide, Options{})
	t.Cleanup(r.Close)
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	var waiting []waiter
	for id := range shard.ID(shards) {
		req := get(string(shard.KeyIn(id, shards)))
		req.Shard = id
		_, done := begin(r, req, Plan{Timeout: time.Minute})
		waiting = append(waiting, done)
	}
	asked := func() (sum int64) {
		for _, n := range f.nodes {
			sum += n.reads.Load()
		}
		return sum
	}
	eventually(t, "every read has been refused", func() bool { return asked() >= shards })
	time.Sleep(2 * troubledAfter)
	before := asked()
	time.Sleep(outage)
	if more := asked() - before; more > 2*shards {
		t.Errorf("%d reads were retried %d times in %v", shards, more, outage)
	}
	for _, n := range f.nodes {
		n.heal()
	}
	if slices.ContainsFunc(waiting, func(done waiter) bool { return (<-done).Err != nil }) {
		t.Error("a read failed after the outage")
	}
}
