package resp

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// subscriberScripts get the same replies from Valkey.
var subscriberScripts = map[string]string{
	"RESP2": `
		UNSUBSCRIBE => ['unsubscribe' $-1 :0]
		SUBSCRIBE a => ['subscribe' 'a' :1]
		SUBSCRIBE a => ['subscribe' 'a' :1]
		SUBSCRIBE "" => ['subscribe' '' :2]
		SSUBSCRIBE a => ['ssubscribe' 'a' :1]
		GET a => -ERR Can't execute 'get': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context
		PING => ['pong' '']
		PING hi => ['pong' 'hi']
		PUNSUBSCRIBE => ['punsubscribe' $-1 :2]
		UNSUBSCRIBE b => ['unsubscribe' 'b' :2]
		UNSUBSCRIBE "" => ['unsubscribe' '' :1]
		UNSUBSCRIBE => ['unsubscribe' 'a' :0]
		SUNSUBSCRIBE => ['sunsubscribe' 'a' :0]
		PING => +PONG
		SUBSCRIBE a => ['subscribe' 'a' :1]
		RESET => +RESET
		PUBLISH a nobody => :0
		SUBSCRIBE => -ERR wrong number of arguments for 'subscribe' command`,
	"RESP3": `
		HELLO 3 => ...
		SUBSCRIBE b => >['subscribe' 'b' :1]
		GET b => _
		PING => +PONG
		SPUBLISH b nobody => :0
		UNSUBSCRIBE => >['unsubscribe' 'b' :0]
		UNSUBSCRIBE => >['unsubscribe' _ :0]`,
	"with a collection": `
		MULTI => +OK
		ZADD inbox 1 a => +QUEUED
		PUBLISH inbox a => +QUEUED
		ZCARD inbox => +QUEUED
		DEL inbox => +QUEUED
		EXEC => [:1 :0 :1 :1]`,
	"a channel is no key": `
		MULTI => +OK
		SET same 1 => +QUEUED
		PUBLISH same text => +QUEUED
		INCR same => +QUEUED
		GET same => +QUEUED
		EXEC => [+OK :0 :2 '2']
		PUBLISH same text => :0
		INCR same => :3
		WATCH same => +OK
		PUBLISH same text => :0
		MULTI => +OK
		DEL same => +QUEUED
		EXEC => [:1]`,
}

func TestNotifications(t *testing.T) {
	cluster := startWithGateway(t)
	publisher := dial(t, cluster.Nodes[2].RESP)
	for name, addr := range map[string]string{"node": cluster.Nodes[0].RESP, "cluster port": cluster.Nodes[1].Addr, "gateway": cluster.Gateways[0].RESP} {
		t.Run(name+"/replies", func(t *testing.T) {
			for _, script := range subscriberScripts {
				dialAnyPort(t, addr).playAtOnce(script)
			}
			dialAnyPort(t, addr).playAtOnce("SUBSCRIBE " + strings.Repeat("x", 1025) + " => -TOOLARGE ...\nPING => +PONG")
		})
		t.Run(name+"/only its own messages, from its subscription on", func(t *testing.T) {
			c := dialAnyPort(t, addr)
			c.play("SSUBSCRIBE {t}sharded => ...")
			for i := range 20 {
				publisher.play("PUBLISH {t}news early => #")
				c.play("SUBSCRIBE {t}news => ['subscribe' ...]")
				publisher.pipeline("SPUBLISH {t}news no", "PUBLISH {t}sharded no", "PUBLISH {t}other no", fmt.Sprint("PUBLISH {t}news ", i), `SPUBLISH {t}sharded ""`)
				c.expect("the messages", strings.Join(c.receiveMany(2), ""), fmt.Sprintf("['message' '{t}news' '%d']['smessage' '{t}sharded' '']", i))
				c.play("UNSUBSCRIBE {t}news => ['unsubscribe' ...]")
			}
		})
		t.Run(name+"/a message's writes can be read", func(t *testing.T) {
			c := dialAnyPort(t, addr)
			c.pipeline("HELLO 3", "READONLY", "SUBSCRIBE {u}changed")
			for i := range 50 {
				publisher.send(fmt.Sprintf("MULTI\r\nPUBLISH {u}changed %d\r\nSET {u}name %[1]d\r\nEXEC\r\n", i))
				c.expect("the message", c.receive(), fmt.Sprintf(">['message' '{u}changed' '%d']", i))
				c.playAtOnce(fmt.Sprintf("GET {u}name => '%d'\nPING => +PONG", i))
				publisher.receiveMany(4)
			}
		})
		t.Run(name+"/messages among replies", func(t *testing.T) {
			const n = 3000
			c := dialAnyPort(t, addr)
			c.pipeline("HELLO 3", "SUBSCRIBE echo")
			var commands strings.Builder
			for i := range n {
				fmt.Fprintf(&commands, "PUBLISH echo %d\r\n", i)
			}
			c.send(commands.String())
			heard := 0
			for _, got := range c.receiveMany(2 * n) {
				if got == fmt.Sprintf(">['message' 'echo' '%d']", heard) {
					heard++
				} else if got != ":1" {
					t.Fatalf("after %d messages came %s", heard, got)
				}
			}
		})
	}
	tryLimitsOfSubscribers(t, cluster, publisher)
}

