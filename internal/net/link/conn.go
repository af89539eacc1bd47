package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// MaxBacklogBytes is the most that a Conn keeps for a peer that does not
	// read. Send closes the connection rather than pass it.
	MaxBacklogBytes = 4 * wire.MaxFrameBytes

	lengthBytes = 4
	chunkBytes  = 64 << 10
)

var (
	// ErrFrameTooLarge reports a frame above wire.MaxFrameBytes.
	ErrFrameTooLarge = errors.New("frame too large")
	// ErrBacklog reports a connection closed because the other end did not read.
	ErrBacklog = errors.New("the other end is not reading")
)

// Connections borrow chunks only while they hold bytes, so idle ones are small.
type chunk = [chunkBytes]byte

var chunks = sync.Pool{New: func() any { return new(chunk) }}

// largeChunk holds a frame that has just outgrown a chunk, as a busy client's answers often do.
type largeChunk = [4 * chunkBytes]byte

var largeChunks = sync.Pool{New: func() any { return new(largeChunk) }}

// fullChunk holds a frame that its sender has filled. A gateway gets many of those.
type fullChunk = [wire.FullFrameBytes + len(largeChunk{})]byte

var fullChunks = sync.Pool{New: func() any { return new(fullChunk) }}

func borrow() []byte { return chunks.Get().(*chunk)[:0] }

// release takes a slice that starts where borrow's did. It ignores others.
func release(b []byte) {
	switch cap(b) {
	case scrapBytes:
		scraps.Put((*scrap)(b[:cap(b)]))
	case chunkBytes:
		chunks.Put((*chunk)(b[:cap(b)]))
	case len(largeChunk{}):
		largeChunks.Put((*largeChunk)(b[:cap(b)]))
	case len(fullChunk{}):
		fullChunks.Put((*fullChunk)(b[:cap(b)]))
	}
}

// Conn carries length-prefixed frames. One goroutine at a time may call
// ReadFrame and Buffered. Everything else is safe from any goroutine.
type Conn struct {
	socket  *socket
	limit   int // The largest frame.
	welcome Welcome

	in    []byte // Received bytes, of which in[taken:] are not yet returned.
	taken int

	arrivingAt atomic.Int64

	serve    func() (more bool) // See Attend.
	begin    func() (done bool) // See AttendAtOnce.
	thick    bool               // The last read took more than thinBytes.
	deferred []func()

	heldIn, heldOut holding // The reader's, and under mu.

	mu       sync.Mutex
	out      [][]byte // Chunks waiting for the socket.
	written  int      // How much of out[0] the socket has taken.
	backlog  int
	sent     int64
	draining bool          // A goroutine owns the socket's writing side.
	progress chan struct{} // If not nil, closed when backlog falls or err is set.
	err      error         // Why Send no longer works.
	closed   bool
}

// NewConn frames a connection whose handshake is over.
func NewConn(nc net.Conn) *Conn { return &Conn{socket: newSocket(nc), limit: wire.MaxFrameBytes} }

// RemoteAddr returns the address of the other end.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// ReadFrame waits for the next frame, which is valid until a call that finds none
// Buffered. After an error the caller must Close.
func (c *Conn) ReadFrame() ([]byte, error) {
	for {
		size := c.nextSize()
		if size > int64(lengthBytes+c.limit) {
			return nil, fmt.Errorf("%w: %d bytes declared, limit %d", ErrFrameTooLarge, size-lengthBytes, c.limit)
		}
		if rest := c.in[c.taken:]; int64(len(rest)) >= size {
			c.taken += int(size)
			return rest[lengthBytes:size:size], nil
		}
		if size > lengthBytes {
			c.arrivingAt.Store(int64(clock.Now()))
		}
		if !c.makeRoom(int(size)) {
			return nil, io.EOF
		}
		if c.in == nil && (c.heldIn.lacksPlaces() || c.heldIn.hasLine()) {
			c.in = borrowScrap()
		}
		var err error
		if c.in, err = c.socket.readMore(c.in); err != nil {
			return nil, c.explain(err)
		}
		c.thick = len(c.in) > thinBytes
		if c.spareChunk(); cap(c.in) <= chunkBytes {
			c.accountForInput(0)
		} else {
			c.heldIn.noteArrived(len(c.in))
		}
	}
}

// Buffered reports whether a whole frame is at hand, so that ReadFrame will not wait.
func (c *Conn) Buffered() bool { return int64(len(c.in)-c.taken) >= c.nextSize() }

func (c *Conn) midFrame() bool { return len(c.in) > c.taken }

// nextSize returns the bytes that the next frame is known to need.
func (c *Conn) nextSize() int64 {
	if rest := c.in[c.taken:]; len(rest) >= lengthBytes {
		return lengthBytes + int64(binary.BigEndian.Uint32(rest))
	}
	return lengthBytes
}

// makeRoom drops the frames already returned. A frame that is too large for a chunk
// is charged for its whole size, and gets a buffer of that size, once. It reports
// false if Holdings has hung up instead.
func (c *Conn) makeRoom(size int) bool {
	old, rest := c.in, c.in[c.taken:]
	switch {
	case len(rest) == 0:
		c.in = nil
		release(old)
	case len(old) == scrapBytes && cap(old) == scrapBytes && size <= chunkBytes && (c.taken == 0 || c.heldIn.takePlace()):
		if !c.heldIn.awaitPlace() {
			return false
		}
		c.in = append(borrow(), rest...)
		release(old)
	case len(rest) == cap(old):
		capacity := c.capacityFor(size)
		if !c.heldIn.grow(capacity) {
			return false
		}
		c.in = append(largerBuffer(capacity), rest...)
		release(old)
	case c.taken > 0:
		c.in = old[:copy(old, rest)]
	}
	c.accountForInput(c.taken)
	c.taken = 0
	return true
}

