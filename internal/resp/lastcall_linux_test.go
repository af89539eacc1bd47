package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// redis-py would send all of the pipeline again if its end got no reply.
func TestAClosingServerAnswersTheRestOfAPipelineThatHasWritten(t *testing.T) {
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
	u.send("INCR a\r\n")
	go u.accept().serve()
	u.expect("its beginning", u.receive(), ":1")
	u.expect("its end", u.receive(), ":2")
	u.expectClosed()
}
