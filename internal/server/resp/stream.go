package resp

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	minReadBytes = 4 << 10
	maxReadBytes = 256 << 10 // Only one large command makes the buffer larger.

	// pacedBytes is the size of a paced stream's writes, and about what its socket holds unsent.
	pacedBytes = 32 << 10

	maxBacklogBytes       = maxSpoolBytes - 2*spoolChunkBytes
	maxServerBacklogBytes = 256 << 20
)

// offset counts the bytes that a client has sent.
type offset int64

// stream is a connection's bytes in and out. One goroutine uses it.
//
// Many clients send a whole pipeline before they read any reply. If the server
// just blocked in a write, both sides would wait for ever once the sockets are
// full. So while a write is stalled, a second goroutine moves input to a backlog.
// Keeping commands, and not their replies, means that its size follows the bytes
// received.
type stream struct {
	socket net.Conn
	buf    []byte // buf[start:] is received and not yet used.
	start  int
	filled bool // More input is probably waiting behind what the last fill took.
	loaded bool // buf is one command from a spool, and has a loan.

	received      offset        // Taken from the socket.
	next          []byte        // Came with the end of that command.
	replies       spool         // Written during a loan.
	backlog       spool         // The rescuer's, while there is one.
	chunkFilled   bool          // The last readAhead left no room, so TLS may hold more, which the kernel does not show.
	serverBacklog *atomic.Int64 // Bytes in all backlogs.
	toldOfStalls  bool          // The socket calls noteStall, and only for a write that waits.
	impatient     bool          // A read returns nothing where it would wait.
	// beforeWait, if set, is run by another goroutine once this one has to wait for the client. It is then cleared.
	beforeWait func()

	// These are for proof.go.
	seat  *seat
	run   int    // Bytes read since a read last emptied the socket.
	ended bool   // A read has met the end of the input.
	kept  []byte // The last byte of the replies so far, if it has not been sent.

	writeBegan atomic.Int64 // An Instant, or zero between writes.
	paced      bool         // See pace. It belongs to whoever has the floor.

	mu       sync.Mutex
	writing  bool
	watching bool          // A call of rescue is scheduled.
	rescuer  chan struct{} // Closed when the rescuer of the present write has stopped.
}

func (s *stream) unread() []byte { return s.buf[s.start:] }

// cursor returns the offset of what is unread.
func (s *stream) cursor() offset {
	return s.received - offset(len(s.unread())+s.aheadBytes())
}

// fill waits for more input. It moves what is unread. Only one large command
// makes the buffer grow past limit.
func (s *stream) fill(limit int) error {
	unread, size := s.unread(), cap(s.buf)
	switch {
	case size == 0 || size > min(2*limit, maxReadBytes) && len(unread) == 0:
		s.buf = make([]byte, 0, minReadBytes)
	case len(unread) == size:
		s.buf = make([]byte, 0, 2*size)
	case s.filled && 2*size <= limit:
		s.buf = make([]byte, 0, max(2*size, crowdedReadBytes))
	}
	s.buf, s.start = append(s.buf[:0], unread...), 0

	wasAhead := s.aheadBytes() > 0
	n, err := s.read(s.buf[len(s.buf):cap(s.buf)])
	s.buf = s.buf[:len(s.buf)+n]
	s.filled = len(s.buf) == cap(s.buf) || s.backlog.size() == 0 && s.socketHasMore(n, wasAhead)
	if n > 0 {
		return nil
	}
	return err
}

// aheadBytes returns how much input has been taken from the socket, and has yet to come into buf.
func (s *stream) aheadBytes() int { return len(s.next) + s.backlog.size() }

// socketHasMore follows a read of n bytes that left room. Only a small read of the socket itself shows that this is empty.
// Input that was read ahead ends wherever that reading was interrupted, and a read over TLS ends with the buffer of its records.
func (s *stream) socketHasMore(n int, wasAhead bool) bool {
	if s.run > 0 || wasAhead && s.chunkFilled {
		return true
	}
	return (wasAhead || n >= crowdedReadBytes) && link.Unread(s.socket) > 0
}

// read takes input from wherever the oldest is.
func (s *stream) read(p []byte) (n int, err error) {
	switch {
	case len(s.next) > 0:
		n = copy(p, s.next)
		s.next = s.next[n:]
	case s.backlog.size() > 0:
		n, err = s.backlog.take(p)
		s.serverBacklog.Add(int64(-n))
	default:
		n, err = s.readSocket(p)
		s.received += offset(n)
	}
	return n, err
}

// dropLoaded lets go of a command that came from a spool, and reports whether there was one.
func (s *stream) dropLoaded() bool {
	if !s.loaded {
		return false
	}
	s.buf, s.start, s.loaded = append(make([]byte, 0, minReadBytes), s.unread()...), 0, false
	return true
}

