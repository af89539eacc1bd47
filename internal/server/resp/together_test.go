package resp

import (
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const interleavedScript = `GET {t}c => $-1
	SET {t}a 1 => +OK
	GET {t}b => 'old'
	INCR {t}a => :2
	SET {t}a 9 NX => $-1
	GET {t}a => '2'
	DEL {t}d => :0
	EXISTS {t}a {t}d => :1`

func TestReadsAmongAShardsWritesShareTheirRoundTrip(t *testing.T) {
	f := newFake()
	c := f.connect(t)
	c.play("SET {t}b old => +OK")
	var trips atomic.Int32
	f.locked(func() { f.intercept = func(*wire.Request) *wire.Refusal { trips.Add(1); return nil } })
	if c.playAtOnce(interleavedScript); trips.Load() != 1 {
		t.Errorf("the writes took %d round trips", trips.Load())
	}
}

func TestAKeyThatWasReadChangesInALaterEntry(t *testing.T) {
	f := newFake()
	f.connect(t).playAtOnce("SET {t}a 1 => +OK\nGET {t}b => $-1\nSET {t}b 2 => +OK")
	f.locked(func() {
		if a, b := f.rows["{t}a"].Version, f.rows["{t}b"].Version; a >= b {
			t.Errorf("no position has a at %d without b at %d", a, b)
		}
	})
}

func TestAReadAmongWritesIsNotOvertaken(t *testing.T) {
	f := newFake()
	c := f.connect(t)
	c.play("SET {t}b stale => +OK")
	f.locked(func() {
		f.intercept = func(req *wire.Request) *wire.Refusal {
			f.locked(func() { f.intercept = nil })
			f.commit(&wire.Request{Shard: req.Shard, Write: shard.Write{ID: shard.RequestID{1}, Ops: put([]byte("{t}b"), []byte("old"))}})
			return nil
		}
	})
	c.playAtOnce(interleavedScript)
}

func TestAReadAmongWritesInDoubtShowsNothing(t *testing.T) {
	f := newFake()
	f.intercept = func(*wire.Request) *wire.Refusal { return wire.Refuse(wire.Unknown, "lost") }
	f.connect(t).playAtOnce("SET {t}a 1 => -UNKNOWN ...\nGET {t}a => -UNAVAILABLE ...\nSET {t}b 2 => -UNKNOWN ...")
}
