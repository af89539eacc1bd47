package route

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestRedirectedWriteIsNoRepeat(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	f.elect(2, "n1", "n2")
	must(t, r, put("{k}1"))
	must(t, r, put("{k}2"))
	old, current := f.nodes[0].seen(), f.nodes[1].seen()
	if len(old) != 1 || len(current) != 2 || current[0].ID != old[0].ID || current[0].Repeat || current[1].ID == old[0].ID {
		t.Fatalf("the old primary saw %v, and the new one %v", old, current)
	}
}

func TestLostWriteIsRepeatedOnTheNewPrimary(t *testing.T) {
	for name, dies := range map[string]bool{"killed": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			r := f.dialDirect(t, Options{})
			f.nodes[0].behave(silent)
			_, done := begin(r, put("k"), Plan{})
			eventually(t, "n0 has the write", func() bool { return len(f.nodes[0].seen()) == 1 })
			if dies {
				f.nodes[0].kill()
			}
			f.elect(2, "n2", "n1")
			if result := <-done; result.Err != nil || result.Node != "n2" {
				t.Fatalf("got %v from %s", result.Err, result.Node)
			}
			if again := f.nodes[2].seen(); len(again) != 1 || !again[0].Repeat || again[0].ID != f.nodes[0].seen()[0].ID {
				t.Fatalf("the new primary saw %v", again)
			}
			for id := range shard.ID(fakeShards) {
				if node := must(t, r, put(string(shard.KeyIn(id, fakeShards)))); node != "n2" {
					t.Errorf("%s confirmed a write to shard %d", node, id)
				}
			}
		})
	}
}

func TestLateConflictDoesNotAnswerForARepeat(t *testing.T) {
	testLateAnswer(t, shard.Outcome{Failure: shard.ConditionFailed}.Pack())
}

func TestLateSuccessWithoutAnEntryDoesNotAnswerForARepeat(t *testing.T) {
	testLateAnswer(t, shard.Outcome{Results: []int64{0}}.Pack().Unlogged())
}

func testLateAnswer(t *testing.T, late shard.PackedOutcome) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	holding := func(until <-chan struct{}, outcome shard.PackedOutcome) behaviour {
		return func(req *wire.Request, response *wire.Response) bool {
			if req.Verb == wire.Change && !isProbe(req) {
				<-until
				response.Outcome = outcome
			}
			return true
		}
	}
	old, successor := make(chan struct{}), make(chan struct{})
	f.nodes[0].behave(holding(old, late))
	f.nodes[2].behave(holding(successor, shard.Outcome{}.Pack()))
	_, done := begin(r, put("k"), Plan{})
	eventually(t, "n0 has the write", func() bool { return len(f.nodes[0].seen()) == 1 })
	f.elect(2, "n2", "n1")
	eventually(t, "n2 has the repeat", func() bool { return len(f.nodes[2].seen()) == 1 })
	close(old)
	r.Do(t.Context(), get("k"), Plan{Node: "n0"}) // Its answer follows the conflict.
	close(successor)
	if result := <-done; result.Node != "n2" || result.Response.Outcome.Unpack().Failure != shard.NoFailure {
		t.Fatalf("the write was applied by n2, and the caller was told %v by %s", result.Response.Outcome.Unpack(), result.Node)
	}
}

// led returns a config of the shard of put("k").
func led(epoch shard.Epoch, primary shard.NodeID) shard.Config {
	return shard.Config{Shard: put("k").Shard, Epoch: epoch, Members: []shard.Member{{Node: primary}, {Node: "n1"}}}
}

func TestLateConflictIsToldApartFromARepeatOnTheSameConnection(t *testing.T) {
	answers := map[string]wire.Response{
		"applied":    {Outcome: shard.Outcome{Results: []int64{1}}.Pack()},
		"overloaded": {Refusal: *wire.Refuse(wire.Overloaded, "as told")},
	}
	for name, toRepeat := range answers {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			r := f.dialDirect(t, Options{})
			f.nodes[0].behave(silent)
			f.nodes[2].behave(silent)
			id, done := begin(r, put("k"), Plan{})
			for i, next := range []shard.Config{led(2, "n2"), led(3, "n0")} {
				eventually(t, "the write has arrived", func() bool { return len(f.nodes[2*i].seen()) == 1 })
				r.mu.Lock()
				r.learn(next, r.now())
				r.unlock()
			}
			eventually(t, "n0 has the repeat", func() bool { return len(f.nodes[0].seen()) == 2 })
			r.mu.Lock()
			f.nodes[0].heal()
			for _, answer := range []wire.Response{toRepeat, {Outcome: shard.Outcome{Failure: shard.ConditionFailed}.Pack()}} {
				answer.Call, answer.Verb = id, wire.Change
				r.answered(r.peers["n0"], &answer, r.now())
			}
			r.unlock()
			if result := <-done; result.Err != nil || result.Response.Outcome.Unpack().Failure != shard.NoFailure {
				t.Fatalf("a repeat was applied, and the caller was told %v, %v", result.Response.Outcome.Unpack(), result.Err)
			}
		})
	}
}

