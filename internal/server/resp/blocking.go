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
	conn   *conn
	step   step
	waiter *waiting.Waiter // Nil unless it is in the room.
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
	if !b.try() {
		b.refuseAtClose()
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
	b.waiter, bad = c.server.waiters.Enter(id, wait, c.commandBytes, b.position, b.client())
	if bad != nil {
		if b.step.blockingPop {
			c.fenceAll(fenceBehind(bad))
		}
		c.fail(bad)
		return
	}
	b.retryUntil(deadline, id, call.Name)
}

// client describes the connection to the room. Only a subscriber sends anything while it is in there.
func (b *blocked) client() waiting.Client {
	client := waiting.Client{Wake: b.wake}
	if c := b.conn; c.subscriber != nil {
		client.Patience = stallNotice + time.Duration(c.server.commitTime.Load())
	}
	return client
}

// retryUntil tries a command of some name whenever the room calls it, until it has its reply.
func (b *blocked) retryUntil(deadline time.Time, id shard.ID, name string) {
	c := b.conn
	for calledAt := b.await(deadline); calledAt != 0; calledAt = b.await(deadline) {
		c.reviewLogin() // The token may have been withdrawn during the wait.
		if c.login.access == auth.None {
			b.leaveRoom(0)
			c.fail(c.denial(name))
			return
		}
		c.server.backend.session.Observe(id, calledAt) // A read must not ask a copy that has yet to hear of the change.
		if !b.try() {
			b.leaveRoom(0)
			b.awaitClose()
			return
		}
		if !b.empty {
			b.leaveRoom(0) // After an error. Otherwise takeReply has left.
			return
		}
		b.waiter.FoundEmpty(b.position)
	}
	b.leaveRoom(0)
	b.giveUp()
}

func (b *blocked) leaveRoom(poppedAt shard.Position) {
	if b.waiter != nil {
		b.waiter.Leave(poppedAt)
		b.waiter = nil
	}
}

// pin returns a call that means the same at every try. If it cannot, it has replied with why.
func (c *conn) pin(call command.Call) (_ command.Call, pinned bool) {
	if call.Has(command.Reads) || c.flow.mix.forwards {
		c.settle() // So that it shares no entry with the writes before it. A pop would share the fate of their messages.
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

// try writes the reply, unless the keys are empty. It does nothing if it would pop while the server stops.
func (b *blocked) try() (tried bool) {
	c := b.conn
	b.empty, b.position = false, 0
	if b.step.blockingPop {
		if !c.server.pops.enter() {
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
	b.await(time.Time{})
	b.giveUp()
}

// refuseAtClose is awaitClose for a pop that has had no try, so that a null reply might be untrue. A pipeline must still get all its replies.
func (b *blocked) refuseAtClose() {
	c := b.conn
	if c.onlyInHand() {
		b.awaitClose()
		return
	}
	c.settle()
	b.await(time.Time{})
	if !c.done {
		c.fenceAll(fenceBehind(errStopping))
		c.fail(errStopping)
	}
}

// takeReply leaves the room before it writes, since the client may be slow to take a large reply.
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
		b.leaveRoom(0)
		o.Ready(reply)
	default:
		b.position = r.position
		b.leaveRoom(r.position)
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

// await returns the position for which the room has called, or zero if it has not by a deadline, which may be zero. It reads ahead meanwhile,
// since any hang-up ends the connection, as in Redis. So nothing is popped for a client that is known to have left.
func (b *blocked) await(deadline time.Time) (calledAt shard.Position) {
	c, s := b.conn, &b.conn.stream
	c.pause()
	c.sendReplies()
	lent := c.lendFloor()
	b.setReading(true, deadline) // This may replace the interruption of a server that closes, so closing is asked afterwards.
	const firstChunkBytes = 64
	chunk := make([]byte, firstChunkBytes)
	for calledAt == 0 && !c.done && !c.closing() && (deadline.IsZero() || time.Now().Before(deadline)) {
		if b.waiter != nil {
			calledAt = b.waiter.CalledAt()
		}
		switch {
		case calledAt != 0:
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
	c.retakeFloor(lent)
	c.done = c.done || calledAt != 0 && link.CallerOf(s.socket).Gone
	c.presence.movedAt = clock.Now() // It has not stood still, but listened.
	c.presence.readAt = c.presence.movedAt
	c.presence.lateEnd = 0 // The client is known to wait, so the next try has all its time.
	c.stamp()
	if c.done {
		return 0
	}
	return calledAt
}
