package resp

import (
	"cmp"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A client such as redis-py sends its whole pipeline again if the connection closes before the last
// reply. So a server that is closing still answers the rest of a pipeline that has begun to write.
// It also lets an open transaction end, since its watches would be lost.

// packetBytes fit any link's packet. No library sends a smaller piece of a pipeline, except as its last.
const packetBytes = 1200

// lastCall is the input that a connection takes once its server is closing.
type lastCall struct {
	made  bool
	end   offset
	began shard.Instant // When the connection learned that it must close.

	pieceEnd offset // Where the input last ran out between two commands.
	// midway says that a pipeline has written, and that the network may be holding more of it.
	midway bool
	// wrote says that the connection has ever written.
	wrote bool
}

// noteJob comes before a job starts, since the rest of its batch may take long.
func (c *conn) noteJob(j *job) {
	if !c.login.writing && j.changes() {
		c.login.writing = true
		c.lastCall.wrote = true
	}
}

// notePiece follows a batch.
func (c *conn) notePiece() {
	l, s := &c.lastCall, &c.stream
	inCommand := len(s.unread()) > 0
	l.midway = (l.midway || c.login.writing) && (inCommand || s.cursor()-l.pieceEnd >= packetBytes) && c.library.resendsPipelines()
	if !inCommand {
		l.pieceEnd = s.cursor()
	}
}

// closingFor returns the time since a connection learned that it must close.
func (c *conn) closingFor() time.Duration {
	c.lastCall.began = cmp.Or(c.lastCall.began, clock.Now())
	return clock.Now().Sub(c.lastCall.began)
}

// waitedFor reports that a connection which must close has waited so long for input, or as long as the stop allows.
func (c *conn) waitedFor(limit time.Duration) bool {
	last := shard.Instant(c.server.lastInputAt.Load())
	return c.closingFor() >= limit || last != 0 && clock.Now() >= last
}

// awaitsExec reports that a connection which must close still serves a transaction with watches.
func (c *conn) awaitsExec() bool {
	return len(c.multi.watches) > 0 && !c.presence.killed.Load() && !c.waitedFor(lastCallTime)
}

// makeLastCall comes before a batch's last replies leave, so no input is yet in answer to them.
func (c *conn) makeLastCall() {
	if l := &c.lastCall; !c.done && !l.made && c.closing() && !c.awaitsExec() {
		l.end, l.made = c.pipelineEnd()
	}
}

// nextBatch waits for commands, and reports whether there are any to run.
func (c *conn) nextBatch() bool {
	s := &c.stream
	if !c.closing() {
		err := c.awaitBatch()
		if lostInput := s.buf == nil; err == nil || lostInput || !c.closing() {
			return err == nil
		}
	}
	if c.awaitRest() {
		return c.awaitBatch() == nil
	}
	c.makeLastCall()
	next := s.cursor() + offset(len(s.unread()))
	if c.troubles.fenced(next) && c.closingFor() < StopTime {
		c.lastCall.end = s.received // Without replies they would be sent again, and pass the write that failed.
	}
	if next >= c.lastCall.end {
		return false
	}
	interruptRead(s.socket) // All of it is in hand.
	return c.awaitBatch() == nil
}

// awaitRest reports whether more has come of a pipeline or a transaction that is known to be under way. That
// runs at once, since it may be the start of another, which must not wait until writes are refused.
func (c *conn) awaitRest() bool {
	l := &c.lastCall
	quiet := min(clock.Now().Sub(c.presence.movedAt), hiccupTime-quietTime) // The server itself may have stood still.
	for ; !l.made && (c.awaitsExec() || l.midway && quiet < hiccupTime); quiet += lastCallLook {
		if c.waitedFor(longLastCallTime) {
			break
		}
		gone := link.CallerOf(c.stream.socket).Gone
		if c.stream.arrives(lastCallLook) {
			return true
		} else if gone {
			break
		}
	}
	l.midway = false
	return false
}

// pipelineEnd takes in the rest of such a pipeline, and returns its end, or zero. Only silence
// shows that end: a client may have had replies to all that has come, and still be sending.
// It is not final if there is no room for the rest until some has run.
func (c *conn) pipelineEnd() (end offset, final bool) {
	l, s := &c.lastCall, &c.stream
	if !l.midway && (!c.login.writing || !c.library.resendsPipelines()) {
		return 0, true
	}
	s.passOn()
	for quiet := -lastCallLook; ; { // Close may cut one look short.
		silence, limit := quietTime, lastCallTime
		if l.midway {
			silence, limit = hiccupTime, longLastCallTime
		}
		if quiet >= silence {
			return s.received, true
		} else if c.waitedFor(limit) && quiet != -lastCallLook {
			c.server.warnOfCut.Do(func() {
				c.server.opts.Logger.Warn("closing a connection that is still sending, so its client may repeat writes", "client", s.socket.RemoteAddr())
			})
			return s.received, true
		}
		if (s.backlog.size() > maxBacklogBytes/2 || !s.hasBacklogRoom()) && !c.waitedFor(longLastCallTime) {
			l.midway = true
			return s.received, false
		}
		before := s.received
		if s.gather(lastCallLook, maxBacklogBytes); s.received == before {
			quiet += lastCallLook
		} else {
			quiet, l.midway = 0, l.midway || s.received-before >= packetBytes
		}
	}
}

// cut ends a connection whose time is up.
func (c *conn) cut() { _ = c.stream.socket.Close() }
