// See virtual_test.go.
//go:build !race

package resp

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// overSocket is a value that a client's socket has no room for.
var overSocket = strings.Repeat("v", 512<<10)

// getsSoon is gets, for a reply that must not wait for any timeout.
func (c *client) getsSoon(pattern string) {
	c.t.Helper()
	began := time.Now()
	c.gets(pattern)
	if took := time.Since(began); took > time.Second {
		c.t.Errorf("the reply took %v", took)
	}
}

func TestAWorkerThatDoesNotTakeItsReplyHoldsUpNoOther(t *testing.T) {
	for wait, add := range map[string]string{"BLPOP q 0": "RPUSH q %s", "XREADGROUP GROUP g c BLOCK 0 STREAMS s >": "XADD s * f %s"} {
		blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
			c.play("XGROUP CREATE s g $ MKSTREAM => +OK")
			frozen, healthy := block(wait), block(wait)
			defer frozen.Close()
			c.send(encode(strings.Fields(fmt.Sprintf(add, overSocket))...))
			c.receive()
			rest()
			c.do(add, "small")
			healthy.getsSoon("...'small'...")
		})
	}
}

// messageCluster is a newsCluster that also has wire.Listen.
type messageCluster struct{ *newsCluster }

func (m messageCluster) Read(ctx context.Context, req *wire.Request, at shard.Instant) *wire.Response {
	if req.Verb == wire.ListenKeys || !req.Verb.Listens() {
		return m.newsCluster.Read(ctx, req, at)
	}
	out := new(wire.Response)
	if clock.Sleep(ctx, newsLag) != nil {
		out.Refusal = *wire.Refuse(wire.Unavailable, "interrupted")
	}
	m.locked(func() {
		log := m.logs[req.Shard]
		out.Position, out.Entries = shard.Position(len(log)), log[req.After:]
	})
	return out
}

func messageTest(t *testing.T, test func(connect func() *client)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(rest) // For the requests that end subscriptions.
		n := messageCluster{&newsCluster{fakeCluster: newFake()}}
		_, connect := n.serveVirtually(t, Options{Local: n, Router: n, Level: func() shard.Level { return shard.Level5 }})
		test(connect)
	})
}

func TestAWorkerThatDoesNotTakeItsMessagesHoldsUpNoOther(t *testing.T) {
	messageTest(t, func(connect func() *client) {
		c, frozen, healthy := connect(), connect(), connect()
		frozen.play("HELLO 3 => ...\nSUBSCRIBE news => >['subscribe' 'news' :1]")
		for _, w := range []*client{frozen, healthy} {
			w.send("BLPOP q 0\r\n")
			rest()
		}
		c.send(encode("PUBLISH", "news", overSocket))
		c.receive()
		rest()
		c.play("RPUSH q first => :1")
		healthy.getsSoon("['q' 'first']")

		frozen.gets(">['message' ...")
		time.Sleep(time.Second)
		c.play("RPUSH q second => :1")
		frozen.getsSoon("['q' 'second']")
	})
}

func TestEveryConsumerHearsOfAFlushThoughAnotherHasMadeItsGroupAgain(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
		c.play("SELECT 3 => +OK")
		var consumers []*client
		for i := range 4 {
			c.do("XGROUP CREATE s%d g $ MKSTREAM", i)
			consumers = append(consumers, block(fmt.Sprintf("SELECT 3\r\nXREADGROUP GROUP g c BLOCK 0 STREAMS s%d >", i)))
		}
		c.play("FLUSHDB => +OK\nXGROUP CREATE s0 g $ MKSTREAM => +OK\nSET later 1 => +OK")
		for _, consumer := range consumers[1:] {
			consumer.gets("+OK")
			consumer.getsSoon("-NOGROUP...")
		}
	})
}

func TestAListThatIsNamedLikeANotificationWakesItsWaiter(t *testing.T) {
	blockingTest(t, func(_ *newsCluster, _ *Server, c *client, block func(string) *client) {
		for i := range 4 {
			key := fmt.Sprintf("__keyspace@%d__:q", i)
			w := block("BLPOP " + key + " 0")
			c.do("RPUSH %s job", key)
			w.getsSoon("...'job']")
		}
	})
}

func TestAMessageOnAChannelThatIsNamedLikeANotificationIsDelivered(t *testing.T) {
	messageTest(t, func(connect func() *client) {
		c := connect()
		for subscription, channel := range map[string]string{
			"SUBSCRIBE __keyspace@0__:user":    "__keyspace@0__:user",
			"SUBSCRIBE __keyspace@2__:user":    "__keyspace@2__:user",
			"SUBSCRIBE __keyevent@0__:expired": "__keyevent@0__:expired",
			"SUBSCRIBE __keyevent@0__:set":     "__keyevent@0__:set",
			"SUBSCRIBE __keyevent@1__:expired": "__keyevent@1__:expired",
			"SUBSCRIBE __keyevent@1__:set":     "__keyevent@1__:set",
			"PSUBSCRIBE __keyevent@3__:*":      "__keyevent@3__:set",
		} {
			subscriber := connect()
			subscriber.do("%s", subscription)
			c.play("PUBLISH " + channel + " hello => :1")
			subscriber.getsSoon("...'hello']")
		}
		subscriber := connect()
		subscriber.do("SUBSCRIBE __keyspace@0__:k")
		c.play(`EVAL "redis.call('publish','__keyspace@0__:k','set')" 1 k => $-1`)
		subscriber.getsSoon("...'set']")
	})
}
