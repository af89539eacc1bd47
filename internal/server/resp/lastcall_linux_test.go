package resp

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// redis-py sends all of a pipeline again if its end gets no reply, and ioredis only that end.
func TestAClosingServerAnswersTheRestOfAPipelineThatWouldBeSentAgain(t *testing.T) {
	t.Parallel()
	for name, answered := range map[string]bool{"redis-py": true, "ioredis": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := newUnserved(t, Options{})
			u.fake.intercept = func(*wire.Request) *wire.Refusal {
				if !u.server.closing.Swap(true) {
					u.send("INCR a\r\n")
					eventually(t, "the rest has come", func() bool { return link.Prompt(u.socket) > 0 })
					interruptRead(u.socket)
				}
				return nil
			}
			u.send("CLIENT SETINFO LIB-NAME " + name + "\r\nINCR a\r\n")
			go u.accept().serve()
			if u.expect("its beginning", u.receiveMany(2)[1], ":1"); answered {
				u.expect("its end", u.receive(), ":2")
			}
			u.expectClosed()
		})
	}
}

func TestAClosingServerTakesTheRestOfACommandOnlyIfItHasBegun(t *testing.T) {
	t.Parallel()
	const command = "INCR a\r\n"
	for _, begun := range []string{"INC", ""} {
		u := newUnserved(t, Options{})
		node := u.accept()
		node.library = redisPy
		u.send(command + begun)
		eventually(t, "the beginning has come", func() bool { return link.Prompt(u.socket) == len(command+begun) })
		if !node.nextBatch() {
			t.Fatal("the beginning was not read")
		}
		node.stream.start, node.login.writing = len(command), true
		u.send(command[len(begun):])
		eventually(t, "the rest has come", func() bool { return link.Prompt(u.socket) > 0 })
		u.server.closing.Store(true)
		if taken := node.nextBatch(); taken != (begun != "") {
			t.Errorf("with %q in hand, the rest was taken: %v", begun, taken)
		}
	}
}

// A program with several threads pauses between the pieces of a pipeline.
func TestAClosingServerWaitsOnlyForAPipelineThatIsUnanswered(t *testing.T) {
	t.Parallel()
	u := newUnserved(t, Options{})
	node := u.accept()
	node.library, node.login.writing, node.stream.received = redisPy, true, 1
	if node.pipelineEnd() != 0 {
		t.Error("it takes the next pipeline")
	}
	u.send("INCR a\r\n")
	eventually(t, "a piece has come", func() bool { return link.Prompt(u.socket) > 0 })
	began := time.Now()
	if node.pipelineEnd(); time.Since(began) < quietTime {
		t.Errorf("it waited only %v", time.Since(began))
	}
}

func TestAStoppingServerSpendsNoTimeOnTheReadsBehindARefusedWrite(t *testing.T) {
	t.Parallel()
	u := newUnserved(t, Options{})
	u.server.backend.stopping.Store(true)
	u.send("CLIENT SETINFO LIB-NAME redis-py\r\nGET b\r\nINCR a\r\nGET b\r\nMGET a b\r\n")
	go u.accept().serve()
	u.expect("the read in front", u.receiveMany(2)[1], "$-1")
	for _, reply := range u.receiveMany(3) {
		u.expect("the rest", reply, "-UNAVAILABLE ... stopping")
	}
}
