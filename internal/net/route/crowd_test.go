package route

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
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
	tried := slices.DeleteFunc(slices.Collect(maps.Values(r.peers)), func(p *peer) bool { return p.engagedAt() == 0 })
	if len(tried) > 4 { // Its forwarder, one before it knew, and two at the pace of a crowd.
		t.Errorf("it dialled %d nodes in %v", len(tried), patient)
	}
}

// silentNodes returns a layout whose nodes take connections and say nothing, as stopped ones do.
func silentNodes(t *testing.T, nodes int) (_ *placement.Layout, dials *atomic.Int64) {
	layout, dials := *newFakeClusterOf(t, nodes).layout.Load(), new(atomic.Int64)
	layout.Nodes = slices.Clone(layout.Nodes)
	for i := range layout.Nodes {
		l := listen(t)
		layout.Nodes[i].Addr = l.Addr().String()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				dials.Add(1)
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
		}()
	}
	return &layout, dials
}

func TestARouterThatHearsNoNodeKeepsToItsPace(t *testing.T) {
	t.Parallel()
	for name, req := range map[string]*wire.Request{"read": get("k"), "write": put("k")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layout, dials := silentNodes(t, 24)
			began := time.Now()
			r := New(layout, Options{Region: "near"})
			defer r.Close()
			wantCode(t, r.Do(t.Context(), req, Plan{Timeout: patient}), wire.Unavailable)
			// Its reader or its way whenever a dial has run out, and the spare dials.
			made, lasted := dials.Load(), time.Since(began)
			if most := int64(1 + lasted/dialTimeout + extraDials + lasted/extraDialGap); made > most {
				t.Errorf("it dialled %d times in %v, want at most %d", made, lasted, most)
			}
		})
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

func TestAClientDialsSeldomOnlyWhileNoNodeAnswers(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	gap := func() time.Duration {
		r.mu.Lock()
		defer r.unlock()
		p := new(peer)
		for range 20 {
			p.redial = r.nextRedial(p, r.now())
		}
		return p.redial
	}
	if got := gap(); got != longestRedial {
		t.Errorf("with no node, dials are %v apart", got)
	}
	eventually(t, "dials are quick beside a node that answers", func() bool { must(t, r, get("k")); return gap() == maxPause })
}

func TestASearchThatMayNotDialTriesAFollowerThatIsOpen(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	if result := r.Do(t.Context(), get("k"), Plan{Node: "n7"}); result.Err != nil {
		t.Fatal(result.Err)
	}
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	s := r.newSearch(leg{r.wayOf(0), r.primary(0)})
	s.dialledAt, r.crowd.until = now, now.Add(time.Hour)
	if r.tryOthers(s, 0, true, now); len(s.probing) != 1 || !s.probing[r.peers["n7"]] {
		t.Errorf("it probes %d ways, and n7: %v", len(s.probing), s.probing[r.peers["n7"]])
	}
}

func TestAClientStaysWithAPrimaryThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dialDirect(t, Options{})
	must(t, r, put("k"))
	r.mu.Lock()
	defer r.unlock()
	p, age := r.primary(0), 2*trustPrimaryFor
	s := &search{leg: leg{p, p}, passedAt: p.deliveredAt.Add(age)}
	if r.doubts(s, 0, age, p.deliveredAt) {
		t.Error("it doubts a primary that has just confirmed a write")
	}
	if !r.doubts(s, 0, age, p.deliveredAt.Add(age)) || !r.doubts(s, 0, 2*stallFor, p.deliveredAt) {
		t.Error("it trusts one that has stopped, or that keeps one shard waiting")
	}
}
