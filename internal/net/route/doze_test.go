package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestADeadShardsPileLeavesAnotherShardItsTurn(t *testing.T) {
	t.Parallel()
	r := New(newFakeCluster(t).layout.Load(), Options{})
	defer r.Close()
	r.mu.Lock()
	defer r.unlock()
	defer func() { r.agenda.calls = nil }()
	now := r.now()
	r.openReads = 200
	passes := func(id shard.ID) bool {
		req := get(string(shard.KeyIn(id, fakeShards)))
		c := r.newCall(req, Plan{}, make(waiter, 1), now)
		c.gate = r.gateOf(req, Plan{})
		return !r.dozes(c, now)
	}
	const dead, healthy, cancelled = 0, 1, 2
	passes(dead)
	if now = now.Add(maxPause); !passes(dead) || passes(dead) || passes(healthy) {
		t.Fatal("a drought did not allow just one pass")
	}
	if now = now.Add(passGap); passes(dead) || !passes(healthy) {
		t.Fatal("the pile came first, and took a second turn before the other shard had one")
	}
	passes(cancelled)
	if now = now.Add(2 * passGap); !passes(dead) {
		t.Error("a read that has ended still holds the turn")
	}
}