// sendSpooled writes the replies that were put aside.
func (s *stream) sendSpooled() error {
	defer s.replies.discard()
	chunk := make([]byte, min(s.replies.size(), 2*spoolChunkBytes))
	for s.replies.size() > 0 {
		n, err := s.replies.take(chunk)
		if err == nil {
			err = s.write(chunk[:n])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) send(replies []byte) error {
	s.mu.Lock()
	s.writing = true
	if s.mu.Unlock(); !s.toldOfStalls {
		s.watchWrite()
	}

	err := s.writeSocket(replies)

	s.mu.Lock()
	rescuer := s.rescuer
	s.writing, s.rescuer = false, nil
	s.mu.Unlock()
	if rescuer != nil {
		interruptRead(s.socket)
		<-rescuer
		_ = s.socket.SetDeadline(time.Time{})
	}
	return err
}

// writeSocket is for whoever has the floor.
func (s *stream) writeSocket(p []byte) (err error) {
	for len(p) > 0 && err == nil {
		piece := p
		if s.paced {
			piece = p[:min(len(p), pacedBytes)]
		}
		s.writeBegan.Store(int64(clock.Now()))
		_, err = s.socket.Write(piece)
		p = p[len(piece):]
	}
	s.writeBegan.Store(0)
	return err
}

// pace makes writes follow the client's reading. An invalidation then has little ahead of it in the socket,
// and writesSince can tell a slow reader from one that reads nothing.
func (s *stream) pace() {
	s.paced = true
	link.LimitUnsent(s.socket, pacedBytes)
}

// writesSince reports that one write has been in progress ever since a time. Any goroutine may call it.
func (s *stream) writesSince(at shard.Instant) bool {
	began := shard.Instant(s.writeBegan.Load())
	return began != 0 && began <= at
}

// noteStall is called by a write that is about to wait.
func (s *stream) noteStall() {
	s.passOn()
	s.watchWrite()
}

func (s *stream) passOn() {
	if next := s.beforeWait; next != nil {
		s.beforeWait = nil
		poll.Go(next)
	}
}

// watchWrite schedules rescue. The timer is left to run out, which costs less than one for each write.
func (s *stream) watchWrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.watching && s.rescuer == nil { // One write may stall many times, and the input has only one reader.
		s.watching = true
		time.AfterFunc(stallNotice, s.rescue)
	}
}

// rescue reads ahead for as long as the write in progress lasts, if there is one.
func (s *stream) rescue() {
	s.mu.Lock()
	if s.watching = false; !s.writing {
		s.mu.Unlock()
		return
	}
	stopped := make(chan struct{})
	defer close(stopped)
	s.rescuer = stopped
	s.mu.Unlock()

	_ = s.socket.SetWriteDeadline(time.Now().Add(stallLimit))
	chunk := make([]byte, spoolChunkBytes)
	for s.hasBacklogRoom() {
		if s.readAhead(chunk) != nil {
			return
		}
	}
}

func (s *stream) hasBacklogRoom() bool {
	return s.backlog.size() < maxBacklogBytes && s.serverBacklog.Load() < maxServerBacklogBytes && !s.backlog.failed()
}

// drain moves input to the backlog until the client pauses or ends, or has been waited for
// long enough. It reports false if the backlog filled first.
func (s *stream) drain() bool {
	defer func() { _ = s.socket.SetReadDeadline(time.Time{}) }()
	chunk := make([]byte, spoolChunkBytes)
	for waited := time.Duration(0); waited < maxDrainWait; {
		if s.backlog.size() > 0 && !s.hasBacklogRoom() {
			return false
		}
		began := time.Now()
		_ = s.socket.SetReadDeadline(began.Add(quietTime))
		n, err := s.readSocket(chunk)
		waited += time.Since(began)
		if _ = s.keep(chunk[:n]); err != nil { // If the backlog has failed, it has no more room.
			break
		}
	}
	return true
}

// gather moves input to the backlog for a time, unless the input ends first. It reports
// whether the backlog stayed below limit, and has room.
func (s *stream) gather(span time.Duration, limit int) bool {
	end := time.Now().Add(span)
	_ = s.socket.SetReadDeadline(end)
	defer func() { _ = s.socket.SetReadDeadline(time.Time{}) }()
	for chunk := make([]byte, spoolChunkBytes); s.backlog.size() < limit && s.hasBacklogRoom(); {
		if s.readAhead(chunk) != nil {
			return true
		}
	}
	time.Sleep(time.Until(end))
	return false
}

// arrives reports whether there is more input within a time, and keeps it for fill.
func (s *stream) arrives(within time.Duration) bool {
	if s.aheadBytes() == 0 {
		_ = s.socket.SetReadDeadline(time.Now().Add(within))
		_ = s.readAhead(make([]byte, minReadBytes))
		_ = s.socket.SetReadDeadline(time.Time{})
	}
	return s.aheadBytes() > 0
}

// readAhead moves input to the backlog. If an error lasts, fill meets it again.
func (s *stream) readAhead(chunk []byte) error {
	n, err := s.readSocket(chunk)
	if n > 0 {
		s.chunkFilled = n == len(chunk)
	}
	return cmp.Or(s.keep(chunk[:n]), err)
}

func (s *stream) keep(input []byte) error {
	s.received += offset(len(input))
	s.serverBacklog.Add(int64(len(input)))
	return s.backlog.add(input)
}

func (s *stream) close(l linger) {
	s.serverBacklog.Add(int64(-s.backlog.size()))
	s.backlog.discard()
	s.replies.discard()
	if len(s.kept) > 0 {
		_ = s.socket.SetWriteDeadline(time.Now().Add(lastReplyTime))
		_, _ = s.socket.Write(s.kept) // The connection ends either way.
	}
	l.hangUp(s.socket)
}

func interruptRead(socket net.Conn) { _ = socket.SetReadDeadline(time.Unix(1, 0)) }
