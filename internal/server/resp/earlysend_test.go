package resp

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// heldUp serves a fake on which every request for a key that ends in "held" waits until release is called.
func heldUp(t *testing.T, f *fakeCluster) (c *client, release func()) {
	released := make(chan struct{})
	hold := func(req *wire.Request) {
		if len(req.Keys) > 0 && strings.HasSuffix(string(req.Keys[0]), "held") ||
			len(req.Write.Ops) > 0 && strings.HasSuffix(string(req.Write.Ops[0].Key), "held") {
			<-released
		}
	}
	f.intercept = func(req *wire.Request) *wire.Refusal {
		hold(req)
		if len(req.Write.Ops) > 0 && string(req.Write.Ops[0].Key) == "refused" {
			return wire.Refuse(wire.Unavailable, "no answer")
		}
		return nil
	}
	_, addr := f.serve(t, Options{Timeout: time.Hour, Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		hold(req)
		read()
	}}})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	c = dial(t, addr)
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	return c, release
}

// The last command of each script ends only when all earlier replies have been read.
func TestAFinishedReplyLeavesWhateverFollowsIt(t *testing.T) {
	t.Parallel()
	large := strings.Repeat("v", 3*flushBytes)
	for name, script := range map[string]string{
		"in its lane":             "GETDEL {a}1 => 'v'\nGETDEL {a}2 => $-1\nGETDEL {a}held => $-1",
		"a large one":             "GETDEL {a}large => '" + large + "'\nGETDEL {a}held => $-1",
		"a transaction's":         "MULTI => +OK\nINCR {a}n => +QUEUED\nPING => +QUEUED\nEXEC => [:1 +PONG]\nGETDEL {a}held => $-1",
		"in an earlier window":    "INCR a => :1\nINCR {b}held => :1",
		"a connection command's":  "PING => +PONG\nINCR {b}held => :1",
		"an error":                "SET refused 1 => -UNAVAILABLE no answer\nGET {b}held => $-1",
		"beside other writes":     "CS.ORDER SHARD => +OK\nINCR a => :1\nINCR c => :1\nINCR {b}held => :1",
		"beside a transaction":    "CS.ORDER SHARD => +OK\nINCR a => :1\nGETDEL {b}held => $-1",
		"beside plain reads":      "GET {a}1 => 'v'\nGET c => $-1\nGET {b}held => $-1",
		"beside quick reads":      "READONLY => +OK\nGET {a}1 => 'v'\nGET c => $-1\nGET {b}held => $-1",
		"before several shards":   "INCR a => :1\nMGET a {b}held => ['1' $-1]",
		"before a watch":          "INCR a => :1\nWATCH {a}held => +OK",
		"before a positions read": "CS.INCRBY a 1 => [:1 # #]\nCS.GET {a}held => [$-1 # # :0]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake()
			f.apply(put([]byte("{a}1"), []byte("v"))[0])
			f.apply(put([]byte("{a}large"), []byte(large))[0])
			c, release := heldUp(t, f)
			commands, patterns := splitScript(script)
			c.send(strings.Join(commands, "\r\n") + "\r\n")
			for i, command := range commands {
				if i == len(commands)-1 {
					release()
				}
				c.expect(command, c.receive(), patterns[i])
			}
		})
	}
}

// Each read makes those before it look overtaken, so none stands until it is repeated in its turn.
func TestQuickReadsOfBusyShardsAreAnsweredAsTheyGo(t *testing.T) {
	t.Parallel()
	const each = maxFlowRows/4 - 1
	f := newFake()
	var reads atomic.Int32
	var heard atomic.Bool
	_, addr := f.serve(t, Options{ReadOnly: true, Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		if req.Shard == shardOfA && !heard.Load() {
			reads.Add(1)
			time.Sleep(3 * replyDelay)
		}
		f.apply(put(shard.KeyIn(req.Shard, testShards), nil)[0])
		read()
	}}})
	c := dial(t, addr)
	c.send(strings.Repeat("CS.GET a\r\nCS.GET b\r\n", each))
	c.receiveMany(2)
	if heard.Store(true); reads.Load() >= each {
		t.Errorf("the first replies came after %d slow reads", reads.Load())
	}
	c.receiveMany(2*each - 2)
}

// The courier's writes stall, since the client reads nothing until it has sent all.
func TestAClientThatReadsLateGetsEachEarlyReplyOnce(t *testing.T) {
	t.Parallel()
	const slow, padding = 12, 200
	f, value := newFake(), strings.Repeat("v", shard.MaxValueBytes/2)
	var pipeline strings.Builder
	for i := range slow {
		f.apply(put(fmt.Appendf(nil, "{a}%d", i), fmt.Append(nil, i, value))[0])
		fmt.Fprintf(&pipeline, "GETDEL {a}%d\r\n", i)
	}
	pipeline.WriteString(strings.Repeat(encode("PING", "too", value[:100_000]), padding))
	f.intercept = func(*wire.Request) *wire.Refusal {
		time.Sleep(replyDelay)
		return nil
	}
	c := f.connect(t)
	if _, err := io.WriteString(c.Conn, pipeline.String()); err != nil {
		t.Fatal(err)
	}
	for i, got := range c.receiveMany(slow + padding) {
		if i < slow && got != fmt.Sprint("'", i, value, "'") || i >= slow && !strings.HasPrefix(got, "-ERR wrong number") {
			t.Fatalf("reply %d is %.20q", i, got)
		}
	}
}

func TestAFinishedReplyDoesNotWaitForTheHomes(t *testing.T) {
	t.Parallel()
	held, release := context.WithCancel(t.Context())
	defer release()
	_, addr := newFake().serve(t, Options{Homes: func(context.Context, shard.Region, route.Plan) (shard.Homes, *route.Error) {
		<-held.Done()
		return nil, nil
	}})
	c := dial(t, addr)
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	c.send("PING\r\nCS.HOMES\r\n")
	c.expect("PING", c.receive(), "+PONG")
}
