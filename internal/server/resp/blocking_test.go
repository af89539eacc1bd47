// See virtual_test.go.
//go:build !race

package resp

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// newsLag is how long a newsCluster's followers take to hear of a write.
const newsLag = 10 * time.Millisecond

// newsCluster is a fakeCluster that has wire.ListenKeys, and counts the writes that it is sent.
type newsCluster struct {
	*fakeCluster
	tries   atomic.Int64
	refusal atomic.Pointer[wire.Refusal] // For all who listen.
}

func (n *newsCluster) Read(ctx context.Context, req *wire.Request, at shard.Instant) *wire.Response {
	if req.Verb != wire.ListenKeys {
		return n.fakeCluster.Read(ctx, req, at)
	}
	out := new(wire.Response)
	if clock.Sleep(ctx, newsLag) != nil {
		out.Refusal = *wire.Refuse(wire.Unavailable, "interrupted")
	} else if bad := n.refusal.Load(); bad != nil {
		out.Refusal = *bad
	}
	n.locked(func() {
		log := n.logs[req.Shard]
		out.Position, out.Entries = shard.Position(len(log)), command.NewsOfKeys(log[req.After:], func(shard.ChannelHash) bool { return true })
	})
	return out
}

func (n *newsCluster) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if req.Verb == wire.ListenKeys { // The server's own copy has refused.
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Trimmed, "everywhere")}}
	}
	for i := range req.Write.Ops {
		if c := command.Of(&req.Write.Ops[i]); c != nil && c.Has(command.Blocks) {
			n.tries.Add(1)
		}
	}
	return n.fakeCluster.Do(ctx, req, plan)
}

// blockingTest runs in virtual time. block sends a command on a new connection, and returns once it has come to rest.
func blockingTest(t *testing.T, test func(n *newsCluster, s *Server, c *client, block func(command string) *client)) {
	synctest.Test(t, func(t *testing.T) {
		n := &newsCluster{fakeCluster: newFake()}
		s, connect := n.serveVirtually(t, Options{Local: n, Router: n, Level: func() shard.Level { return shard.Level5 }})
		c := connect()
		test(n, s, c, func(command string) *client {
			waiter := connect()
			waiter.send(command + "\r\n")
			rest()
			return waiter
		})
	})
}

func rest() { time.Sleep(10 * newsLag) }

func (c *client) gets(pattern string) {
	c.t.Helper()
	c.expect("a blocked client", c.receive(), pattern)
}

func TestEveryBlockingFormIsServedByALaterWrite(t *testing.T) {
	for _, form := range []string{
		"BLPOP {q}a {q}b 0 => RPUSH {q}b 1 2 => ['{q}b' '1']",
		"BRPOP {q}a {q}a 9 => RPUSH {q}a 1 2 => ['{q}a' '2']",
		"BLMOVE {q}a {q}b LEFT LEFT 0 => RPUSH {q}a 1 2 => '1'",
		"BRPOPLPUSH {q}a {q}b 0 => RPUSH {q}a 1 2 => '2'",
		"BLMPOP 0 2 {q}a {q}b RIGHT COUNT 2 => RPUSH {q}b 1 2 3 => ['{q}b' ['3' '2']]",
		"BZPOPMIN {q}a {q}b 0 => ZADD {q}b 1 m 2 n => ['{q}b' 'm' '1']",
		"BZPOPMAX {q}a 0 => ZADD {q}a 1 m 2 n => ['{q}a' 'n' '2']",
		"BZMPOP 0 1 {q}a MIN => ZADD {q}a 1 m => ['{q}a' [['m' '1']]]",
		`BLPOP {q}a 0 => EVAL "redis.call('rpush','{q}b',1) redis.call('rename','{q}b',KEYS[1])" 1 {q}a => ['{q}a' '1']`,
	} {
		blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
			parts := strings.Split(form, " => ")
			waiter := block(parts[0] + "\r\nPING")
			c.play("INFO clients => ...blocked_clients:1...")
			c.do("%s", parts[1])
			waiter.gets(parts[2])
			waiter.gets("+PONG")
		})
	}
}

