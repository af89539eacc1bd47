package resp

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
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

func atLevel(level shard.Level) func() shard.Level { return func() shard.Level { return level } }

// overtake has a rival's op commit before each of the next so many writes, and returns the count of all writes.
func (f *fakeCluster) overtake(rival shard.Op, times int32) *atomic.Int32 {
	writes := new(atomic.Int32)
	f.intercept = func(*wire.Request) *wire.Refusal {
		if writes.Add(1) <= times {
			f.apply(rival)
		}
		return nil
	}
	return writes
}

func (f *fakeCluster) longestOutcome() (longest int) {
	f.locked(func() {
		for _, receipt := range f.receipts {
			longest = max(longest, len(receipt.Outcome))
		}
	})
	return longest
}

var largeValue = shard.Op{Kind: shard.OpPut, Key: []byte("a"), Value: bytes.Repeat([]byte("v"), 100_000)}

func TestACommandOnAHotKeyNeedsTwoAttemptsAtMost(t *testing.T) {
	t.Parallel()
	for commands, want := range map[string]string{ // Each attempt adds 1 to the key.
		"GETSET a 0":                        "'1'",
		"SET a 0 GET":                       "'1'",
		"GETDEL a":                          "'1'",
		"GETEX a EX 100":                    "'1'",
		"MULTI;INCR a;GET a;EXEC":           "[:2 '2']",
		"MULTI;INCR a;EXPIRE a 100 NX;EXEC": "[:2 :1]",
		"MULTI;INCR a;TTL a;EXEC":           "[:2 :-1]",
		"EXPIRE a 100 NX;GET a":             "'1'",
	} {
		f := newFake()
		f.overtake(shard.Op{Kind: shard.OpIncrement, Key: []byte("a"), Number: 1}, math.MaxInt32)
		c := f.connect(t)
		replies := c.pipeline(strings.Split(commands, ";")...)
		c.expect(commands, replies[len(replies)-1], want)
	}
}

func TestThePrimaryRunsACommandWithALargeOldValueThatKeepsBeingOvertaken(t *testing.T) {
	t.Parallel()
	f := newFake()
	f.apply(largeValue)
	writes := f.overtake(largeValue, math.MaxInt32)
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Level: atLevel(shard.Level5)})
	if dial(t, addr).play("GETSET a 0 => 'vvv..."); writes.Load() != 2 {
		t.Errorf("it took %d attempts", writes.Load())
	}
}

func TestEveryTransactionOnAFarHotKeyIsServed(t *testing.T) {
	t.Parallel()
	f := newFake()
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Timeout: 2 * time.Second, Level: atLevel(shard.Level5)})
	clients := make([]*client, 40) // More than could be served in turn.
	for i := range clients {
		clients[i] = dial(t, addr)
	}
	for _, c := range clients {
		c.send("MULTI\r\nINCR a\r\nGET a\r\nEXEC\r\n")
	}
	replies := map[string]bool{}
	for _, c := range clients {
		replies[c.receiveMany(4)[3]] = true
	}
	for i := range clients {
		if want := fmt.Sprintf("[:%d '%[1]d']", i+1); !replies[want] {
			t.Fatalf("%s is not among the replies %v", want, replies)
		}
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
			for _, key := range []string{"{a}large", "{a}huge"} { // Together they are too large to be logged.
				f.apply(put([]byte(key), make([]byte, shard.MaxValueBytes))[0])
			}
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
			reaper.send("MULTI\r\nGETSET a 0\r\nSTRLEN {a}large\r\nSTRLEN {a}huge\r\nEXEC\r\n")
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
			old := reaper.receiveMany(5)[4]
			counter.receiveMany(len(rival))
			if got := old + " " + counter.do("GET a"); got != "['2' :1048576 :1048576] '1'" && time.Since(began) < maxClaimTime/2 {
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

func TestALargeOldValueIsNotLogged(t *testing.T) {
	t.Parallel()
	f := newFake()
	f.apply(largeValue)
	f.connect(t).play(`GETEX a EX 100 => 'vvv...
		GETEX a PERSIST => 'vvv...
		GETSET a 0 => 'vvv...`)
	if f.longestOutcome() > loggedBytes {
		t.Error("a receipt holds the old value")
	}
}

func TestPipelinedCommandsWithSmallOldValuesShareEntries(t *testing.T) {
	t.Parallel()
	const n = 640
	f := newFake()
	writes := f.overtake(shard.Op{}, 0)
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level5)})
	c, commands := dial(t, addr), make([]string, n)
	c.play("GETSET a 0 => $-1")
	for i := range commands {
		commands[i] = fmt.Sprint("GETSET a ", i+1)
	}
	for i, got := range c.pipeline(commands...) {
		c.expect(commands[i], got, fmt.Sprintf("'%d'", i))
	}
	if writes.Load() > n/10 {
		t.Errorf("%d commands took %d writes", n, writes.Load())
	}
}

func TestALargeOldValueIsNotLoggedAmongSmallOnes(t *testing.T) {
	t.Parallel()
	f := newFake()
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level5)})
	c := dial(t, addr)
	c.play("GETSET {a}small 1 => $-1") // The shard's values now pass for small.
	f.apply(largeValue)
	c.playAtOnce(`GETSET {a}small 2 => '1'
		GETDEL a => 'vvv...
		GETDEL {a}small => '2'
		EXISTS a => :0`)
	if f.longestOutcome() > loggedBytes {
		t.Error("a receipt holds the large value")
	}
}
