package resp

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// farPrimary takes a while to answer a write. One whose time ends meanwhile is unknown.
type farPrimary struct{ *fakeCluster }

func (f farPrimary) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	r := f.fakeCluster.Do(ctx, req, plan)
	if req.IsRead() {
		return r
	}
	select {
	case <-time.After(70 * time.Millisecond):
		return r
	case <-ctx.Done():
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unknown, "no answer")}}
	}
}

func TestCommandThatIsAlwaysOvertakenEndsOverloaded(t *testing.T) {
	t.Parallel()
	for _, commands := range []string{
		"GETSET a 0", "SET a 0 GET", "GETDEL a", "GETEX a EX 100", "EXPIRE a 100 NX", "MULTI;INCR a;EXPIRE a 100 NX;EXEC",
	} {
		t.Run(commands, func(t *testing.T) {
			t.Parallel()
			f := newFake()
			f.intercept = func(req *wire.Request) *wire.Refusal {
				rival := shard.Write{Ops: []shard.Op{{Kind: shard.OpIncrement, Key: []byte("a"), Number: 1}}}
				_, _ = rand.Read(rival.ID[:])
				f.commit(&wire.Request{Shard: req.Shard, Write: rival})
				return nil
			}
			_, addr := f.serve(t, Options{Router: farPrimary{f}, Timeout: 2 * time.Second})
			c := dial(t, addr)
			replies := c.pipeline(strings.Split(commands, ";")...)
			c.expect(commands, replies[len(replies)-1], "-OVERLOADED too many writers...")
		})
	}
}

func TestTurnThatComesTooLateIsNotTaken(t *testing.T) {
	t.Parallel()
	f := newFake()
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Timeout: 2 * time.Second})
	clients := make([]*client, 40) // More than can be served in time.
	for i := range clients {
		clients[i] = dial(t, addr)
	}
	for _, c := range clients {
		c.send("MULTI\r\nINCR a\r\nGET a\r\nEXEC\r\n")
	}
	served := 0
	for _, c := range clients {
		if reply := c.receiveMany(4)[3]; strings.HasPrefix(reply, "[") {
			served++
		} else {
			c.expect("EXEC", reply, "-OVERLOADED too many writers...")
		}
	}
	if count := clients[0].do("GET a"); count != fmt.Sprintf("'%d'", served) {
		t.Errorf("%d transactions succeeded, and the count is %s", served, count)
	}
}

func TestWriterOnTheSameNodeGivesWayToOneThatKeepsLosing(t *testing.T) {
	t.Parallel()
	for name, rival := range map[string][]string{
		"plain":        {"INCR a"},
		"transaction":  {"MULTI", "INCR a", "EXEC"},
		"among reads":  {"INCR a", "GET {a}b", "SET {a}c 1"},
		"own entry":    {"CS.INCRBY a 1"},
		"side by side": {"CS.ORDER SHARD", "INCR a", "INCR b"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake()
			s, addr := f.serve(t, Options{})
			reaper, counter := dial(t, addr), dial(t, addr)
			attempt, proceed := make(chan struct{}), make(chan struct{})
			f.locked(func() {
				f.intercept = func(req *wire.Request) *wire.Refusal {
					if ops := req.Write.Ops; len(ops) > 0 && ops[0].Kind == shard.OpCheck && string(ops[0].Key) == "a" {
						attempt <- struct{}{}
						<-proceed
					}
					return nil
				}
			})
			began := time.Now() // On a machine that stalls, the claim may run out.
			reaper.send("GETSET a 0\r\n")
			for range lossesBeforeClaim {
				<-attempt
				counter.pipeline(rival...)
				proceed <- struct{}{}
			}
			<-attempt
			counter.send(strings.Join(rival, "\r\n") + "\r\n")
			time.Sleep(50 * time.Millisecond) // Lets the rival overtake if it may.
			f.locked(func() { f.intercept = nil })
			close(proceed)
			old := reaper.receive()
			counter.receiveMany(len(rival))
			if got := old + " " + counter.do("GET a"); got != "'2' '1'" && time.Since(began) < maxClaimTime/2 {
				t.Errorf("the old value and the new one are %s, so the third increment did not wait", got)
			}
			eventually(t, "the claim is gone", func() bool { return s.backend.claims.count.Load() == 0 })
		})
	}
}

func TestClaimOfAStuckTransactionEnds(t *testing.T) {
	t.Parallel()
	s, addr := newFake().serve(t, Options{})
	defer s.backend.claims.claim(t.Context(), [][]byte{[]byte("a")})()
	dial(t, addr).play("SET a 1 => +OK")
	eventually(t, "the claim is gone", func() bool { return s.backend.claims.count.Load() == 0 })
}

func TestThePrimaryRunsACommandThatKeepsBeingOvertaken(t *testing.T) {
	t.Parallel()
	for commands, want := range map[string]string{
		"GETSET a 0": "'3'", "SET a 0 GET": "'3'", "GETDEL a": "'3'", "GETEX a EX 100": "'3'", "EXPIRE a 100 NX": ":1", "MULTI;INCR a;GET a;EXEC": "[:4 '4']",
	} {
		f := newFake()
		f.intercept = func(*wire.Request) *wire.Refusal {
			f.apply(shard.Op{Kind: shard.OpIncrement, Key: []byte("a"), Number: 1})
			return nil
		}
		_, addr := f.serve(t, Options{Level: func() shard.Level { return shard.Level3 }})
		c := dial(t, addr)
		replies := c.pipeline(strings.Split(commands, ";")...)
		c.expect(commands, replies[len(replies)-1], want)
	}
}

func TestALargeOldValueIsNotLoggedAfterAFewLosses(t *testing.T) {
	t.Parallel()
	f, losses, large := newFake(), 5, strings.Repeat("v", 10_000)
	f.apply(put([]byte("a"), []byte(large))[0])
	f.intercept = func(*wire.Request) *wire.Refusal {
		if losses--; losses >= 0 {
			f.apply(put([]byte("a"), []byte(large))[0])
		}
		return nil
	}
	_, addr := f.serve(t, Options{Timeout: time.Minute, Level: func() shard.Level { return shard.Level3 }})
	dial(t, addr).play("GETSET a 0 => 'vvv...")
	f.locked(func() {
		for _, receipt := range f.receipts {
			if len(receipt.Outcome) > len(large) {
				t.Error("a receipt holds the old value")
			}
		}
	})
}

func TestAFarCommandEarnsItsWayToThePrimaryByWaiting(t *testing.T) {
	t.Parallel()
	f, large, attempts := newFake(), put([]byte("a"), []byte(strings.Repeat("v", 2000)))[0], 13
	f.apply(large)
	f.intercept = func(*wire.Request) *wire.Refusal {
		if attempts--; attempts < 0 {
			return wire.Refuse(wire.Overloaded, "it has lost too often")
		}
		f.apply(large)
		return nil
	}
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Timeout: time.Minute, Level: func() shard.Level { return shard.Level3 }})
	dial(t, addr).play("GETSET a 0 => 'vvv...")
}