func TestABlockedCommandEndsAtItsTimeoutAndNeverBlocksInATransaction(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, _ func(string) *client) {
		began := time.Now()
		c.play(`
			BLMOVE {q}a {q}b LEFT LEFT 2.5                 => *-1
			MULTI                                          => +OK
			BLPOP {q}a 0                                   => +QUEUED
			BLMOVE {q}a {q}b LEFT LEFT 0                   => +QUEUED
			EXEC                                           => [*-1 $-1]
			EVAL "return redis.call('blpop',KEYS[1],0)" 1 q => $-1
			BLPOP a b 0                                    => -ERR the keys are in different shards...
			BLPOP a -1                                     => -ERR timeout is negative
			CS.LPUT a 0 v                                  => -ERR unknown command...
			CS.WRITE a DO cs.lput a 0 v                    => -ERR "cs.lput" is no command...`)
		if took := time.Since(began); took != 2500*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}

func TestIdleWaitersCostNothingAndAPushCallsOnlyTheOldest(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
		var waiters []*client
		for range 50 {
			waiters = append(waiters, block("BLPOP q 0"))
		}
		before := n.tries.Load()
		c.play("SET q string => +OK") // They wait on for a list, as in Redis.
		time.Sleep(time.Minute)
		c.play("DEL q => :1")
		for i := range 3 {
			c.do("RPUSH q %d", i)
			waiters[i].gets(fmt.Sprintf("['q' '%d']", i))
			rest()
		}
		c.do("RPUSH q v v v v v")
		for _, waiter := range waiters[3:8] {
			waiter.gets("['q' 'v']")
		}
		time.Sleep(time.Second)
		if tries := n.tries.Load() - before; tries != 8 {
			t.Errorf("8 values took %d tries", tries)
		}
	})
}

func TestAWaiterThatTakesManyDoesNotTakeAnOlderOnesValue(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
		one, many, last := block("BLPOP q 0"), block("BLMPOP 0 1 q LEFT COUNT 5"), block("BLPOP q 1")
		c.play("RPUSH q 1 2 3 => :3")
		one.gets("['q' '1']")
		many.gets("['q' ['2' '3']]")
		last.gets("*-1")
	})
}

func TestNothingIsPoppedForAClientThatHasLeft(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, s *Server, c *client, block func(string) *client) {
		gone, killed, staying := block("BLPOP q 0\r\nSET behind 1"), block("CLIENT SETNAME victim\r\nBLPOP q 0"), block("BLPOP q 0")
		_ = gone.Close()
		c.play("CLIENT KILL NAME victim => :1")
		rest()
		c.play("RPUSH q 1 2 => :2")
		staying.gets("['q' '1']")
		rest()
		c.play("LRANGE q 0 -1 => ['2']\nEXISTS behind => :0")
		if text, _ := io.ReadAll(killed); string(text) != "+OK\r\n*-1\r\n" || s.waiters.Waiters() != 0 {
			t.Errorf("the killed client got %q, and %d still wait", text, s.waiters.Waiters())
		}
	})
}

func TestACallThatIsNotUsedPassesToTheNextWaiter(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
		c.play("SET {q}string v => +OK")
		failing, both, last := block("BRPOPLPUSH {q}b {q}string 0"), block("BLPOP {q}a {q}b 0"), block("BLPOP {q}b 0")
		c.pipeline("MULTI", "RPUSH {q}b 1", "RPUSH {q}a 2", "EXEC")
		failing.gets("-WRONGTYPE...")
		both.gets("['{q}a' '2']")
		last.gets("['{q}b' '1']")
	})
}

func TestAPushBeforeTheServerListensIsNotMissed(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
		waiter := block("PING")
		waiter.send("BLPOP q 0\r\n")
		time.Sleep(newsLag / 2)
		c.play("RPUSH q 1 => :1")
		waiter.gets("+PONG")
		waiter.gets("['q' '1']")
	})
}

func TestWaitersAreServedWhileTheirServerCannotListenAndAfterwards(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
		c.play("RPUSH q 0 => :1\nLPOP q => '0'")
		waiters := []*client{block("BLPOP q 0"), block("BLPOP q 0"), block("BLPOP q 0")}
		n.refusal.Store(wire.Refuse(wire.Trimmed, "here"))
		rest()
		c.play("RPUSH q 1 2 => :2")
		waiters[0].gets("['q' '1']")
		waiters[1].gets("['q' '2']")
		n.refusal.Store(nil)
		time.Sleep(2 * time.Second)
		before := n.tries.Load()
		time.Sleep(30 * time.Second)
		c.play("RPUSH q 3 => :1")
		if waiters[2].gets("['q' '3']"); n.tries.Load() != before+1 {
			t.Errorf("it took %d tries once the server listened again", n.tries.Load()-before)
		}
	})
}

