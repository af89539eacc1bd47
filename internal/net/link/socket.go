package link

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/cascade-kv/cascade/internal/net/poll"
)

// socket adds two things to a net.Conn: a write that never waits, and a read
// that holds no buffer while it waits. On plain TCP it makes the system calls itself.
type socket struct {
	net.Conn
	faulty  *faultyConn     // Not nil if faults apply.
	raw     syscall.RawConn // Not nil on plain TCP.
	polled  *poll.Socket    // Not nil if that has been adopted.
	instant tryWriter       // Not nil under TLS, or on an emulated long link.

	// The callbacks for raw are made once, and pass their values through these
	// fields, so that a frame allocates nothing.
	reading, writing transfer
	onRead, onWrite  func(fd uintptr) bool

	// Once borrowed, reads use fd, which their caller keeps open, and never wait.
	borrowed bool
	fd       uintptr

	impatient bool // A read of an adopted socket gives errNothingYet where it would wait.

	unusedBytes int // At the end of each buffer that it reads into.

	oneWay bool // Nothing is sent back, so TCP's acknowledgements travel alone.
	reads  uint8
}

// delayAcksEvery is in reads. The kernel ends the delay by itself after a quiet moment.
const delayAcksEvery = 16

// errNothingYet is the one error after which tls.Conn can go on reading.
var errNothingYet error = nothingYet{}

// nothingYet is a timeout to tls.Conn, which a deadline's own error can be told from.
type nothingYet struct{}

func (nothingYet) Error() string   { return "no input yet" }
func (nothingYet) Timeout() bool   { return true }
func (nothingYet) Temporary() bool { return true }

type transfer struct {
	buf []byte
	n   int
	err error
}

type tryWriter interface {
	TryWrite(p []byte) (int, error)
}

func newSocket(nc net.Conn) *socket {
	s := &socket{Conn: nc}
	if s.faulty, _ = nc.(*faultyConn); s.faulty != nil {
		nc = s.faulty.Conn
	}
	s.polled, _ = nc.(*poll.Socket)
	if _, plain := nc.(*net.TCPConn); plain || s.polled != nil {
		s.raw, _ = nc.(syscall.Conn).SyscallConn() // Without it the ordinary calls report the error.
		s.onRead, s.onWrite = s.readReady, s.writeReady
	}
	s.instant, _ = nc.(tryWriter)
	return s
}

// underFaults returns the connection under any faults.
func (s *socket) underFaults() net.Conn {
	if s.faulty != nil {
		return s.faulty.Conn
	}
	return s.Conn
}

// bottom returns the socket that makes s's system calls, or nil if there is none.
func (s *socket) bottom() *socket { return s.bottomOf(s.Conn) }

func (s *socket) bottomUnderFaults() *socket { return s.bottomOf(s.underFaults()) }

func (s *socket) bottomOf(nc net.Conn) *socket {
	if secure, ok := nc.(*secureConn); ok {
		s = secure.records.socket
	}
	if s.raw == nil {
		return nil
	}
	return s
}

// ended reports that the other end has closed, and that all it sent has been read.
func (s *socket) ended() (ended bool) {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) {
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			ended = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return ended
}

// wakeAt sets how many bytes must wait before the socket counts as readable.
func (s *socket) wakeAt(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { setOptionNow(fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, int32(bytes)) })
}

// tryWrite writes what it can at once. The rest of p must follow by Write.
func (s *socket) tryWrite(p []byte) (int, error) {
	switch {
	case s.faulty != nil && s.faulty.mute():
		return 0, nil
	case s.instant != nil:
		return s.instant.TryWrite(p)
	case s.raw == nil:
		return 0, nil
	}
	s.writing = transfer{buf: p}
	err := s.raw.Write(s.onWrite)
	if s.writing.buf = nil; err != nil {
		return 0, err
	}
	return s.writing.n, s.writing.err
}

func (s *socket) writeReady(fd uintptr) bool {
	switch n, err := poll.WriteNow(fd, s.writing.buf); {
	case err == nil:
		s.writing.n = n
	case !errors.Is(err, syscall.EAGAIN):
		s.writing.err = os.NewSyscallError("write", err)
	}
	return true
}

// readMore waits for bytes and appends them to buf, which is nil or has room.
func (s *socket) readMore(buf []byte) ([]byte, error) {
	if s.raw == nil {
		return s.readLayered(buf)
	}
	s.reading = transfer{buf: buf}
	var err error
	if !s.borrowed {
		err = s.raw.Read(s.onRead)
	} else if !s.readReady(s.fd) {
		err = errNothingYet
	}
	if buf, s.reading.buf = s.reading.buf, nil; err == nil {
		err = s.reading.err
	}
	if s.faulty != nil {
		if held := s.faulty.holdRead(); held != nil {
			err = held
		}
	}
	return buf, err
}

func (s *socket) readReady(fd uintptr) bool {
	buf := s.reading.buf
	if buf == nil {
		buf = borrow()
	}
	end := cap(buf) - s.unusedBytes
	n, err := poll.ReadNow(fd, buf[len(buf):end])
	switch {
	case errors.Is(err, syscall.EAGAIN):
		if s.reading.buf == nil {
			release(buf)
		}
		if s.impatient {
			s.reading.err = errNothingYet
		}
		return s.impatient
	case err != nil:
		s.reading.err = os.NewSyscallError("read", err)
	case n == 0:
		s.reading.err = io.EOF
	default:
		if s.reading.buf = buf[:len(buf)+n]; s.polled != nil && len(buf)+n == end {
			s.polled.LeftInput()
		}
		if s.reads++; s.oneWay && s.reads%delayAcksEvery == 0 {
			delayAcks(fd)
		}
	}
	return true
}

// readLayered reads through TLS or an emulated link. Both keep their own
// buffers, so waiting for a single byte costs no extra system call.
func (s *socket) readLayered(buf []byte) ([]byte, error) {
	if secure, ok := s.underFaults().(*secureConn); ok {
		secure.records.sparing = cap(buf) == scrapBytes
	}
	if buf == nil {
		var first [1]byte
		if _, err := io.ReadFull(s.Conn, first[:]); err != nil {
			return nil, err
		}
		return append(borrow(), first[0]), nil
	}
	n, err := io.ReadAtLeast(s.Conn, buf[len(buf):cap(buf)], 1)
	return buf[:len(buf)+n], err
}