func TestClientThatWasAwayRepeatsNoWritePastItsDeadline(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	if before, now, after := clock.Now(), r.now(), clock.Now(); now < before || now > after {
		t.Error("deadlines are not on the clock that counts through suspend")
	}
	f.nodes[0].behave(silent)
	r.Do(t.Context(), get("k"), Plan{Node: "n2"}) // Connects.
	id, done := begin(r, put("k"), Plan{})
	eventually(t, "n0 has the write", func() bool { return len(f.nodes[0].seen()) == 1 })
	// On waking, the router hears of a new primary, and sends before its timer has run.
	r.mu.Lock()
	r.agenda.timer.Stop()
	r.calls.get(id).deadline = r.agenda.armed
	for r.now() < r.agenda.armed {
		time.Sleep(time.Millisecond)
	}
	r.learn(led(2, "n2"), r.now())
	r.unlock()
	if r.Do(t.Context(), get("k"), Plan{Node: "n2"}); len(f.nodes[2].seen()) > 0 {
		t.Fatal("the write was repeated when the shard may have forgotten its id")
	}
	r.tick()
	wantCode(t, <-done, wire.Unknown)
}

func TestFollowersNameThePrimaryWhenEveryKnownMemberIsGone(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	for _, n := range f.nodes[:3] {
		n.kill()
	}
	f.elect(9, "n6", "n7")
	if node := must(t, r, put("k")); node != "n6" {
		t.Fatalf("%s answered", node)
	}
}

func TestWriteThatWasNeverSentIsUnavailable(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	f.nodes[0].kill()
	wantCode(t, r.Do(t.Context(), put("k"), Plan{Timeout: 100 * time.Millisecond}), wire.Unavailable)
}

func TestUnsettledWriteEndsUnknownWhateverFollows(t *testing.T) {
	later := func(code wire.Code) func(*fakeCluster, *Router, wire.CallID) {
		return func(f *fakeCluster, _ *Router, _ wire.CallID) {
			f.nodes[1].behave(refusing(code))
			f.elect(2, "n1", "n2")
			f.nodes[0].kill()
		}
	}
	endings := map[string]func(*fakeCluster, *Router, wire.CallID){
		"deadline":    func(*fakeCluster, *Router, wire.CallID) {},
		"cancel":      func(_ *fakeCluster, r *Router, id wire.CallID) { r.Cancel(id, context.Canceled) },
		"close":       func(_ *fakeCluster, r *Router, _ wire.CallID) { r.Close() },
		"unavailable": later(wire.Unavailable),
		"overloaded":  later(wire.Overloaded),
		"forbidden":   later(wire.NoPerm),
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.dialDirect(t, Options{})
			f.nodes[0].behave(silent)
			id, done := begin(r, put("k"), Plan{Timeout: time.Second})
			eventually(t, "n0 has the write", func() bool { return len(f.nodes[0].seen()) == 1 })
			end(f, r, id)
			wantCode(t, <-done, wire.Unknown)
		})
	}
}

func TestUnknownAnswerIsSettledByARepeat(t *testing.T) {
	f := newFakeCluster(t)
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		return req.Write.Repeat || refusing(wire.Unknown)(req, response)
	})
	must(t, f.dialDirect(t, Options{}), put("k"))
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	f.nodes[0].behave(func(req *wire.Request, _ *wire.Response) bool { return req.Write.Repeat })
	must(t, f.dialDirect(t, Options{}), put("k"))
}

func TestCancelledContextSendsNothing(t *testing.T) {
	r := newFakeCluster(t).dial(t, Options{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := r.Do(ctx, put("k"), Plan{}).Err; !errors.Is(err, context.Canceled) || err.Code != wire.Unavailable {
		t.Fatalf("got %v", err)
	}
}

func TestNoCopyRefreshesTheLayout(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	next := *f.layout.Load()
	next.Version++
	next.Groups = []placement.Group{{Nodes: slices.Delete(slices.Clone(next.Groups[0].Nodes), 3, 4)}}
	f.layout.Store(&next)
	f.nodes[3].behave(refusing(wire.NoCopy))
	eventually(t, "the layout is new", func() bool { return must(t, r, get("k")) != "n3" && r.Layout().Version == next.Version })
}

func TestDialPassesDeadAndSilentSeeds(t *testing.T) {
	f := newFakeCluster(t)
	nodes := f.layout.Load().Nodes
	f.nodes[0].kill()
	f.nodes[1].behave(silent)
	r, err := Dial(t.Context(), []string{nodes[0].Addr, nodes[1].Addr, nodes[7].Addr}, Options{})
	if err != nil || r.Region() != "far" {
		t.Fatalf("got %v", err)
	}
	r.Close()
	if _, err := Dial(t.Context(), []string{nodes[0].Addr}, Options{}); !errors.Is(err, Word(wire.Unavailable)) {
		t.Fatalf("got %v", err)
	}
}