func tryLimitsOfSubscribers(t *testing.T, cluster *devcluster.Cluster, publisher *client) {
	for name, addr := range map[string]string{"node": cluster.Nodes[0].RESP, "gateway": cluster.Gateways[0].RESP} {
		t.Run(name+"/100,000 channels", func(t *testing.T) {
			const n = 100_000
			c, words := dialAnyPort(t, addr), []string{"SUBSCRIBE"}
			for i := range n {
				words = append(words, fmt.Sprintf("{u%d}:inbox", i))
			}
			c.send(encode(words...))
			c.expect("the last reply", c.receiveMany(n)[n-1], "['subscribe' '{u99999}:inbox' :100000]")
			for i := 1; i <= n; i += n / 50 {
				publisher.do("PUBLISH %s hi", words[i])
				c.expect("the message", c.receive(), "['message' '"+words[i]+"' 'hi']")
			}
		})
		t.Run(name+"/a slow subscriber is dropped alone", func(t *testing.T) {
			slow, quick, local, large := dialAnyPort(t, addr), dialAnyPort(t, addr), dialAnyPort(t, addr), strings.Repeat("x", 1<<20)
			slow.do("SUBSCRIBE large")
			quick.do("SUBSCRIBE large")
			for sent, subscribers := 0, ":2"; subscribers != ":1"; sent++ {
				local.send(encode("PUBLISH", "large", large))
				if subscribers = local.receive(); sent == 100 || subscribers[0] != ':' || len(quick.receive()) < len(large) {
					t.Fatalf("message %d got %s", sent, subscribers)
				}
			}
			_, err := io.Copy(io.Discard, slow)
			noError(t, err)
		})
	}
}

// denyingRouter refuses what would show names of every tag, as the nodes do to a gateway without that right.
type denyingRouter struct{ *fakeCluster }

func (d denyingRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	switch {
	case req.IsWide():
		return route.Result{Err: &route.Error{Refusal: *wire.ErrWide}}
	case req.Interest.Listener != 0 && req.Interest.Base == req.Interest.Version:
		<-ctx.Done()
	}
	return d.fakeCluster.Do(ctx, req, plan)
}

func TestEachSubscribeOfAPipelineGetsItsOwnReply(t *testing.T) {
	f := newFake()
	for _, opts := range []Options{
		{Authorize: withoutTerms(func(string) auth.Access { return auth.ReadWrite })}, // The client's token lacks the right.
		{Authorize: withoutTerms(func(string) auth.Access { return auth.Admin })},
	} {
		opts.Level, opts.Router, opts.Local = atLevel(shard.Level5), denyingRouter{f}, noCopy{}
		_, addr := f.serveGateway(t, opts)
		dial(t, addr).playAtOnce(`
			AUTH any                         => +OK
			SUBSCRIBE __keyevent@0__:expired => -NOPERM ...
			SUBSCRIBE orders                 => ['subscribe' 'orders' :1]
			SUBSCRIBE __keyevent@0__:expired => -NOPERM ...
			SUBSCRIBE news                   => ['subscribe' 'news' :2]
			SUBSCRIBE sport                  => ['subscribe' 'sport' :3]
			PING                             => ['pong' '']`)
	}
}

// dialAnyPort begins with a command that is not inline, by which the cluster port knows a Redis client.
func dialAnyPort(t *testing.T, addr string) *client {
	c := dial(t, addr)
	c.send(encode("PING"))
	c.receive()
	return c
}
