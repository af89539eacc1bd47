package route

import (
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAForgedTokenFailsOneReadAndLosesNoTruePosition(t *testing.T) {
	const committed = 100
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, r *wire.Response) bool {
			switch {
			case !req.IsRead():
			case req.After > committed:
				r.Code, r.Uncommitted = wire.Behind, true
			case req.MaxAge < shard.MaxAge:
				r.Position = committed
			}
			return true
		})
	}
	r, id := f.dial(t, Options{}), get("k").Shard
	shared := NewSession("fake", fakeShards)
	for _, position := range []shard.Position{committed, 1 << 40} {
		other := NewSession("fake", fakeShards)
		other.Observe(id, position)
		if err := shared.Resume(other.Token()); err != nil {
			t.Fatal(err)
		}
	}
	wantCode(t, r.Do(t.Context(), get("k"), Plan{Session: shared}), wire.Behind)
	if result := r.Do(t.Context(), get("k"), Plan{Session: shared}); result.Err != nil || result.Response.Position != committed {
		t.Fatalf("the next read got position %d, %v", result.Response.Position, result.Err)
	}
}

func TestACopyOfASessionHasADisownedPositionOrItsBarrier(t *testing.T) {
	const last, position = shard.MaxShards - 1, 100
	claim := NewSession("fake", shard.MaxShards)
	claim.Observe(last, position)
	for name, copyInto := range map[string]func(to, from *Session){
		"Merge": (*Session).Merge,
		"Token": func(to, from *Session) {
			if err := to.Resume(from.Token()); err != nil {
				t.Fatal(err)
			}
		},
	} {
		for range 200 {
			from, to := NewSession("fake", shard.MaxShards), NewSession("fake", shard.MaxShards)
			from.claim(claim)
			var disowning sync.WaitGroup
			disowning.Go(func() { from.Disown(last, position) })
			copyInto(to, from)
			disowning.Wait()
			if to.After(last) != position && to.barrier.Load() == 0 {
				t.Errorf("%s gave neither", name)
				break
			}
		}
	}
}

func TestAForgedTokenIsDroppedByAReadThatGivesUpBeforeItsRefusal(t *testing.T) {
	const forged = 1 << 40
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, _ *wire.Response) bool { return !req.IsRead() || req.After != forged })
	}
	r, id := f.dial(t, Options{}), get("k").Shard
	other, session := NewSession("fake", fakeShards), NewSession("fake", fakeShards)
	other.Observe(id, forged)
	if err := session.Resume(other.Token()); err != nil {
		t.Fatal(err)
	}
	wantCode(t, r.Do(t.Context(), get("k"), Plan{Session: session, Timeout: 20 * time.Millisecond}), wire.Unavailable)
	if session.After(id) != 0 || session.barrier.Load() == 0 {
		t.Fatalf("the session still asks for position %d, or has no barrier in its place", session.After(id))
	}
}
