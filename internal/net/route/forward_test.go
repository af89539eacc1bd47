package route

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (n *fakeNode) wantNoRepeat(t *testing.T) {
	t.Helper()
	if slices.ContainsFunc(n.seen(), func(w shard.Write) bool { return w.Repeat }) {
		t.Errorf("%s got a write twice", n.id)
	}
}

// A burst leaves a queue of more than forwardFor, and no later calls earn retries.
func TestWritesThatQueueAtASlowPrimaryEndWithAnOutcome(t *testing.T) {
	t.Parallel()
	const writes, atOnce, queue = 1000, 20, forwardFor + 2*time.Second
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	through(t, r)
	due := time.Now()
	f.nodes[0].behave(func(req *wire.Request, _ *wire.Response) bool {
		if req.Verb == wire.Change && !isProbe(req) {
			due = due.Add(queue / writes)
			_ = clock.Sleep(t.Context(), time.Until(due))
		}
		return true
	})
	var waiting []waiter
	for i := range writes {
		_, done := begin(r, putIn(shard.ID(i%fakeShards)), Plan{})
		if waiting = append(waiting, done); i%atOnce == 0 {
			time.Sleep(3 * time.Millisecond) // The fake answers a frame at a time.
		}
	}
	for _, done := range waiting {
		if err := (<-done).Err; err != nil && err.Code != wire.Overloaded {
			t.Fatal(err)
		}
	}
	f.nodes[0].wantNoRepeat(t)
}

func TestAForwarderKeepsItsLinkAndWritesWhileThePrimaryIsStopped(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	forwarder, primary := f.nodes[3].forwarder, f.nodes[0]
	must(t, forwarder, put("k"))
	links, resume := primary.clients.Load(), time.Now().Add(maxSilence+time.Second)
	primary.behave(func(*wire.Request, *wire.Response) bool { return clock.Sleep(t.Context(), time.Until(resume)) == nil })
	current := make(waiter, 1)
	forwarder.Forward(put("k"), current)
	if err := (<-current).Err; err != nil {
		t.Fatal(err)
	}
	if more := primary.clients.Load() - links; more > 0 {
		t.Errorf("the primary got %d more connections", more)
	}
	primary.wantNoRepeat(t)
}

func TestAForwarderHandsBackAWriteThatItCannotPlace(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	f.nodes[0].freeze()
	done := make(waiter, 1)
	f.nodes[3].forwarder.Forward(put("k"), done)
	select {
	case result := <-done:
		wantCode(t, result, wire.Unavailable)
	case <-time.After(patient):
		t.Fatal("the forwarder kept the write")
	}
}

func TestAWriteThatMayHaveCommittedOutlastsOverload(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	var attempts atomic.Int32
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		if req.Verb != wire.Change || isProbe(req) {
			return true
		}
		if n := attempts.Add(1); n == 1 {
			return refusing(wire.Unknown)(req, response)
		} else if n <= 1+maxOverloads {
			return refusing(wire.Overloaded)(req, response)
		}
		return true
	})
	must(t, r, put("k"))
}

// The client changes its way for no fault, since it hears that its forwarder has become a member.
func TestAWriteLeavesAFormerWayThatHoldsIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	first := f.node(through(t, r))
	first.behave(func(req *wire.Request, _ *wire.Response) bool { return req.Verb != wire.Change })
	_, done := begin(r, put("k"), Plan{Timeout: patient})
	r.Learn(shard.Config{Shard: put("k").Shard, Epoch: 2, Members: []shard.Member{{Node: "n0"}, {Node: first.id}}})
	for {
		select {
		case result := <-done:
			if result.Err != nil {
				t.Fatal(result.Err)
			}
			return
		case <-time.After(slowWrite):
			// The old way is not silent, and the new one delivers.
			r.Do(t.Context(), get("k"), Plan{Node: first.id})
			must(t, r, put("k"))
		}
	}
}
