package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Socket is a TCP connection that the runtime does not watch. It is a net.Conn and a syscall.Conn.
// Only Close frees its descriptor.
type Socket struct {
	fd            int
	local, remote net.Addr
	pace          Pace
	writing       sync.Mutex // Keeps the bytes of one Write together.
	onStall       func()
	atOnce        func()

	mu      sync.Mutex
	in, out direction
	resume  func() // Not nil while it is parked.
	users   int32  // System calls in progress. The last one closes fd, if the Socket is closed.
	closed  bool
	ended   bool // By the other end, of which no second event tells.
	urgent  bool // It has had urgent data. A read stops at such a byte, so a short one does not show that no input is left.
	habit   habit
}

// direction is the reading or the writing side of a Socket.
type direction struct {
	deadline time.Time
	changed  chan struct{} // Nil unless a goroutine waits.
	ready    bool          // A system call may get further than the last one did.

	// For InputSince. Nothing came before these that makes it ready, or that the last system call met.
	readySince, triedSince shard.Instant
}

func (d *direction) wake() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// Park reports whether a read would wait. If so, the reader must leave the Socket alone: a worker calls
// resume once there is input, or the connection ends or gets a read deadline. That call may block.
func (s *Socket) Park(resume func()) bool { return s.Notify(func() { Go(resume) }) }

// Notify is Park with no worker. The loop itself calls ready, which must neither block nor use the Socket. It is for Turns.Add.
func (s *Socket) Notify(ready func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.urgent && !s.in.ready {
		s.in.ready, s.in.readySince = true, s.in.triedSince
	}
	if s.closed || s.ended || !s.in.deadline.IsZero() || s.in.ready && s.hasInput() {
		return false
	}
	s.in.ready, s.resume = false, ready
	return true
}

func (s *Socket) hasInput() bool {
	var first [1]byte
	_, err := receiveNow(uintptr(s.fd), first[:], syscall.MSG_PEEK)
	return !errors.Is(err, syscall.EAGAIN)
}

// LeftInput must follow a read by way of SyscallConn that has filled its buffer, since no event tells of the rest.
func (s *Socket) LeftInput() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in.ready, s.in.readySince = true, s.in.triedSince
}

// Forget takes back a Notify, so that the reader may use the Socket again. Its call may be under way already.
func (s *Socket) Forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resume = nil
}

// unpark needs mu.
func (s *Socket) unpark() {
	if s.resume != nil {
		s.resume()
		s.resume = nil
	}
}

// retry calls try until it reports true, and between calls waits for the direction to be ready.
func (s *Socket) retry(d *direction, try func(fd uintptr) bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
			return os.ErrDeadlineExceeded
		}
		d.triedSince = d.since()
		if d.ready = false; s.use(try) {
			return nil
		}
		if !d.ready && !s.closed {
			s.await(d)
		}
	}
}

// use needs mu, and gives it up meanwhile.
func (s *Socket) use(call func(fd uintptr) bool) bool {
	s.users++
	s.mu.Unlock()
	done := call(uintptr(s.fd))
	s.mu.Lock()
	if s.users--; s.users == 0 && s.closed {
		s.free()
	}
	return done
}

// await needs mu, and gives it up meanwhile.
func (s *Socket) await(d *direction) {
	if d.changed == nil {
		d.changed = make(chan struct{})
	}
	var timeUp <-chan time.Time
	if !d.deadline.IsZero() {
		timeUp = time.After(time.Until(d.deadline))
	}
	changed := d.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-changed:
	case <-timeUp:
	}
}

func (s *Socket) Read(p []byte) (int, error) { return s.read(p, true) }

// ReadNow is Read, but returns no bytes and no error where that would wait.
func (s *Socket) ReadNow(p []byte) (int, error) { return s.read(p, false) }

func (s *Socket) read(p []byte, patient bool) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	stopped := s.retry(&s.in, func(fd uintptr) bool {
		n, err = ReadNow(fd, p)
		return !patient || !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case stopped != nil:
		return 0, s.failure("read", stopped)
	case errors.Is(err, syscall.EAGAIN):
		return 0, nil
	case err != nil:
		return 0, s.failure("read", os.NewSyscallError("read", err))
	case n == 0:
		return 0, io.EOF
	case n == len(p):
		s.LeftInput()
	}
	return n, nil
}

func (s *Socket) Write(p []byte) (written int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	stopped := s.retry(&s.out, func(fd uintptr) bool {
		for err = nil; written < len(p) && err == nil; {
			var n int
			n, err = WriteNow(fd, p[written:])
			written += n
		}
		stalled := errors.Is(err, syscall.EAGAIN)
		if stalled && s.onStall != nil {
			s.onStall()
		}
		return !stalled
	})
	if stopped != nil {
		return written, s.failure("write", stopped)
	}
	return written, s.failure("write", os.NewSyscallError("write", err))
}

// AllowAtOnce lets the loop call serve on its own goroutine, in place of whatever Park or Notify was given. serve must
// not block, and so leaves the rest to Go, or parks the Socket again. This must come before the first Park.
func (s *Socket) AllowAtOnce(serve func()) { s.atOnce = serve }

// OnStall has Write make a call whenever it is about to wait. It must come before any Write.
func (s *Socket) OnStall(call func()) { s.onStall = call }

// failure words an error, or nil, as package net does.
func (s *Socket) failure(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: s.local, Addr: s.remote, Err: err}
}

// CloseWrite lets the other end read to an end of file.
func (s *Socket) CloseWrite() (err error) {
	if closed := (rawSocket{s}).Control(func(fd uintptr) { err = syscall.Shutdown(int(fd), syscall.SHUT_WR) }); closed != nil {
		err = closed
	}
	return s.failure("close", err)
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure("close", net.ErrClosed)
	}
	if s.closed = true; s.users == 0 {
		s.free()
	}
	s.in.wake()
	s.out.wake()
	s.unpark()
	return nil
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.local }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remote }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(t time.Time) error { return s.setDeadline(t, &s.in, &s.out) }

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(t time.Time) error { return s.setDeadline(t, &s.in) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(t time.Time) error { return s.setDeadline(t, &s.out) }

func (s *Socket) setDeadline(t time.Time, directions ...*direction) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure("set", net.ErrClosed)
	}
	for _, d := range directions {
		d.deadline = t
		d.wake()
	}
	if !s.in.deadline.IsZero() {
		s.unpark()
	}
	return nil
}

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

type rawSocket struct{ s *Socket }

func (r rawSocket) Read(try func(fd uintptr) bool) error  { return r.s.retry(&r.s.in, try) }
func (r rawSocket) Write(try func(fd uintptr) bool) error { return r.s.retry(&r.s.out, try) }

func (r rawSocket) Control(call func(fd uintptr)) error {
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	if r.s.closed {
		return net.ErrClosed
	}
	r.s.use(func(fd uintptr) bool { call(fd); return true })
	return nil
}
