package resp

import (
	"errors"
	"net"
	"os"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A connection that is backed up (see backedup.go) shows that its client is still there by reading ahead
// until the input lets up. Where that never happens, it sends one byte of a reply, which a closed socket answers with a reset.

const (
	// heldByClientBytes is more than a client's kernel holds, so no hang-up lies behind as much. Linux allows 4 MiB by default.
	heldByClientBytes = 32 << 20
	// With swampedBytes in its backlog, a connection does not count on reading to the end of its input.
	swampedBytes = 4 << 20
)

var errUnproven = wire.Refuse(wire.Overloaded, "not attempted, because a later write has gone ahead, and the gateway has no room to read on and see whether this client still waits")

// claimWrites takes new flights of writes, and returns those that may now run, earlier ones included. The others
// stay in flow.unproven until a reply is at hand. With insist, or if no other flight could bring a reply, none stays.
func (c *conn) claimWrites(flights []*flight, insist bool) []*flight {
	if c.seat == nil {
		return flights
	}
	f := &c.flow
	tried := len(f.unproven) > 0
	if needProof := len(flights) > 0 && c.seat.claim(flights); !needProof && !tried {
		return flights
	}
	f.unproven = append(f.unproven, flights...)
	insist = insist || f.flights == len(f.unproven)
	if tried && !insist && len(c.out.Buf)+len(c.stream.kept) == 0 {
		return nil
	}
	failure := c.seekProof(insist)
	if failure == errUnproven && !insist {
		return nil
	}
	flights, f.unproven = f.unproven, nil
	c.seat.judge(flights, failure)
	return flights
}

// proveBeforeReplies comes before a write that may block for long. Other connections may be waiting for the unproven flights.
func (c *conn) proveBeforeReplies() {
	if len(c.flow.unproven) > 0 && len(c.out.Buf) > 0 {
		c.startWrites(nil, true)
	}
}

// seekProof returns nil if the client had not hung up when it was called, or only the network can be hiding that.
func (c *conn) seekProof(insist bool) *wire.Refusal {
	s, caller := &c.stream, link.CallerOf(c.stream.socket)
	wait, limit := hangUpWait(caller, 0), afterGap.bytes
	enough := s.received + offset(link.Unread(s.socket)) + heldByClientBytes
	// A client that leaves replies unread resets the connection when it closes.
	probed := c.done || caller.Full || c.sendOneByte()
	if !probed && insist {
		limit = maxBacklogBytes
	}
	for rounds, roomy := 0, true; ; rounds++ {
		c.seat.of.mu.Lock()
		letUp := c.seat.hasLetUp()
		c.seat.of.mu.Unlock()
		const roundsToLetUp = 3
		switch keptUp := link.Prompt(s.socket) == 0; {
		case c.done || s.ended || link.CallerOf(s.socket).Gone:
			return errOvertaken
		case letUp, s.received >= enough, probed && !roomy:
			return nil
		case keptUp && (probed && rounds >= roundsToLetUp || rounds >= int(longGap/wait)):
			return nil
		case !roomy, !probed && !insist && rounds >= roundsToLetUp:
			return errUnproven
		}
		c.pause()
		roomy = s.gather(wait, limit)
		c.presence.movedAt = clock.Now()
	}
}

// sendOneByte sends the next byte of the replies, and reports whether there was one. More could block.
func (c *conn) sendOneByte() bool {
	s, next := &c.stream, make([]byte, 1)
	var err error
	switch {
	case len(s.kept) > 0:
		next, s.kept = s.kept, nil
	case s.replies.size() > 0:
		_, err = s.replies.take(next)
	case len(c.out.Buf) > 0:
		next[0] = c.out.Buf[0]
		c.out.Buf = slices.Delete(c.out.Buf, 0, 1)
	default:
		return false
	}
	if err != nil || s.send(next) != nil {
		c.drop()
	}
	return true
}

// write sends replies. A gateway's connection that is swamped keeps their last byte for sendOneByte, or until the next reply.
func (s *stream) write(replies []byte) error {
	if len(s.kept) > 0 {
		replies, s.kept = append(s.kept, replies...), nil
	}
	if last := len(replies) - 1; s.seat != nil && last >= 0 && s.swamped() {
		replies, s.kept = replies[:last], []byte{replies[last]}
	}
	return s.send(replies)
}

// sendKept follows a batch, since the input that swamped the connection may bring no further reply.
func (c *conn) sendKept() {
	if s := &c.stream; len(s.kept) > 0 && !s.swamped() {
		c.sendOneByte()
	}
}

func (s *stream) swamped() bool {
	return !s.ended && (s.backlog.size() >= swampedBytes || !s.hasBacklogRoom() && link.Unread(s.socket) >= backedUpBytes)
}

// readSocket is the only reader of the socket. It tells a gateway's seat when the input is backed up.
func (s *stream) readSocket(p []byte) (int, error) {
	read := net.Conn.Read
	if s.impatient {
		read = link.ReadNow
	}
	if s.seat == nil {
		return read(s.socket, p)
	}
	if s.run >= backedUpBytes && !s.seat.backedUp.Load() {
		s.run = 0
	}
	if s.run < backedUpBytes {
		p = p[:min(len(p), backedUpBytes-s.run)]
	} else if link.Unread(s.socket) == 0 { // It may wait, and cease to count as backed up meanwhile.
		p = p[:min(len(p), backedUpBytes)]
	}
	n, err := read(s.socket, p)
	if s.run += n; n > 0 && s.run >= backedUpBytes {
		s.seat.backUp()
	}
	if n > 0 && n < len(p) {
		s.run = 0
	}
	s.ended = s.ended || err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	return n, err
}
