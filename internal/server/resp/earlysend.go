package resp

import (
	"sync"
	"time"
)

// A client that hears nothing times out and sends its whole pipeline again. So no finished reply
// waits for long behind a later command. A flow sees to that by itself, and this file does for the commands
// that wait on the connection's own goroutine. See journal/prompt-replies.md.

// replyDelay is how long a finished reply may wait for others to share its packet.
const replyDelay = 100 * time.Millisecond

// earlySender sends a connection's finished replies while its goroutine waits for other nodes.
// For that time it owns the connection's output and its stream. Lanes touch neither.
type earlySender struct {
	enabled bool // The connection is being served.

	mu      sync.Mutex
	waiting bool // The connection's goroutine is.
	due     bool // A call of sendEarly is scheduled.
	failed  bool // A write has.
}

// await calls wait, which must use neither the output nor the stream.
func (c *conn) await(wait func()) {
	if c.subscriber != nil && !c.midReply {
		c.sendReplies()
		defer c.retakeFloor(c.lendFloor())
	}
	e := &c.early
	if !e.enabled || len(c.out.Buf) == 0 {
		wait()
		return
	}
	e.mu.Lock()
	e.waiting = true
	if !e.due { // The timer is left to run out, so that short waits add up.
		e.due = true
		time.AfterFunc(replyDelay, c.sendEarly)
	}
	e.mu.Unlock()

	wait()

	if !e.mu.TryLock() { // This is a wait for the client.
		c.presence.look()
		e.mu.Lock()
		c.presence.excuse()
	}
	defer e.mu.Unlock()
	e.waiting = false
	if e.failed {
		c.drop()
	}
}

func (c *conn) sendEarly() {
	e := &c.early
	e.mu.Lock()
	defer e.mu.Unlock()
	e.due = false
	if !e.waiting || e.failed {
		return
	}
	caller, _ := c.presence.ask() // That dates a hang-up, as dateHangUp does.
	// A borrower never waits for its client, and one that leaves replies unread needs no more.
	if c.held.loan.bytes > 0 || caller.Full {
		e.due = true
		time.AfterFunc(replyDelay, c.sendEarly)
		return
	}
	e.failed = c.stream.write(c.out.Buf) != nil
	c.out.Buf = c.out.Buf[:0]
}
