package route

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestReadersAreNearFollowersDrawnAtRandom(t *testing.T) {
	f := newFakeCluster(t)
	drawn := map[shard.NodeID]bool{}
	for range 100 {
		r := New(f.layout.Load(), Options{Region: "near", Self: "n5"})
		drawn[r.reader(r.groups[0], r.now()).ID] = true
		r.Close()
	}
	if len(drawn) != 2 || !drawn["n3"] || !drawn["n4"] {
		t.Fatalf("drew %v, want n3 and n4", drawn)
	}
}

func TestReadsLeaveABadFollower(t *testing.T) {
	faults := map[string]func(*fakeNode){
		"dead":     (*fakeNode).kill,
		"silent":   func(n *fakeNode) { n.behave(silent) },
		"stale":    func(n *fakeNode) { n.behave(refusing(wire.Stale)) },
		"behind":   func(n *fakeNode) { n.behave(refusing(wire.Behind)) },
		"draining": func(n *fakeNode) { n.behave(refusing(wire.Unavailable)) },
		"full":     func(n *fakeNode) { n.behave(refusing(wire.Overloaded)) },
		"garbled": func(n *fakeNode) {
			n.behave(func(_ *wire.Request, r *wire.Response) bool { r.Rows = nil; return true })
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			r := f.dial(t, Options{Prefer: "n3"})
			eventually(t, "n3 serves", func() bool { return must(t, r, get("k")) == "n3" })
			fault(f.nodes[3])
			before := f.nodes[3].reads.Load()
			for range 100 {
				if node := must(t, r, get("k")); node <= "n3" {
					t.Fatalf("%s answered", node)
				}
			}
			if asked := f.nodes[3].reads.Load() - before; asked > 10 {
				t.Fatalf("the bad follower was asked %d times", asked)
			}
		})
	}
}

// wantOnlyFarFollowersServe makes one read while the near followers refuse. If the far ones are slow to
// connect, it rightly goes on to the members, who might then answer first. So the order of asking is judged.
func (f *fakeCluster) wantOnlyFarFollowersServe(t *testing.T, r *Router) {
	t.Helper()
	for _, n := range f.nodes[:3] {
		n.behave(silent)
		defer n.heal()
	}
	if node := must(t, r, get("k")); node < "n6" {
		t.Fatalf("%s answered, want a far follower", node)
	}
	r.mu.Lock()
	defer r.unlock()
	for _, member := range r.members(0) {
		for _, far := range r.forwardersOf(0).far {
			if member.triedAt != 0 && (far.triedAt == 0 || member.triedAt < far.triedAt.Add(hedgeDelay)) {
				t.Fatalf("%s was asked %v after %s, which had not had its time", member.ID, member.triedAt.Sub(far.triedAt), far.ID)
			}
		}
	}
}

func TestReadsGoFarThenToMembersAndComeBack(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	for _, n := range f.nodes[3:6] {
		n.behave(refusing(wire.Stale))
	}
	f.wantOnlyFarFollowersServe(t, r)
	f.nodes[6].kill()
	f.nodes[7].behave(silent)
	if node := must(t, r, get("k")); node > "n2" {
		t.Fatalf("%s answered, want a member", node)
	}
	f.nodes[4].heal()
	eventually(t, "reads are near again", func() bool { return must(t, r, get("k")) == "n4" })
}

func TestReadsReturnToTheFollowerThatTheyDrew(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	r.mu.Lock()
	drawn := r.reader(r.groups[0], r.now()).ID
	r.mu.Unlock()
	node := f.nodes[drawn[1]-'0']
	node.behave(silent)
	if answered := must(t, r, get("k")); answered == drawn {
		t.Fatalf("%s answered while it was silent", drawn)
	}
	node.heal()
	eventually(t, "reads are back", func() bool { return must(t, r, get("k")) == drawn })
}

func TestOverloadIsRetriedLittleAndSparesMembers(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	for _, n := range f.nodes[3:] {
		n.behave(refusing(wire.Overloaded))
	}
	wantCode(t, r.Do(t.Context(), get("k"), Plan{}), wire.Overloaded)
	r.mu.Lock()
	r.budget = budget{settled: r.now().Add(time.Hour)}
	r.mu.Unlock()
	const calls = 200
	for range calls {
		wantCode(t, r.Do(t.Context(), get("k"), Plan{}), wire.Overloaded)
	}
	var attempts int64
	for i, n := range f.nodes {
		if attempts += n.reads.Load(); i < 3 && attempts > 0 {
			t.Fatalf("member %s was asked", n.id)
		}
	}
	if attempts > calls*5/4 {
		t.Fatalf("%d calls made %d attempts", calls, attempts)
	}
}

func TestHopelessReadsEndBeforeTheirDeadline(t *testing.T) {
	for _, code := range []wire.Code{wire.Behind, wire.Trimmed, wire.NoPerm} {
		f := newFakeCluster(t)
		for _, n := range f.nodes {
			n.behave(refusing(code))
		}
		req := get("k")
		req.After = 1 << 50
		result := f.dial(t, Options{}).Do(t.Context(), req, Plan{Timeout: shard.MaxAge})
		if wantCode(t, result, code); result.Err.Cause != nil {
			t.Fatal(result.Err)
		}
	}
}

