package route

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/credit"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestANewWritePassesThoseThatAnOutageLeft(t *testing.T) {
	t.Parallel()
	const late = 5000
	f := newFakeCluster(t)
	forwarder := f.nodes[3].forwarder
	must(t, forwarder, put("k"))
	var arrived, place atomic.Int32
	resume := make(chan struct{})
	f.nodes[0].behave(func(req *wire.Request, _ *wire.Response) bool {
		if <-resume; req.Verb == wire.Change && string(req.Write.Ops[0].Key) == "new" {
			place.Store(arrived.Load())
		}
		arrived.Add(1)
		return true
	})
	done, old := make(waiter, late+1), put("old")
	old.Late = true
	for range late {
		forwarder.Forward(old, done)
	}
	forwarder.Forward(put("new"), done)
	close(resume)
	for range late + 1 {
		if err := (<-done).Err; err != nil {
			t.Fatal(err)
		}
	}
	if place.Load() > late/2 {
		t.Errorf("the new write came after %d of %d late ones", place.Load(), late)
	}
}

func TestAWriteThatMustGoBackToItsClientWaitsForNoRoom(t *testing.T) {
	t.Parallel()
	const writes = 2000
	r := newFakeCluster(t).nodes[3].forwarder
	must(t, r, put("k"))
	r.mu.Lock()
	defer r.unlock()
	p, now := r.peers["n0"], r.now()
	p.conn.clock.steadySince = now
	for range writes {
		c := r.newCall(put("k"), Plan{}, ReceiverFunc(func(*Result) {}), now)
		c.late, c.reading = true, now-1
		r.start(c, now)
	}
	if r.spendCredits(p, now); len(p.conn.queue) < writes {
		t.Errorf("%d wait for credit, only to be refused", p.conn.writes.Len())
	}
}

func TestAFormerPrimaryDoesNotStartItsNextTermStalled(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).nodes[3].forwarder
	r.mu.Lock()
	defer r.unlock()
	p, now := r.peers["n0"], r.now()
	p.owesSince, now = now, now.Add(2*troubledAfter)
	for id := range shard.ID(len(r.gates)) {
		if !p.stalled(now) {
			t.Fatal("its stall has ended while it still leads shard", id)
		}
		r.learn(shard.Config{Shard: id, Epoch: 2, Members: []shard.Member{{Node: "n1"}, {Node: "n0"}}}, now)
	}
	if p.stalled(now) {
		t.Error("it leads no shard, and still counts as stalled")
	}
}

// Without that, a link takes the backlog of a failover for a flood.
func TestAWriteTellsItsLinkWhenTheSyncSetChanged(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).nodes[3].forwarder
	r.mu.Lock()
	defer r.unlock()
	changed := r.now().Add(time.Minute)
	later := changed.Add(time.Second)
	c := r.newCall(putIn(0), Plan{}, make(waiter, 1), changed)
	r.start(c, changed)
	config := shard.Config{Shard: 0, Epoch: 2, Members: []shard.Member{{Node: "n1"}, {Node: "n0"}}}
	r.learn(config, changed)
	r.learn(config, later)
	if got := r.creditWrite(c, later).ChangedAt; got != changed {
		t.Errorf("the change is dated %v off", got.Sub(changed))
	}
}

func TestAClientShedsMostOfAFloodItself(t *testing.T) {
	t.Parallel()
	const writes = 400
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	var arrived atomic.Int32
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		if req.Verb == wire.Change && !isProbe(req) {
			arrived.Add(1)
			response.Refusal = *ErrFlood
		}
		return true
	})
	for range writes {
		wantCode(t, r.Do(t.Context(), put("k"), Plan{}), wire.Overloaded)
	}
	if n := arrived.Load(); n > writes/2 {
		t.Errorf("%d writes made %d attempts", writes, n)
	}
	f.nodes[0].heal()
	modest := put("k")
	modest.Write.Modest = true
	must(t, r, modest) // The client sheds no such write itself.
	time.Sleep(keptQueue + time.Millisecond)
	must(t, r, put("k"))
}

func TestAWriteThatHasWaitedIsMarkedLateForItsForwarder(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	way, req := r.peers[through(t, r)], put("k")
	r.mu.Lock()
	defer r.unlock()
	for waited, want := range map[time.Duration]bool{0: false, 2 * troubledAfter: true} {
		c := r.newCall(req, Plan{}, nil, r.now())
		c.forwarded = true
		s := stamper{clock: &way.conn.clock, now: c.began.Add(waited)}
		if _, err := req.Decode(s.append(nil, c)); err != nil || req.Late != want {
			t.Errorf("after %v, Late is %v: %v", waited, req.Late, err)
		}
		req = put("k")
	}
}

func TestAForwarderHearsOfAModestWriteOnlyFromLevel5(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	way := r.peers[through(t, r)]
	r.mu.Lock()
	defer r.unlock()
	for _, level := range []shard.Level{shard.Level4, shard.Level5} {
		req := put("k")
		req.Write.Modest = true
		c := r.newCall(req, Plan{}, nil, r.now())
		c.forwarded = true
		s := newStamper(way, level, c.began)
		if _, err := req.Decode(s.append(nil, c)); err != nil || req.Write.Modest != (level == shard.Level5) {
			t.Errorf("at level %d, Modest is %v: %v", level, req.Write.Modest, err)
		}
	}
}

func TestAForwarderAnswersAProbeItselfWhileWritesWaitForAWorkingPrimary(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	forwarder := f.nodes[3].forwarder
	must(t, forwarder, putIn(0))
	f.nodes[0].behave(silent)
	forwarder.mu.Lock()
	p, now := forwarder.primary(0), forwarder.now()
	for range 100 {
		c := forwarder.newCall(putIn(0), Plan{}, make(waiter, 1), now)
		c.late = true
		forwarder.start(c, now)
	}
	forwarder.spendCredits(p, now)
	p.conn.writes.Confirmed(credit.Ticket{}, now.Add(time.Hour)) // So that no pause of this test makes it a stall.
	forwarder.unlock()
	var answer *Error
	forwarder.Forward(probeOf(0, fakeShards), ReceiverFunc(func(result *Result) { answer = result.Err }))
	if answer == nil || answer.Code != wire.Overloaded {
		t.Errorf("the probe got %v", answer)
	}
}
