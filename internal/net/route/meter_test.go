package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAWriteThatMustGoBackToItsClientWaitsForNoRoom(t *testing.T) {
	t.Parallel()
	const writes = 20 * freeArrears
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
	if r.meter(p, now); len(p.conn.queue) < writes {
		t.Errorf("%d wait in arrears, only to be refused", len(p.conn.arrears.waiting))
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
