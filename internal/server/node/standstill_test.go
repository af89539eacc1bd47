package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAStandstillServesOnlyWhatItsWritesLeaveAlone(t *testing.T) {
	n := nodeWithSet(t, []byte("set"))
	inherited := shard.Draft{Effects: []shard.Effect{{Kind: shard.Put, Key: []byte("{a}put")}, {Kind: shard.Delete, Key: []byte("gone")}, {Kind: shard.DeleteTag, Key: []byte("b")}, {Kind: shard.DeleteTag}}}
	n.reads.Readable(0, 1, provenAt(clock.Now().Add(-2*shard.MaxAge)))
	n.reads.StandsStill(0, &replica.Standstill{
		Through: shard.Point{Position: 3}, Date: provenAt(clock.Now().Add(time.Hour)), Changed: shard.ChangesOf([]shard.Entry{inherited.After(shard.Point{Position: 1})}),
	})
	if n.reads.copyViews[0].unfed(clock.Now()) {
		t.Error("the wire port would refuse every read at once")
	}
	get := func(key string, after shard.Position) wire.Request {
		return wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("other"), []byte(key)}, After: after}
	}
	scan := func(prefix string) wire.Request {
		return wire.Request{Verb: wire.Scan, Range: shard.Range{Prefix: []byte(prefix), Limit: 1}}
	}
	for _, req := range []wire.Request{get("{a}other", 0), get("set", 3), scan("{c}")} {
		if out := n.reads.Read(t.Context(), &req, clock.Now()); out.Code != wire.OK || out.Position != 3 {
			t.Errorf("%+v got %v at %d, want an answer at 3", req, &out.Refusal, out.Position)
		}
	}
	for _, req := range []wire.Request{get("{a}put", 0), get("gone", 0), get("{b}any", 0), get("set", 4), scan("{a}"), scan("{b}"), scan(""), {Verb: wire.List}} {
		if out := n.reads.Read(t.Context(), &req, clock.Now()); out.Code != wire.Stale {
			t.Errorf("%+v got %v, want it refused as stale", req, &out.Refusal)
		}
	}
}

func TestAnEndedStandstillBarsLowerPositionsUntilTheCopyIsReplaced(t *testing.T) {
	n, fresh := nodeWithSet(t, []byte("set")), provenAt(clock.Now().Add(time.Hour))
	read := func() wire.Code {
		return n.reads.Read(t.Context(), &wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}}, clock.Now()).Code
	}
	n.reads.StandsStill(0, &replica.Standstill{Through: shard.Point{Position: 3}})
	n.reads.StandsStill(0, nil)
	if n.reads.Readable(0, 1, fresh); read() != wire.Stale {
		t.Error("a read named a position below the standstill's")
	}
	n.reads.Readable(0, 0, provenAt(0))
	if n.reads.Readable(0, 1, fresh); read() != wire.OK {
		t.Error("the new copy is not read")
	}
}