func TestAStopDoesNotWaitForBlockedClients(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, s *Server, _ *client, block func(string) *client) {
		alone, piped, began := block("BLPOP q 0"), block("INCR n\r\nBLPOP q 0"), time.Now()
		s.Close()
		var got []string
		for _, c := range []*client{alone, piped} {
			text, _ := io.ReadAll(c)
			got = append(got, string(text))
		}
		if !slices.Equal(got, []string{"", ":1\r\n*-1\r\n"}) || time.Since(began) >= StopTime/2 {
			t.Errorf("after %v they got %q", time.Since(began), got)
		}
	})
}

func TestBlockedCommandsHaveALimitOnTheirMemory(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, s *Server, _ *client, block func(string) *client) {
		large, entered := "BLPOP"+strings.Repeat(" q", 7000)+" 0", -1
		var last *client
		for entered < s.waiters.Waiters() {
			entered, last = s.waiters.Waiters(), block(large)
		}
		last.gets("-OVERLOADED...")
	})
}

func TestReadersOfAStreamAllHearOfAnEntryAndEachGroupGivesItToOne(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
		c.play("XADD {s}x 1 old v => '1-0'\nXGROUP CREATE {s}x g $ => +OK\nXGROUP CREATE {s}x h $ => +OK")
		waiters := []*client{
			block("XREAD BLOCK 0 STREAMS {s}absent {s}x $ $"), block("XREAD BLOCK 0 STREAMS {s}x 1"),
			block("XREADGROUP GROUP g first BLOCK 0 STREAMS {s}x >"), block("XREADGROUP GROUP h first BLOCK 0 STREAMS {s}x >"),
		}
		later, last := block("XREAD BLOCK 0 STREAMS {s}x 2"), block("XREAD BLOCK 0 STREAMS {s}new +")
		var others []*client
		for i := range 20 {
			others = append(others, block(fmt.Sprintf("XREADGROUP GROUP g c%d BLOCK 0 STREAMS {s}x >", i)))
		}
		before := n.tries.Load()
		time.Sleep(time.Minute)
		c.play("XADD {s}x 2 f v => '2-0'")
		for _, waiter := range waiters {
			waiter.gets("[['{s}x' [['2-0' ['f' 'v']]]]]")
		}
		if rest(); n.tries.Load()-before > 4 {
			t.Errorf("an entry for two groups took %d tries", n.tries.Load()-before)
		}
		c.pipeline("MULTI", "XADD {s}new 1 a 1", "XADD {s}new 2 b 2", "XADD {s}x 3 f v", "EXEC")
		last.gets("[['{s}new' [['1-0' ['a' '1']] ['2-0' ['b' '2']]]]]")
		later.gets("[['{s}x' [['3-0' ['f' 'v']]]]]")
		others[0].gets("[['{s}x' [['3-0' ['f' 'v']]]]]")
		c.play("DEL {s}x => :1\nXREAD BLOCK 50 STREAMS {s}x $ => *-1\nXREAD STREAMS {s}x $ => *-1")
		for _, waiter := range others[1:] {
			waiter.gets("-NOGROUP...")
		}
	})
}

func TestOnlyAConsumerHearsThatItsStreamIsGone(t *testing.T) {
	for _, removal := range []string{"FLUSHDB", "SET x string"} {
		blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
			c.play("SELECT 3 => +OK\nXGROUP CREATE x g $ MKSTREAM => +OK")
			consumer, reader := block("SELECT 3\r\nXREADGROUP GROUP g c BLOCK 0 STREAMS x >"), block("SELECT 3\r\nXREAD BLOCK 5000 STREAMS x $")
			c.play(removal + " => +OK")
			consumer.gets("+OK")
			consumer.gets("-...")
			reader.gets("+OK")
			reader.gets("*-1")
		})
	}
}
