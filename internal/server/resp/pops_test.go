// See virtual_test.go.
//go:build !race

package resp

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// pushes reports that a request is an RPUSH. A waiter may be woken in the instant of its reply, so a test must set its faults before that.
func pushes(req *wire.Request) bool {
	c := command.Of(&req.Write.Ops[0])
	return c != nil && c.Name == "rpush"
}

// loseAnswers makes every write but a push end UNKNOWN for some time, and has the first attempts commit or not.
func (n *newsCluster) loseAnswers(d time.Duration, commits bool) {
	end := time.Now().Add(d)
	n.onWrite(func(req *wire.Request) *wire.Refusal {
		if time.Now().After(end) || pushes(req) {
			return nil
		}
		if commits && !req.Write.Repeat {
			n.commit(req)
		}
		time.Sleep(DefaultTimeout)
		return wire.Refuse(wire.Unknown, "no answer")
	})
}

func (n *newsCluster) onWrite(intercept func(*wire.Request) *wire.Refusal) {
	n.locked(func() { n.intercept = intercept })
}

func TestABlockedClientGetsItsValueHoweverLongThePopsOutcomeIsUnknown(t *testing.T) {
	for _, workers := range []int{1, 4 * poolAbove} {
		for _, commits := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d workers, commits %v", workers, commits), func(t *testing.T) {
				blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
					var waiters []*client
					push := "RPUSH q left"
					for range workers {
						waiters, push = append(waiters, block("BRPOP q 0\r\nINCR behind")), push+" job"
					}
					n.loseAnswers(time.Minute, commits)
					c.do("%s", push)
					time.Sleep(time.Minute + 2*DefaultTimeout)
					for _, w := range waiters {
						_ = w.SetDeadline(time.Now().Add(time.Second))
						w.gets("['q' 'job']")
						w.gets(":...")
					}
					_ = c.SetDeadline(time.Now().Add(time.Second))
					c.play("LRANGE q 0 -1 => ['left']")
				})
			})
		}
	}
}

func TestABlockedClientThatTracksWithNoLoopGetsItsValueAfterAnOutage(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, _ func(string) *client) {
		c.t.Cleanup(func() { time.Sleep(time.Minute) }) // For the table's last review.
		c.play("HELLO 3 => ...\nRPUSH q job => :1\nCLIENT TRACKING ON NOLOOP => +OK")
		n.loseAnswers(2*DefaultTimeout, true)
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		c.play("BLPOP q 0 => ['q' 'job']")
	})
}

// slowCommits takes some time for each write, and refuses one that has less.
type slowCommits struct {
	*newsCluster
	time atomic.Int64
}

func (s *slowCommits) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if !req.IsRead() && clock.Sleep(ctx, time.Duration(s.time.Load())) != nil {
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "out of time")}}
	}
	return s.newsCluster.Do(ctx, req, plan)
}

func TestAPopThatBeganInAnOutageHasAllItsTimeInTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &slowCommits{newsCluster: &newsCluster{fakeCluster: newFake()}}
		_, connect := n.serveVirtually(t, Options{Local: n, Router: n, Level: func() shard.Level { return shard.Level5 }})
		w := connect()
		n.time.Store(int64(DefaultTimeout - newsLag))
		w.send("BLPOP q 0\r\n")
		time.Sleep(2 * DefaultTimeout)
		n.time.Store(int64(2 * lateWriteTime))
		connect().play("RPUSH q job => :1")
		w.gets("['q' 'job']")
	})
}

func TestAPopThatItsShardMayHaveForgottenEndsUnknown(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
		w := block("BRPOP q 0")
		n.loseAnswers(markLife+time.Second, false)
		c.play("RPUSH q job => :1")
		time.Sleep(markLife + 3*DefaultTimeout)
		_ = w.SetDeadline(time.Now().Add(time.Second))
		w.gets("-UNKNOWN...")
	})
}

func TestAStoppingServerLetsAWorkerRecordItsLastJobAndPopsNoMore(t *testing.T) {
	blockingTest(t, func(n *newsCluster, s *Server, c *client, block func(string) *client) {
		const commit = 100 * time.Millisecond
		first, second := block("BLPOP q 0"), block("BLPOP q 0")
		n.onWrite(func(*wire.Request) *wire.Refusal {
			time.Sleep(commit)
			return nil
		})
		c.play("RPUSH q 1 => :1")
		time.Sleep(commit / 2)
		go s.Close()
		first.gets("['q' '1']")
		time.Sleep(recordTime / 10)
		c.play("HSET unacked 1 job => :1\nRPUSH q 2 => :1")
		first.send("BLPOP q 0\r\n")
		for _, w := range []*client{first, second} {
			if text, _ := io.ReadAll(w); len(text) > 0 {
				t.Errorf("a stopping server replied %q", text)
			}
		}
	})
}

func TestAStoppingServerMakesNoPopForAPipeline(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, s *Server, c *client, _ func(string) *client) {
		c.play("RPUSH q 1 2 => :2\nBLPOP q 0 => ['q' '1']")
		go s.Close()
		time.Sleep(recordTime / 10)
		c.playAtOnce("INCR beats => :1\nBLPOP q 0 => -UNAVAILABLE...\nINCR beats => -UNAVAILABLE...\nLLEN q => :1")
		c.expectClosed()
	})
}

func TestAWriteBehindARefusedBlockingPopIsNotAttempted(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, s *Server, c *client, block func(string) *client) {
		large := "BLPOP" + strings.Repeat(" q", 7000)
		for entered := -1; entered < s.waiters.Waiters(); {
			entered = s.waiters.Waiters()
			block(large + " 0")
		}
		c.playAtOnce(large + " 0 => -OVERLOADED...\nSET behind 1 => -UNAVAILABLE...")
	})
}

func TestAValueThatIsPoppedAsItsClientDiesStaysInItsList(t *testing.T) {
	bug := knownbug.Always(t, "pop-for-a-client-that-dies", "the value is gone")
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, block func(string) *client) {
		w := block("BLPOP q 0")
		var died atomic.Bool
		n.onWrite(func(req *wire.Request) *wire.Refusal {
			if !pushes(req) && !died.Swap(true) {
				_ = w.Close()
				rest()
			}
			return nil
		})
		c.play("RPUSH q job => :1")
		time.Sleep(time.Second)
		if c.do("LLEN q") == ":0" {
			bug.Error("the value is gone")
		}
	})
}
