package resp

import (
	"errors"
	"os"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A connection whose flow is busy waits for its client's input and for its flights at once. The input may be further
// commands, or a hang-up. See wakeups.go for how a flight ends that wait.

// listen waits in receive for input, for the end of a flight, or until a time that is not zero. It reports
// whether input has arrived, and whether more may.
func (c *conn) listen(until shard.Instant, receive func() error) (arrived, more bool) {
	f, socket, began := &c.flow, c.stream.socket, clock.Now()
	if !c.closing() && !c.awaitInput(until) {
		c.presence.readAt = clock.Now()
		f.quiet += c.presence.readAt.Sub(began)
		return false, true
	}
	if until != 0 {
		_ = socket.SetReadDeadline(time.Now().Add(until.Sub(began)))
	}
	defer func() { _ = socket.SetReadDeadline(time.Time{}) }()
	if c.closing() { // After the deadline, which may have replaced that of Close.
		return false, false
	}
	if !f.setListening(true) {
		return false, true
	}
	c.pause()
	err := receive()
	f.setListening(false)
	c.presence.readAt = clock.Now()
	f.quiet += c.presence.readAt.Sub(began)
	if err == nil {
		f.quiet = 0
		return true, true
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return false, true
	}
	c.judgeHangUp(err)
	return false, false
}

// awaitInput is the wait of listen without a read, which spares a system call and an interruption for each
// flight. It reports whether a read should follow. That is so at once for a socket that package poll does not watch.
func (c *conn) awaitInput(until shard.Instant) bool {
	f, s := &c.flow, &c.stream
	f.inputCame.Store(false)
	if s.aheadBytes() > 0 || !link.Notify(s.socket, f.noteInput) {
		return true
	}
	c.pause()
	f.awaitNews(until)
	came := f.inputCame.Load()
	link.Forget(s.socket)
	return came
}

// readAheadDelay returns how long a wait for the flow may leave input in the socket. Only a read meets the end of TLS,
// and a gateway's other writes wait for a connection that has left. Otherwise gaveUp sees a hang-up in time.
func (c *conn) readAheadDelay() time.Duration {
	if c.presence.secure || c.seat != nil {
		return unreadTime
	}
	return longGap
}

// inputFits reports that receive would not put the command in hand aside, which must not be interrupted.
func (c *conn) inputFits() bool {
	size := cap(c.stream.buf)
	return len(c.stream.unread()) < size || size < crowdedReadBytes || c.held.input.raiseTo(2*size)
}
