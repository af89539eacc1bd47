package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// confirmPeriod has a client count a period's worth of writes, and end that period. No test machine need be quick enough for them.
func confirmPeriod(r *Router, writes int, excess time.Duration) {
	r.mu.Lock()
	defer r.unlock()
	c := &call{shard: put("k").Shard, packed: packed{forwarded: true}}
	p := r.primary(c.shard)
	p.direct.prompt, p.direct.late = 0, 0
	for range writes {
		r.earnDirect(c, excess)
	}
	r.reviewDirect(p, r.now())
}

// byHand stops a client's own reviews, which would end a period at any moment.
func byHand(r *Router) *Router {
	r.mu.Lock()
	defer r.unlock()
	r.peers["n0"].direct.reviewing = true
	return r
}

func (f *fakeCluster) busyClient(t *testing.T) *Router {
	r := byHand(f.dial(t, Options{}))
	eventually(t, "a busy client writes directly", func() bool { confirmPeriod(r, directWrites, 0); return through(t, r) == "n0" })
	return r
}

func TestOnlyANearClientWithManyPromptWritesDialsThePrimary(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	clients := f.crowd(t, 2)
	near, far := byHand(clients[0]), byHand(clients[1])
	through(t, near)
	through(t, far)
	confirmPeriod(near, directWrites-1, 0)
	confirmPeriod(near, 10*directWrites, promptWrite)
	confirmPeriod(far, 10*directWrites, 0)
	for _, r := range clients {
		r.mu.Lock()
		if d := r.peers["n0"].direct; d.dialled || d.open {
			t.Errorf("the client in %s went to the primary", r.opts.Region)
		}
		r.mu.Unlock()
	}
}

func TestABusyClientWritesDirectlyAndHangsUpWhenItIsQuiet(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.busyClient(t)
	forwarded := func() (all int64) {
		for _, n := range f.nodes {
			all += n.forwarded.Load()
		}
		return all
	}
	before := forwarded()
	if through(t, r); forwarded() != before {
		t.Error("a direct write was forwarded")
	}
	if confirmPeriod(r, 0, 0); through(t, r) == "n0" {
		t.Error("a quiet client still writes directly")
	}
	eventually(t, "it hangs up", func() bool {
		confirmPeriod(r, 0, 0)
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.peers["n0"].conn == nil
	})
}

func TestADirectWriteGoesBackToItsForwarderInTrouble(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"dead":     (*fakeNode).kill,
		"silent":   func(n *fakeNode) { n.behave(silent) },
		"refusing": func(n *fakeNode) { n.behave(refusing(wire.Unavailable)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.busyClient(t)
			r.mu.Lock()
			forwarder := f.node(r.usualWay(put("k").Shard).ID)
			r.mu.Unlock()
			before := forwarder.forwarded.Load()
			fault(f.nodes[0])
			results := make(chan Result, 1)
			go func() { results <- r.Do(t.Context(), put("k"), Plan{Timeout: MaxWriteTimeout}) }()
			eventually(t, "the forwarder has the write", func() bool { return forwarder.forwarded.Load() > before })
			f.elect(2, "n1", "n2")
			if result := <-results; result.Err != nil || result.Node != "n1" {
				t.Fatalf("got %v from %s", result.Err, result.Node)
			}
			if seen := f.nodes[1].seen(); name == "silent" && !seen[0].Repeat {
				t.Error("a write that the old primary may have taken is not marked as a repeat")
			}
		})
	}
}
