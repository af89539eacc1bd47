// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package resp

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// feedless is a cluster that never answers a feed, so a tracked key is invalidated about half a second after its read.
// Its own copy takes a fifth of a second for the key "slow", and lacks the shard of "far".
type feedless struct{ *fakeCluster }

func (f feedless) TryRead(req *wire.Request, at shard.Instant, out *wire.Response, scratch *state.Arena) bool {
	if string(req.Keys[0]) == "slow" {
		time.Sleep(200 * time.Millisecond)
	}
	return string(req.Keys[0]) != "far" && f.fakeCluster.TryRead(req, at, out, scratch)
}

func (f feedless) Read(ctx context.Context, req *wire.Request, at shard.Instant) *wire.Response {
	if req.Verb.IsFeed() {
		return noCopy{}.Read(ctx, req, at)
	}
	if string(req.Keys[0]) == "far" {
		time.Sleep(3 * time.Second)
	}
	return f.fakeCluster.Read(ctx, req, at)
}

func (f feedless) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if req.Verb.IsFeed() {
		<-ctx.Done()
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}}
	}
	return f.fakeCluster.Do(ctx, req, plan)
}

// withCachedKey plays a test in virtual time, on a connection that has just cached the key "cached".
func withCachedKey(t *testing.T, test func(*testing.T, *client)) {
	synctest.Test(t, func(t *testing.T) {
		f := feedless{newFake()}
		f.run("a=1 large=" + strings.Repeat("v", 50_000))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // For the table's last review.
		_, connect := f.serveVirtually(t, Options{Local: f, Router: f, ReadOnly: true, Level: atLevel(shard.Level5), Timeout: time.Minute})
		c := connect()
		c.play("HELLO 3 => ...\nCLIENT TRACKING ON => +OK\nGET cached => _")
		test(t, c)
	})
}

const cachedIsInvalid = ">['invalidate' ['cached']]"

func TestAConnectionThatCannotBeToldInTimeIsClosed(t *testing.T) {
	withCachedKey(t, func(t *testing.T, c *client) {
		began := time.Now()
		c.send("SUBSCRIBE news\r\n") // Nothing may be sent before its confirmation.
		c.expectClosed()
		if took := time.Since(began); took > shard.MaxAge {
			t.Errorf("it was closed after %v", took)
		}
	})
}

func TestAnInvalidationPassesTheRestOfAPipeline(t *testing.T) {
	withCachedKey(t, func(t *testing.T, c *client) {
		c.send(strings.Repeat("GET slow\r\n", 50))
		if replies := c.receiveMany(5); !slices.Contains(replies, cachedIsInvalid) {
			t.Errorf("the first second brought %q", replies)
		}
	})
}

func TestAnInvalidationPassesAReadThatWaitsForOneOfItsShards(t *testing.T) {
	withCachedKey(t, func(_ *testing.T, c *client) {
		c.play("MGET a far => " + cachedIsInvalid)
		c.expect("the reply", c.receive(), "['1' _]")
	})
}

func TestAnInvalidationPassesABlockedReadOfAStream(t *testing.T) {
	withCachedKey(t, func(_ *testing.T, c *client) {
		c.play("XREAD BLOCK 3000 STREAMS quiet $ => >['invalidate' ...]")
	})
}

func TestAClientThatDoesNotReadIsToldOnceItDoes(t *testing.T) {
	withCachedKey(t, func(t *testing.T, c *client) {
		const reads = 500
		c.send(strings.Repeat("GET large\r\n", reads))
		time.Sleep(20 * time.Second)
		if !slices.Contains(c.receiveMany(reads), cachedIsInvalid) {
			t.Error("no invalidation came among the replies")
		}
	})
}

func TestAClientThatIsSlowToTakeOneLongReplyIsClosed(t *testing.T) {
	withCachedKey(t, func(t *testing.T, c *client) {
		c.send("MGET" + strings.Repeat(" large", 70) + "\r\n")
		for began := time.Now(); time.Since(began) < shard.MaxAge; time.Sleep(100 * time.Millisecond) {
			if _, err := io.CopyN(io.Discard, c.Conn, 60_000); err != nil {
				return
			}
		}
		t.Error("it is still reading, and has been told nothing")
	})
}

func TestAClientThatIsSlowToTakeOneLargeValueIsClosed(t *testing.T) {
	withCachedKey(t, func(t *testing.T, c *client) {
		c.send(encode("ECHO", strings.Repeat("v", shard.MaxValueBytes)))
		for began := time.Now(); time.Since(began) < shard.MaxAge; time.Sleep(100 * time.Millisecond) {
			if _, err := io.CopyN(io.Discard, c.Conn, 10_000); err != nil {
				return
			}
		}
		t.Error("it is still reading, and has been told nothing")
	})
}
