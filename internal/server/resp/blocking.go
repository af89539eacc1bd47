package resp

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/waiting"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A command that blocks is an ordinary write or read, which is tried again whenever the server's waiting.Room calls it.
// Each try has an id of its own, and is settled before the next. So at most one of them pops, whatever fails meanwhile.

const (
	// waitersShare is the part of the memory for blocked commands.
	waitersShare = 16
	// fullLook is how often a blocked connection looks for news if it cannot wait in a read, because its backlog is full.
	fullLook = 10 * time.Millisecond
)

// blocked is a connection's command that blocks.
type blocked struct {
	conn *conn
	step step
	// What came of the last try. Both are zero after an error.
	empty    bool
	position shard.Position

	mu      sync.Mutex
	reading bool // A call must interrupt the connection's read.
}

// block starts a command that has command.Blocks. The commands behind it wait, as in Redis.
func (c *conn) block(a args) {
	call, bad := c.callOf(lookUp(a[0]), a.clone())
	if bad != nil {
		c.fail(bad)
		return
	}
	if !call.MayWait() {
		c.startStep(new(c.commandStep(call)))
		return
	}
	began := clock.Now()
	call, pinned := c.pin(call)
	if !pinned {
		return
	}
	b := &blocked{conn: c, step: c.commandStep(call)}
	b.step.reply, b.step.blockingPop = b.takeReply, len(b.step.ops) > 0
	if !b.try(!c.onlyInHand()) { // A pipeline must get all its replies, and a null one would be untrue without a try.
		b.awaitClose()
		return
	}
	if !b.empty {
		return
	}
	wait, deadline := call.Wait(), time.Time{}
	if wait.Timeout != 0 {
		deadline = time.Now().Add(wait.Timeout - clock.Now().Sub(began))
	}
	c.excusePoll()
	c.unload()
	c.sendReplies() // Before it can be called, since a client may be slow to take them.
	id, _ := b.step.home(c.server.opts.Shards)
	w, bad := c.server.waiters.Enter(id, wait, c.commandBytes, b.position, b.wake)
	if bad != nil {
		if b.step.blockingPop {
			c.fenceAll(fenceBehind(bad))
		}
		c.fail(bad)
		return
	}
	for b.await(w, deadline) {
		c.reviewLogin() // The token may have been withdrawn during the wait.
		if c.login.access == auth.None {
			w.Leave(0)
			c.fail(c.denial(call.Name))
			return
		}
		c.server.backend.session.Observe(id, w.CalledAt()) // A read must not ask a copy that has yet to hear of the change.
		if !b.try(false) {
			w.Leave(0)
			b.awaitClose()
			return
		}
		if !b.empty {
			w.Leave(b.position)
			return
		}
		w.FoundEmpty(b.position)
	}
	w.Leave(0)
	b.giveUp()
}

// pin returns a call that means the same at every try. If it cannot, it has replied with why.
func (c *conn) pin(call command.Call) (_ command.Call, pinned bool) {
	if call.Has(command.Reads) {
		c.settle() // So that it shares no entry with the writes before it.
	}
	query, needed := call.Pinning()
	if !needed {
		return call, true
	}
	s := c.commandStep(query)
	s.reply = func(_ *output, r *result) { call, pinned = call.Pinned(r.rows[0].Value), true }
	c.startStep(&s)
	c.settle()
	return call, pinned
}

// try writes the reply, unless the keys are empty. It does nothing if it would pop while the server stops, unless it must.
func (b *blocked) try(must bool) (tried bool) {
	c := b.conn
	b.empty, b.position = false, 0
	if b.step.blockingPop {
		if !c.server.pops.enter(must) {
			return false
		}
		defer func() { c.server.pops.leave(!b.empty && b.position != 0) }()
	}
	c.startStep(&b.step)
	c.settle()
	return true
}

// awaitClose holds a pop that a stopping server will not make. To close at once would make a worker drop its other connections too.
func (b *blocked) awaitClose() {
	b.await(nil, time.Time{})
	b.giveUp()
}

func (b *blocked) takeReply(o *output, r *result) {
	reads, reply := b.step.queries != nil, r.replyOf(0)
	if reads {
		reply = r.rows[0].Value
	}
	switch b.empty = command.IsNull(reply); {
	case b.empty && (r.unlogged || reads):
		b.position = r.position
	case b.empty:
		b.position = r.position - 1 // Another client's push may follow the try in their shared entry.
	case reads || len(reply) > 0 && reply[0] == '-':
		o.Ready(reply)
	default:
		b.position = r.position
		replyCommand(o, r)
	}
}

// giveUp ends a wait that has brought nothing. A connection that must close does so without a reply, as in
// Redis, unless its client would then send other commands again too.
func (b *blocked) giveUp() {
	c := b.conn
	if c.closing() && c.onlyInHand() {
		c.done = true
	}
	if !c.done {
		c.out.Null('*')
	}
}

func (b *blocked) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.reading {
		interruptRead(b.conn.stream.socket)
	}
}

func (b *blocked) setReading(on bool, deadline time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reading = on
	_ = b.conn.stream.socket.SetReadDeadline(deadline)
}

// await reports whether the room has called the waiter, if there is one, before a deadline, which may be zero. It reads ahead meanwhile,
// since any hang-up ends the connection, as in Redis. So nothing is popped for a client that is known to have left.
func (b *blocked) await(w *waiting.Waiter, deadline time.Time) (called bool) {
	c, s := b.conn, &b.conn.stream
	c.pause()
	c.sendReplies()
	lent := c.lendFloor()
	b.setReading(true, deadline) // This may replace the interruption of a server that closes, so closing is asked afterwards.
	const firstChunkBytes = 64
	chunk := make([]byte, firstChunkBytes)
	for !called && !c.done && !c.closing() && (deadline.IsZero() || time.Now().Before(deadline)) {
		switch called = w != nil && w.CalledAt() != 0; {
		case called:
		case s.backlog.size() >= afterGap.bytes || !s.hasBacklogRoom():
			time.Sleep(fullLook)
			c.done = link.CallerOf(s.socket).Gone
		default:
			err := s.readAhead(chunk)
			c.done = err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
			if err == nil && len(chunk) < spoolChunkBytes {
				chunk = make([]byte, 2*len(chunk))
			}
		}
	}
	b.setReading(false, time.Time{})
	c.done = c.done || called && link.CallerOf(s.socket).Gone
	c.presence.movedAt = clock.Now() // It has not stood still, but listened.
	c.presence.readAt = c.presence.movedAt
	c.presence.lateEnd = 0 // The client is known to wait, so the next try has all its time.
	c.retakeFloor(lent)
	c.stamp()
	return called && !c.done
}
