package resp

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// redis-py sends all of a pipeline again if its end gets no reply, and ioredis only that end.
func TestAClosingServerAnswersTheRestOfAPipelineThatWouldBeSentAgain(t *testing.T) {
	t.Parallel()
	for name, answered := range map[string]bool{"redis-py": true, "unheard-of": true, "ioredis": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnserved(t, Options{})
			c := u.accept()
			u.fake.intercept = func(*wire.Request) *wire.Refusal {
				if !u.server.closing.Swap(true) {
					interruptRead(u.socket) // As Close does.
					eventually(t, "it has stopped reading", func() bool {
						c.flow.mu.Lock()
						defer c.flow.mu.Unlock()
						return !c.flow.listening
					})
					u.send("INCR a\r\n")
					eventually(t, "the rest has come", func() bool { return link.Prompt(u.socket) > 0 })
				}
				return nil
			}
			u.send("CLIENT SETINFO LIB-NAME " + name + "\r\nINCR a\r\n")
			go c.serve()
			if u.expect("its beginning", u.receiveMany(2)[1], ":1"); answered {
				u.expect("its end", u.receive(), ":2")
			}
			u.expectClosed()
		})
	}
}

// A program with several threads pauses between the pieces of a pipeline, also where a command ends.
func TestAClosingServerTakesTheRestOfAPipelineWhereverItWasCut(t *testing.T) {
	t.Parallel()
	const command = "INCR a\r\n"
	for _, begun := range []string{"INC", ""} {
		u := newUnserved(t, Options{})
		node := u.accept()
		u.send(command + begun)
		eventually(t, "the beginning has come", func() bool { return link.Prompt(u.socket) == len(command+begun) })
		if !node.nextBatch() {
			t.Fatal("the beginning was not read")
		}
		node.stream.start, node.login.writing = len(command), true
		u.send(command[len(begun):])
		eventually(t, "the rest has come", func() bool { return link.Prompt(u.socket) > 0 })
		if u.server.closing.Store(true); !node.nextBatch() {
			t.Errorf("with %q in hand, the rest was not taken", begun)
		}
	}
}

func TestAClosingServerWaitsForSilenceOnlyBehindAWrite(t *testing.T) {
	t.Parallel()
	node := newUnserved(t, Options{}).accept()
	node.stream.received = 1
	if end, _ := node.pipelineEnd(); end != 0 {
		t.Error("it takes more of a connection that has only read")
	}
	node.login.writing = true
	began := time.Now()
	if node.pipelineEnd(); time.Since(began) < quietTime {
		t.Errorf("it waited only %v", time.Since(began))
	}
}

// slowReads is a Router whose reads each take a while.
type slowReads struct{ Router }

func (r slowReads) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if req.IsRead() && clock.Sleep(ctx, 100*time.Millisecond) != nil {
		return route.Result{Err: &route.Error{Refusal: *wire.Refuse(wire.Unavailable, "no answer")}}
	}
	return r.Router.Do(ctx, req, plan)
}

func TestAClosingServerAnswersAPipelineThatOutlastsIt(t *testing.T) {
	t.Parallel()
	const reads = 300
	for _, read := range []string{"CS.SCAN {b}", "GET b\r\nPING", "MGET a b", "GET b\r\nINCR a"} {
		t.Run(read, func(t *testing.T) {
			t.Parallel()
			f := newFake()
			f.ownCopy = wire.NoCopy
			s, addr := f.serve(t, Options{Router: slowReads{f}, Timeout: time.Second})
			c, pipeline := dial(t, addr), "INCR a\r\n"+strings.Repeat(read+"\r\nPING\r\n", reads/2)
			c.send("CLIENT SETINFO LIB-NAME redis-py\r\n" + pipeline)
			eventually(t, "the write has committed", func() bool { return f.Applied(shardOfA) > 0 })
			go s.Close()
			replies := c.receiveMany(1 + strings.Count(pipeline, "\n"))
			c.expect("the pipeline", strings.Join(replies, " "), "+OK :1 ... -UNAVAILABLE ... +PONG")
			counted := slices.DeleteFunc(replies, func(reply string) bool { return reply[0] != ':' })
			f.locked(func() { f.ownCopy = wire.OK })
			f.connect(t).play(fmt.Sprintf("GET a => '%d'", len(counted)))
			c.expectClosed()
		})
	}
}