// capacityFor returns the size of the buffer for a frame of more than a chunk.
// Under a bound, it is a pool's only if the frame nearly fills that.
func (c *Conn) capacityFor(size int) int {
	for _, pooled := range [...]int{len(largeChunk{}), len(fullChunk{})} {
		if size <= pooled && (c.heldIn.all == nil || size >= pooled/4*3) {
			return pooled
		}
	}
	return size
}

func largerBuffer(capacity int) []byte {
	switch capacity {
	case len(largeChunk{}):
		return largeChunks.Get().(*largeChunk)[:0]
	case len(fullChunk{}):
		return fullChunks.Get().(*fullChunk)[:0]
	}
	return make([]byte, 0, capacity)
}

// explain finds the cause of a failed read. The kernel reports a timeout once, to
// the reader or the writer, and the other sees an end of file or a broken pipe.
func (c *Conn) explain(readErr error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil && !errors.Is(readErr, syscall.ETIMEDOUT) {
		return c.err
	}
	return readErr
}

// Send writes or copies the frame, and never blocks. Any error but
// ErrFrameTooLarge means that the connection is finished.
func (c *Conn) Send(frame []byte) error { return c.send(nil, nil, frame) }

// send writes earlier frames, which have their lengths, and then a frame in two parts.
func (c *Conn) send(earlier, prefix, frame []byte) error {
	size := len(prefix) + len(frame)
	if size > c.limit {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, size, c.limit)
	}
	var length [lengthBytes]byte
	binary.BigEndian.PutUint32(length[:], uint32(size))
	return c.put(earlier, length[:], prefix, frame)
}

// put writes or copies bytes that make up whole frames.
func (c *Conn) put(parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && c.backlog+size > MaxBacklogBytes {
		c.closeLocked(ErrBacklog)
	}
	if c.err != nil {
		return c.err
	}
	for _, part := range parts {
		c.enqueue(part)
	}
	for !c.draining && c.backlog > 0 {
		pending := c.out[0][c.written:]
		n, err := c.socket.tryWrite(pending)
		if c.advance(n, err); err == nil && n < len(pending) {
			c.draining = true
			go c.drain()
		}
	}
	c.heldOut.note(c.backlog, 0)
	return c.err
}

func (c *Conn) enqueue(p []byte) {
	c.backlog += len(p)
	c.sent += int64(len(p))
	for len(p) > 0 {
		if len(c.out) == 0 || len(c.out[len(c.out)-1]) == chunkBytes {
			c.out = append(c.out, borrow())
		}
		tail := &c.out[len(c.out)-1]
		n := min(len(p), chunkBytes-len(*tail))
		*tail, p = append(*tail, p[:n]...), p[n:]
	}
}

// advance records the outcome of a write from out[0].
func (c *Conn) advance(n int, err error) {
	defer c.notify()
	if err != nil {
		if c.out, c.written, c.backlog = nil, 0, 0; c.err == nil {
			c.err = err
		}
		return
	}
	c.backlog -= n
	if c.written += n; c.written == len(c.out[0]) {
		release(c.out[0])
		last := copy(c.out, c.out[1:])
		c.out[last] = nil
		c.out, c.written = c.out[:last], 0
	}
}

func (c *Conn) notify() {
	if c.progress != nil {
		close(c.progress)
		c.progress = nil
	}
}

// drain writes the backlog with calls that may block.
func (c *Conn) drain() {
	c.mu.Lock()
	for c.backlog > 0 {
		pending := c.out[0][c.written:]
		c.mu.Unlock()
		n, err := c.socket.Write(pending)
		c.mu.Lock()
		c.advance(n, err)
		c.heldOut.note(c.backlog, n)
	}
	c.draining = false
	closed := c.closed
	c.mu.Unlock()
	if closed {
		c.socket.Close()
	}
}

// Backlog returns the bytes that Send has accepted and the socket has not.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog
}

// WaitBacklog waits until Backlog is at most limit. It fails if the connection
// or ctx ends first.
func (c *Conn) WaitBacklog(ctx context.Context, limit int) error {
	for {
		c.mu.Lock()
		if err := c.err; err != nil || c.backlog <= limit {
			c.mu.Unlock()
			return err
		}
		if c.progress == nil {
			c.progress = make(chan struct{})
		}
		progress := c.progress
		c.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// SendLast sends a frame that says why the connection ends, and discards input
// for a moment, since closing on unread bytes sends a reset that may overtake it.
// Only the goroutine that reads may call it.
func (c *Conn) SendLast(frame []byte) {
	if c.Send(frame) == nil && c.socket.SetReadDeadline(time.Now().Add(refusalLinger)) == nil {
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

// Close never blocks. It interrupts ReadFrame, and gives frames already sent a
// moment to leave.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(net.ErrClosed)
	return nil
}

func (c *Conn) closeLocked(cause error) {
	if c.closed {
		return
	}
	if c.closed = true; c.err == nil {
		c.err = cause
	}
	c.notify()
	// These fail only on a socket that is closed already.
	_ = c.socket.SetReadDeadline(time.Now())
	_ = c.socket.SetWriteDeadline(time.Now().Add(closeLinger))
	if !c.draining {
		c.draining = true
		go c.drain()
	}
}
