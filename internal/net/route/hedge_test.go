package route

import (
	"container/heap"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAReadThatIsALittleLateOpensNoConnection(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	must(t, r, get("k"))
	r.mu.Lock()
	defer r.unlock()
	reader, now := r.groups[0].reader, r.now()
	reader.conn.owedFrom, r.crowd = now, crowd{}
	c := &call{began: now, packed: packed{attempts: []attempt{{peer: reader, stage: sent}}}}
	defer func(open int) { r.openReads = open }(r.openReads)
	if r.openReads = 1; r.worthADial(c, now.Add(hedgeDelay)) || !r.worthADial(c, now.Add(dialAfter)) {
		t.Error("a thin client should dial only after", dialAfter)
	}
	if r.openReads = 100; !r.worthADial(c, now.Add(hedgeDelay)) {
		t.Error("a busy client should dial at once")
	}
	if c.young = true; r.worthADial(c, now.Add(dialAfter)) {
		t.Error("a new session's reads should wait for their proof")
	}
}

// The client hears of only one shard's change, as a thin one does for a long time.
func TestReadsComeBackToAFormerMember(t *testing.T) {
	t.Parallel()
	f := newFakeClusterOf(t, 4)
	r := f.dial(t, Options{Prefer: "n3"})
	must(t, r, get("k"))
	f.elect(2, "n0", "n1", "n3")
	eventually(t, "reads go to the only follower", func() bool { return must(t, r, get("k")) == "n2" })
}

func TestReadsThatPileUpInAnOutageMakeFewPasses(t *testing.T) {
	t.Parallel()
	const reads = 1000
	f := newFakeCluster(t)
	r := f.dial(t, Options{})
	must(t, r, get("k"))
	for _, n := range f.nodes {
		n.behave(refusing(wire.Stale))
	}
	done := make(waiter, reads)
	for range reads {
		r.Submit(get("k"), Plan{Timeout: time.Minute}, done)
	}
	eventually(t, "most reads doze", func() bool {
		r.mu.Lock()
		defer r.unlock()
		return len(slices.DeleteFunc(r.calls.all(), func(c *call) bool { return c.dozing })) < reads/10
	})
	f.nodes[6].heal()
	for range reads {
		if err := (<-done).Err; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReadInABacklogPausesLonger(t *testing.T) {
	t.Parallel()
	r := New(newFakeCluster(t).layout.Load(), Options{})
	defer r.Close()
	r.mu.Lock()
	defer r.unlock()
	now := r.now()
	for open, wantLong := range map[int]bool{10: false, 20_000: true} {
		c := r.newCall(get("k"), Plan{}, make(waiter, 1), now)
		c.attempts, r.openReads = []attempt{{peer: r.peers["n3"], stage: sent}}, open
		r.pause(c, firstReadPause, now)
		if pause := r.agenda.calls[c.slot].due.Sub(now); pause > maxPause != wantLong {
			t.Errorf("among %d reads, one pauses for %v", open, pause)
		}
		heap.Remove(&r.agenda, c.slot)
	}
}

func TestReadsThatWaitedForAnotherNodeAreNoSignOfAQueue(t *testing.T) {
	t.Parallel()
	for server, wantLimit := range map[shard.NodeID]bool{"n3": true, "n4": false} {
		r := New(newFakeCluster(t).layout.Load(), Options{})
		t.Cleanup(r.Close)
		r.mu.Lock()
		req, now := get("k"), r.now()
		g := r.gateOf(req, Plan{})
		g.open.Store(leastOpen)
		for range 3 {
			c := r.newCall(req, Plan{}, make(waiter, 1), now)
			c.attempts = []attempt{{peer: r.peers["n3"], stage: sent}, {peer: r.peers["n4"], stage: sent}}
			now = now.Add(troubledAfter)
			r.succeed(c, r.peers[server], new(wire.Response), now)
		}
		r.unlock()
		if g.limited(now) != wantLimit {
			t.Errorf("n3 was asked first and %s answered late: limited is %v", server, !wantLimit)
		}
	}
}

// When a machine pauses, its clients all dial at once, meet lines, and so may not dial again for seconds.
func TestAReadThatMayNotDialAsksANodeThatIsOpen(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]behaviour{"paused": silent, "stale": refusing(wire.Stale)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeClusterOf(t, smallGroup+1)
			r := f.dial(t, Options{Prefer: "n4"})
			for _, node := range []shard.NodeID{"n3", "n4", "n5", "n8"} {
				if result := r.Do(t.Context(), get("k"), Plan{Node: node}); result.Err != nil {
					t.Fatal(result.Err)
				}
			}
			r.mu.Lock()
			r.crowd.until = r.now().Add(time.Hour)
			r.budget.dialled = r.crowd.until
			r.unlock()
			for _, near := range f.nodes[3:6] {
				near.behave(fault)
			}
			if node := must(t, r, get("k")); node != "n8" {
				t.Errorf("%s served it", node)
			}
		})
	}
}