// stopAfter serves a connection, and has its server begin to close once it has answered some input.
func stopAfter(t *testing.T, opts Options, input string, replies int) unserved {
	u := newUnserved(t, opts)
	u.send(input)
	eventually(t, "the input has come", func() bool { return link.Prompt(u.socket) == len(input) })
	go u.accept().serve()
	u.receiveMany(replies)
	u.server.closing.Store(true)
	interruptRead(u.socket)
	return u
}

func TestAClosingServerWaitsOutAHiccupInAPipeline(t *testing.T) {
	t.Parallel()
	large := "SET {a}k " + strings.Repeat("v", packetBytes) + "\r\n"
	for _, gateway := range []bool{false, true} {
		for first, rest := range map[string]string{"INCR a\r\nPING\r\nGE": "T a\r\n", "INCR a\r\n" + large: "GET a\r\n"} {
			u := stopAfter(t, Options{Gateway: gateway}, first, 2)
			time.Sleep(3 * quietTime)
			u.send(rest)
			u.expect("its end", u.receive(), "'1'")
			u.expectClosed()
		}
	}
}

func TestAClosingServerTakesAPipelineFromASlowLink(t *testing.T) {
	t.Parallel()
	large := "SET a " + strings.Repeat("v", packetBytes) + "\r\n"
	u, sent := stopAfter(t, Options{}, large, 1), 0
	for began := time.Now(); time.Since(began) < 2*lastCallTime; time.Sleep(lastCallLook) {
		u.send(large)
		sent++
	}
	u.receiveMany(sent)
	u.expectClosed()
}

func TestAClosingServerWaitsForTheExecOfAnOpenWatch(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		u := stopAfter(t, Options{Gateway: gateway}, "CLIENT SETINFO LIB-NAME ioredis\r\nWATCH a\r\n", 2)
		time.Sleep(lastCallLook)
		u.play("GET a => $-1")
		u.playAtOnce(setInMulti("a") + "[+OK]")
		u.expectClosed()
	}
	stopAfter(t, Options{}, "WATCH a\r\n", 1).expectClosed()
}

func TestAClosingServerCountsSilenceFromTheLastReply(t *testing.T) {
	t.Parallel()
	node := newUnserved(t, Options{}).accept()
	socket := &countedReads{Conn: node.stream.socket}
	node.stream.socket, node.lastCall.midway, node.presence.movedAt = socket, true, clock.Now().Add(-hiccupTime)
	if node.awaitRest(); socket.reads == 0 || socket.reads > int(quietTime/lastCallLook) {
		t.Errorf("it looked %d times for the rest of a pipeline that had long ended", socket.reads)
	}
}

type countedReads struct {
	net.Conn
	reads int
}

func (c *countedReads) Read(p []byte) (int, error) {
	c.reads++
	return c.Conn.Read(p)
}

// The first wait is for a pipeline to go on, and the second for its end.
func TestAClosingServersOwnWaitsLeaveTimeToWrite(t *testing.T) {
	if waits := 2 * (hiccupTime + lastCallLook); closingWriteTime <= waits {
		t.Errorf("writes start for %v, but may be held for %v", closingWriteTime, waits)
	}
}

// ioredis would send those that get no reply to the next server, where they would run.
func TestAClosingServerRefusesEveryWriteBehindOneThatItHasRefused(t *testing.T) {
	t.Parallel()
	const writes = 1000 // Several batches.
	for _, gateway := range []bool{false, true} {
		u, input := newUnserved(t, Options{Gateway: gateway}), "CLIENT SETINFO LIB-NAME ioredis\r\n"+strings.Repeat("SET a 1234567890\r\n", writes)
		u.send(input)
		eventually(t, "the input has come", func() bool { return link.Prompt(u.socket) == len(input) })
		node := u.accept()
		if err := node.receive(); err != nil {
			t.Fatal(err)
		}
		u.server.closing.Store(true)
		u.server.backend.stopping.Store(true)
		go func() {
			node.logOut()
			node.runBatch()
			node.serveBatches(node.finishBatch())
		}()
		u.expect("the last write", u.receiveMany(1 + writes)[writes], "-UNAVAILABLE ...")
		u.expectClosed()
	}
}

func TestAClosingServerTakesAFullBacklogForNoSilence(t *testing.T) {
	t.Parallel()
	u := newUnserved(t, Options{})
	node := u.accept()
	u.server.backlogBytes.Store(maxServerBacklogBytes)
	u.server.closing.Store(true)
	u.send("INCR a\r\n")
	eventually(t, "the rest has come", func() bool { return link.Prompt(u.socket) > 0 })
	node.login.writing = true
	if node.makeLastCall(); !node.nextBatch() {
		t.Error("the rest of the pipeline was not taken")
	}
}
