package resp

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// playPooled has a connection of its own send each line of a script, all in one pooled
// write. The keys must be in the shard of a.
func playPooled(t *testing.T, f *fakeCluster, script string) (clients []*client) {
	s, addr := f.serve(t, Options{})
	s.backend.writers.Add(poolAbove)
	p := &s.backend.pools[shardOfA]
	w := p.join(&lane{}, []*job{{step: step{ops: put([]byte("{a}:first"), nil)}}}, nil).pooledWrite
	commands, patterns := splitScript(script)
	for i, command := range commands {
		clients = append(clients, dial(t, addr))
		clients[i].send(command + "\r\n")
		eventually(t, command+" joined", func() bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			return len(w.write.Ops) == i+2
		})
	}
	s.backend.sendPooled(t.Context(), shardOfA, w)
	for i, c := range clients {
		c.expect(commands[i], c.receive(), patterns[i])
	}
	return clients
}

func TestConnectionsShareAnEntryAndGetTheirOwnAnswers(t *testing.T) {
	f := newFake()
	playPooled(t, f, "INCRBY a 5 => :5\nSETNX a 1 => :0\nINCR a => :6\nSET a 1 => +OK")
	f.locked(func() {
		if entries := len(f.logs[shardOfA]); entries != 1 {
			t.Errorf("the writes took %d entries", entries)
		}
	})
}

func TestFailedWriteFailsNoneThatItWasPooledWith(t *testing.T) {
	f := newFake()
	f.connect(t).play("SET {a}:text x => +OK")
	playPooled(t, f, "INCR {a}:1 => :1\nINCR {a}:text => -ERR value is not an integer...\nINCR {a}:2 => :1")
}

func TestUnknownPooledWriteCannotOvertakeALaterOne(t *testing.T) {
	f, late := newFake(), make(chan wire.Request, 1)
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if len(req.Write.Ops) == 1 {
			return nil
		}
		late <- *req
		return wire.Refuse(wire.Unknown, "no answer")
	}
	c := playPooled(t, f, "SET {a}:1 old => -UNKNOWN ...\nSET {a}:2 old => -UNKNOWN ...")[1]
	c.play("SET {a}:2 new => +OK")
	straggler := <-late
	f.commit(&straggler)
	c.play("GET {a}:2 => 'new'")
}

func TestFailedWriteFailsNoOtherOfAPipelineOverManyShards(t *testing.T) {
	c := newFake().connect(t)
	c.play("CS.ORDER SHARD => +OK\nSET {a}:text x => +OK")
	c.playAtOnce("INCR a => :1\nINCR b => :1\nINCR {a}:text => -ERR value is not an integer...\nINCR a => :2\nINCR b => :2")
}

func TestAKeyThatTwoClocksDisputeFailsNoWriteThatItWasPooledWith(t *testing.T) {
	f := newFake()
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if slices.ContainsFunc(req.Write.Ops, func(op shard.Op) bool { return string(op.Key) == "{a}:disputed" }) {
			return wire.Refuse(wire.Overloaded, "its primary %s", wire.TwoClocks)
		}
		return nil
	}
	playPooled(t, f, "SET {a}:1 v => +OK\nINCR {a}:disputed => -OVERLOADED ...\nINCR {a}:2 => :1")
}

// A pooled entry runs under the deadline of the write that opened it.
func TestAWriteThatHasWaitedOpensNoPooledEntry(t *testing.T) {
	t.Parallel()
	s, addr := newFake().serve(t, Options{})
	s.backend.writers.Add(poolAbove)
	claims := &s.backend.claims
	claims.count.Add(1)
	claims.ends["a"] = make(chan struct{}) // The write gives way for as long as it can.
	dial(t, addr).play("SET a 1 => +OK")
	p := &s.backend.pools[shardOfA]
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.usual != 0 {
		t.Error("it went in a pooled entry")
	}
}

// An entry that nobody sends is open. A write that joined it would get no answer.
func TestATransactionSharesNoEntryWithOtherConnections(t *testing.T) {
	s, addr := newFake().serve(t, Options{})
	s.backend.writers.Add(poolAbove)
	p := &s.backend.pools[shardOfA]
	w := p.join(&lane{}, []*job{{step: step{ops: put([]byte("{a}:first"), nil)}}}, nil).pooledWrite
	defer s.backend.sendPooled(t.Context(), shardOfA, w)
	c := dial(t, addr)
	c.send("MULTI\r\nSET a 1\r\nINCR a\r\nEXEC\r\n")
	eventually(t, "it has committed by itself", func() bool { return s.backend.session.After(shardOfA) > 0 })
	c.expect("its replies", strings.Join(c.receiveMany(4), " "), "+OK +QUEUED +QUEUED [+OK :2]")
}

func TestAnEntryWaitsOnlyInACrowdAndBehindSeveralOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pool
		crowded := true
		next := func(want time.Duration) *pooledWrite {
			t.Helper()
			w, began := p.join(&lane{}, []*job{{step: step{ops: put([]byte("a"), nil)}}}, nil).pooledWrite, time.Now()
			w.awaitCompany(crowded)
			clear(p.open[:])
			if waited := time.Since(began); waited != want {
				t.Errorf("an entry waited for %v, not %v", waited, want)
			}
			return w
		}
		first, second := next(0), next(0)
		time.AfterFunc(time.Millisecond, func() { close(first.done) })
		next(time.Millisecond)
		close(second.done)
		next(0)
		next(maxPoolWait) // The third never ends.
		crowded = false
		next(0)
	})
}
