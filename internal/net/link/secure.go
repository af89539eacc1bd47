package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

// maxSealedBytes bounds the records that wait. A write adds about a chunk; beyond
// that they are answers to key updates from a peer that never reads.
const maxSealedBytes = 4 * chunkBytes

// secureConn is TLS that costs the same system calls as a plain socket. tls.Conn
// only seals and opens records in memory, and the socket moves them in batches.
//
// It sends no closing alert, which could block. Frames and snapshots show by
// themselves when they were cut short.
type secureConn struct {
	net.Conn // The TCP connection, for its addresses and deadlines.
	session  *tls.Conn
	records  records
	moving   sync.Mutex // Held by Adopt, since a change of the credentials may close it at any time.

	open context.Context // Ends at Close.
	end  context.CancelFunc

	// One goroutine at a time writes. A TryWrite that the socket cut short leaves
	// its records here, and the number of bytes that they stand for.
	unsent      *bytes.Buffer
	unsentPlain int
}

// newSecureConn takes tls.Client or tls.Server as side.
func newSecureConn(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *secureConn {
	c := &secureConn{Conn: tcp, records: records{socket: newSocket(tcp)}}
	c.session = side(&c.records, config)
	c.records.buffers.session = c.session
	c.open, c.end = context.WithCancel(context.Background())
	return c
}

// handshake leaves the last records of TLS 1.3 to share a packet with the greeting.
func (c *secureConn) handshake() error {
	c.records.handshaking = true
	err := c.session.Handshake()
	if c.records.handshaking = false; err != nil || c.session.ConnectionState().Version < tls.VersionTLS13 {
		return cmp.Or(err, c.records.sendSealed())
	}
	return nil
}

func (c *secureConn) Close() error {
	c.end()
	c.moving.Lock()
	defer c.moving.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets the other end read to an end of file.
func (c *secureConn) CloseWrite() error { return closeWrite(c.Conn) }

// Read waits for one record, and then also takes those that came with it, so that
// frames are handled in the same batches as without TLS.
func (c *secureConn) Read(p []byte) (int, error) { return c.records.open(c.session, p) }

func (r *records) open(session io.Reader, p []byte) (int, error) {
	r.buffers.takeBack()
	n, err := session.Read(p)
	r.atHandOnly = true
	stop := err
	for more := 0; stop == nil && n < len(p); n += more {
		more, stop = session.Read(p[n:]) // tls.Conn repeats an error that lasts.
	}
	if errors.Is(stop, io.EOF) {
		r.ended.Store(true)
	}
	r.atHandOnly, r.dry = false, errors.Is(stop, errNothingYet)
	return n, err
}

// TryWrite takes all of p, which is at most a chunk, or reports that it took none.
// In that case the next call must be a Write that starts with p.
func (c *secureConn) TryWrite(p []byte) (int, error) {
	if err := c.seal(p); err != nil {
		return 0, err
	}
	n, err := c.records.tryWrite(c.unsent.Bytes())
	if c.unsent.Next(n); err != nil || c.unsent.Len() > 0 {
		return 0, err
	}
	return c.sent(), nil
}

func (c *secureConn) Write(p []byte) (written int, err error) {
	for written < len(p) {
		if c.unsent == nil {
			n, err := c.TryWrite(p[written:min(len(p), written+chunkBytes)])
			if written += n; err != nil {
				return written, err
			}
			continue
		}
		if _, err := c.unsent.WriteTo(c.Conn); err != nil {
			return written, err
		}
		written += c.sent()
	}
	return written, nil
}

func (c *secureConn) seal(p []byte) error {
	if _, err := c.session.Write(p); err != nil {
		return err
	}
	c.unsent, c.unsentPlain = c.records.takeSealed(), len(p)
	return nil
}

func (c *secureConn) sent() int {
	c.unsent.Reset()
	sealBuffers.Put(c.unsent)
	c.unsent = nil
	return c.unsentPlain
}

var sealBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// records is the connection that tls.Conn sees.
type records struct {
	*socket
	direct      bool // Writes go straight to the socket.
	handshaking bool // A read first sends what has been written.

	hadTurn bool         // The node's end has come through the line.
	inLine  func(Notice) // The client's end may get notices before the first record.

	in         []byte // A borrowed chunk, of which in[taken:] is not yet opened.
	taken      int
	sparing    bool // The reader has only a scrap, and may have to wait with it. So in is a scrap too.
	atHandOnly bool
	dry        bool // The last read took all that can be opened without more input.
	buffers    tlsBuffers
	ended      atomic.Bool // A read has met the end of TLS, which may come long before that of TCP.

	mu     sync.Mutex // A read may write too: an alert, or its answer to a key update.
	sealed *bytes.Buffer
}

func (r *records) Read(p []byte) (n int, err error) {
	if r.handshaking && r.in == nil {
		if err := r.sendSealed(); err != nil {
			return 0, err
		}
	}
	if told := r.inLine; told != nil {
		r.inLine = nil
		if _, err := awaitTurn(r.Conn, told); err != nil {
			return 0, err
		}
	}
	if r.in == nil && r.atHandOnly {
		return 0, errNothingYet
	}
	if r.in == nil {
		if err := r.fill(); err != nil {
			return 0, err
		}
	}
	n = copy(p, r.in[r.taken:])
	if r.taken += n; r.taken == len(r.in) {
		release(r.in)
		r.in, r.taken = nil, 0
	}
	return n, nil
}

func (r *records) fill() (err error) {
	if r.sparing {
		r.in = borrowScrap()
	}
	if r.in, err = r.readMore(r.in); len(r.in) == 0 {
		release(r.in)
		r.in = nil
	}
	return err
}

func (r *records) Write(p []byte) (int, error) {
	if r.direct {
		return r.socket.Write(p)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sealed == nil {
		r.sealed = sealBuffers.Get().(*bytes.Buffer)
	}
	if r.sealed.Len() > maxSealedBytes {
		return 0, ErrBacklog
	}
	return r.sealed.Write(p)
}

func (r *records) takeSealed() *bytes.Buffer {
	r.mu.Lock()
	defer r.mu.Unlock()
	sealed := r.sealed
	r.sealed = nil
	return sealed
}

func (r *records) sendSealed() error {
	sealed := r.takeSealed()
	if sealed == nil {
		return nil
	}
	_, err := sealed.WriteTo(r.socket)
	return err
}

func closeWrite(nc net.Conn) error {
	if half, ok := nc.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