func TestReadThatRunsOutOfTimeNamesTheLastRefusal(t *testing.T) {
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	err := f.dial(t, Options{}).Do(t.Context(), get("k"), Plan{Timeout: 500 * time.Millisecond}).Err
	if !errors.Is(err, Word(wire.Stale)) || !errors.Is(err, context.DeadlineExceeded) || err.Node == "" {
		t.Fatalf("got %v", err)
	}
}

func TestLocalReadIsNeverRetried(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	f.nodes[6].behave(refusing(wire.Stale))
	f.nodes[7].kill()
	wantCode(t, r.Do(t.Context(), get("k"), Plan{Node: "n6"}), wire.Stale)
	wantCode(t, r.Do(t.Context(), get("k"), Plan{Node: "n7"}), wire.Unavailable)
	wantCode(t, r.Do(t.Context(), get("k"), Plan{Node: "nobody"}), wire.Invalid)
	if got := f.nodes[6].reads.Load(); got != 1 {
		t.Fatalf("n6 was asked %d times", got)
	}
}

func TestSessionCarriesAWriteToTheNextRead(t *testing.T) {
	r := newFakeCluster(t).dial(t, Options{})
	plan := Plan{Session: NewSession("fake", fakeShards)}
	written := r.Do(t.Context(), put("k"), plan).Response.Position
	if asked := r.Do(t.Context(), get("k"), plan).Response.Position; written == 0 || asked != written {
		t.Fatalf("wrote at %d, then asked for %d", written, asked)
	}
}

func TestEveryCallerGetsItsOwnAnswerWhileFollowersFail(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() {
			for i := range 300 {
				if caller == 0 && i == 100 {
					f.nodes[3].kill()
					f.nodes[4].behave(silent)
				}
				key := fmt.Sprint(caller, "/", i)
				if result := r.Do(t.Context(), get(key), Plan{}); result.Err != nil || string(result.Response.Rows[0].Value) != key {
					t.Errorf("%s: got %v, %v", key, result.Response.Rows, result.Err)
				}
			}
		})
	}
	callers.Wait()
	r.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.peers {
		if p.inFlight != 0 || r.callBytes != 0 || r.agenda.Len() != 0 {
			t.Fatalf("left over: %d attempts on %s, %d bytes, %d calls", p.inFlight, p.ID, r.callBytes, r.agenda.Len())
		}
	}
}

func TestFullRouterShedsAndCloseEndsTheRest(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	f.nodes[3].behave(silent)
	var ended sync.WaitGroup
	ended.Add(maxCalls)
	req := get("k")
	for range maxCalls {
		r.Submit(req, Plan{Node: "n3"}, ReceiverFunc(func(*Result) { ended.Done() }))
	}
	wantCode(t, r.Do(t.Context(), put("k"), Plan{}), wire.Overloaded)
	r.Close()
	ended.Wait()
	if err := r.Do(t.Context(), req, Plan{}).Err; !errors.Is(err, ErrClosed) {
		t.Fatalf("after Close, got %v", err)
	}
}

func TestReadOfAFuturePositionEndsThoughANodeStillHoldsIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(refusing(wire.Behind))
	}
	f.nodes[4].behave(silent)
	result := f.dial(t, Options{}).Do(t.Context(), get("k"), Plan{Timeout: shard.MaxAge * 3 / 2})
	if wantCode(t, result, wire.Behind); result.Err.Cause != nil {
		t.Fatal(result.Err)
	}
}

func TestReadEndsOnProofThatItsPositionHasNotCommitted(t *testing.T) {
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, r *wire.Response) bool {
			if req.IsRead() {
				r.Code, r.Uncommitted = wire.Behind, true
			}
			return true
		})
	}
	result := f.dial(t, Options{}).Do(t.Context(), get("k"), Plan{Timeout: shard.MaxAge})
	if wantCode(t, result, wire.Behind); result.Err.Cause != nil {
		t.Fatal(result.Err)
	}
}

func TestNewLayoutsKeepTheDrawAndSpareThePlannedMembers(t *testing.T) {
	layout := newFakeCluster(t).layout.Load()
	r := New(layout, Options{Region: "near"})
	defer r.Close()
	drawn := slices.Clone(r.groups[0].order)
	apply := func(c placement.Change) {
		c.From, c.Version = layout.Version, layout.Version+1
		layout, _ = layout.Apply(c)
		r.SetLayout(layout)
	}
	apply(placement.Change{Nodes: []placement.Node{{ID: "spare"}}})
	if !slices.Equal(r.groups[0].order, drawn) {
		t.Error("a node outside the group changed its order")
	}
	apply(placement.Change{Homes: map[shard.ID]placement.Home{0: {Members: []shard.NodeID{"n3", "n1", "n2"}}}})
	for node, want := range map[shard.NodeID]int{"n0": fakeShards - 1, "n1": fakeShards, "n3": 1} {
		if got := r.peers[node].memberships; got != want {
			t.Errorf("%s is in %d sync sets, want %d", node, got, want)
		}
	}
}
