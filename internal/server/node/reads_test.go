package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func provenAt(at shard.Instant) freshness.Date { return freshness.Date{Anchor: at, At: at} }

func TestAQueuedReadDoesNotCallACommittedPositionUncommitted(t *testing.T) {
	n := new(node)
	n.reads.init(n, 1)
	// The read arrived, then came a proof at 41, and then its session saw 42 elsewhere.
	arrival := clock.Now().Add(-time.Second)
	n.reads.Readable(0, 41, provenAt(arrival.Add(time.Millisecond)))
	out := n.reads.wait(t.Context(), &wire.Request{Verb: wire.Get, After: 42, MaxAge: shard.MaxAge}, arrival)
	if out.Code != wire.Behind || out.Uncommitted {
		t.Fatalf("got %v, which must leave other copies to be asked", &out.Refusal)
	}
}

func TestAReadFarAheadKeepsItsAgeWhenASnapshotLands(t *testing.T) {
	n := new(node)
	n.reads.init(n, 1)
	n.reads.Readable(0, 1, provenAt(clock.Now().Add(-time.Second)))
	view := &n.reads.copyViews[0]
	// The read stops at the lock after its first look at the copyView.
	view.changed.mu.Lock()
	time.AfterFunc(50*time.Millisecond, func() {
		view.applied.Store(2 * maxWaitGap)
		view.changed.mu.Unlock()
	})
	if out := n.reads.wait(t.Context(), &wire.Request{Verb: wire.Get, After: 2 * maxWaitGap}, clock.Now()); out.Code == wire.OK {
		t.Fatal("a read at age 0 passed on a proof that is a second old")
	}
}
