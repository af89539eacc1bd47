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
	for commands, wants := range map[string][2]string{ // At level 4, and at level 5. Each attempt adds 1 to the key.
		"GETSET a 0":                        {"'2'", "'1'"},
		"SET a 0 GET":                       {"'2'", "'1'"},
		"GETDEL a":                          {"'2'", "'1'"},
		"GETEX a EX 100":                    {"'2'", "'1'"},
		"MULTI;INCR a;GET a;EXEC":           {"[:3 '3']", "[:2 '2']"},
		"MULTI;INCR a;EXPIRE a 100 NX;EXEC": {"[:2 :1]", "[:2 :1]"},
		"MULTI;INCR a;TTL a;EXEC":           {"[:2 :-1]", "[:2 :-1]"},
		"EXPIRE a 100 NX;GET a":             {"'1'", "'1'"},
	} {
		for i, level := range []shard.Level{shard.Level4, shard.Level5} {
			f := newFake()
			f.overtake(shard.Op{Kind: shard.OpIncrement, Key: []byte("a"), Number: 1}, math.MaxInt32)
			_, addr := f.serve(t, Options{Level: atLevel(level)})
			c := dial(t, addr)
			replies := c.pipeline(strings.Split(commands, ";")...)
			c.expect(fmt.Sprint(commands, " at level ", level), replies[len(replies)-1], wants[i])
		}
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

func TestBelowLevel5ALargeValueThatIsAlwaysOvertakenEndsOverloaded(t *testing.T) {
	t.Parallel()
	f := newFake()
	f.apply(largeValue)
	f.overtake(largeValue, math.MaxInt32)
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Timeout: 2 * time.Second, Level: atLevel(shard.Level4)})
	dial(t, addr).play("GETSET a 0 => -OVERLOADED too many writers...")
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
			f.apply(put([]byte("{a}large"), largeValue.Value)[0]) // It is too large to be logged at this level.
			s, addr := f.serve(t, Options{Level: atLevel(shard.Level4)})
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
			reaper.send("MULTI\r\nGETSET a 0\r\nSTRLEN {a}large\r\nEXEC\r\n")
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
			old := reaper.receiveMany(4)[3]
			counter.receiveMany(len(rival))
			if got := old + " " + counter.do("GET a"); got != "['2' :100000] '1'" && time.Since(began) < maxClaimTime/2 {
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
	for level, losses := range map[shard.Level]int32{shard.Level4: 5, shard.Level5: 0} {
		f := newFake()
		f.apply(largeValue)
		f.overtake(largeValue, losses)
		_, addr := f.serve(t, Options{Timeout: time.Minute, Level: atLevel(level)})
		dial(t, addr).play(`GETEX a EX 100 => 'vvv...
			GETEX a PERSIST => 'vvv...
			GETSET a 0 => 'vvv...`)
		if f.longestOutcome() > loggedBytes {
			t.Errorf("at level %d, a receipt holds the old value", level)
		}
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

func TestBelowLevel5ContendedValuesAreLoggedOnlySlowly(t *testing.T) {
	t.Parallel()
	const size, commands = 2000, 200
	f, value := newFake(), put([]byte("a"), bytes.Repeat([]byte("v"), size))[0]
	f.apply(value)
	var writes, logged atomic.Int32
	f.intercept = func(req *wire.Request) *wire.Refusal {
		if req.Write.Ops[0].Kind == shard.OpRead {
			logged.Add(1)
			writes.Store(0)
		} else if writes.Add(1)%2 == 1 { // Each command loses its first attempt.
			f.apply(value)
		}
		return nil
	}
	began := time.Now()
	_, addr := f.serve(t, Options{Level: atLevel(shard.Level4)})
	c := dial(t, addr)
	for range commands {
		c.play("GETEX a PERSIST => 'vvv...")
	}
	most := keptBytesAtOnce + keptBytesPerSecond*time.Since(began).Seconds()
	if n := int(logged.Load()); n < keptBytesAtOnce/size || float64(n*size) > most {
		t.Errorf("%d values of %d bytes were logged, where %.0f bytes may be", n, size, most)
	}
}

func TestAFarCommandThatKeepsLosingIsServedBelowLevel5(t *testing.T) {
	t.Parallel()
	f, value := newFake(), put([]byte("a"), bytes.Repeat([]byte("v"), 10_000))[0]
	f.apply(value)
	f.overtake(value, math.MaxInt32)
	_, addr := f.serve(t, Options{Router: farPrimary{f}, Level: atLevel(shard.Level4)})
	dial(t, addr).play("GETSET a 0 => 'vvv...")
}
