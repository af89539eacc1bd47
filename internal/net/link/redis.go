package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// errHandedOver says that a connection is no longer the Mesh's.
var errHandedOver = errors.New("the connection is a Redis client's")

// Guests is a listener for the Redis clients that come to a Mesh's port. Their
// connections have been through TLS, if the port has it, and through no other check.
type Guests struct {
	addr    net.Addr
	arrived chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

// NewGuests returns a listener for Options.Redis.
func NewGuests(addr net.Addr) *Guests {
	return &Guests{addr: addr, arrived: make(chan net.Conn), closed: make(chan struct{})}
}

// Accept implements net.Listener.
func (g *Guests) Accept() (net.Conn, error) {
	select {
	case nc := <-g.arrived:
		return nc, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (g *Guests) Close() error {
	g.closing.Do(func() { close(g.closed) })
	return nil
}

// Addr implements net.Listener.
func (g *Guests) Addr() net.Addr { return g.addr }

// divert hands over a connection that starts as a Redis command does, and otherwise
// returns the reader for its greeting.
func (g *Guests) divert(ctx context.Context, nc net.Conn) (io.Reader, error) {
	if g == nil {
		return nc, nil
	}
	first := make([]byte, 1)
	if _, err := io.ReadFull(nc, first); err != nil {
		return nil, err
	}
	if first[0] != '*' {
		return io.MultiReader(bytes.NewReader(first), nc), nil
	}
	_ = nc.SetDeadline(time.Time{}) // If it is closed, the next read says so.
	select {
	case g.arrived <- &guest{nc, first}:
		return nil, errHandedOver
	case <-g.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type guest struct {
	net.Conn
	first []byte // Has been read from Conn already.
}

func (g *guest) Read(p []byte) (int, error) {
	if len(g.first) == 0 {
		return g.Conn.Read(p)
	}
	n := copy(p, g.first)
	g.first = g.first[n:]
	return n, nil
}

// CloseWrite lets the other end read to an end of file.
func (g *guest) CloseWrite() error { return closeWrite(g.Conn) }

// batchedRecordBytes are read at once. One read must not empty a full socket: until its records have
// been opened, only the kernel can show a gateway's other connections that this one is backed up.
const batchedRecordBytes = 40 << 10

func newBatchingSocket(tcp net.Conn) *socket {
	s := newSocket(tcp)
	s.unusedBytes = chunkBytes - batchedRecordBytes
	return s
}

// BatchRecords puts TLS on a listener by calling secure. A read of one of its connections
// takes all the records that have arrived, as a plain one takes all the bytes.
func BatchRecords(l net.Listener, secure func(net.Listener) net.Listener) net.Listener {
	return wrapping{secure(wrapping{l, func(tcp net.Conn) net.Conn {
		return &records{socket: newBatchingSocket(tcp), direct: true}
	}}), func(nc net.Conn) net.Conn {
		r := nc.(interface{ NetConn() net.Conn }).NetConn().(*records)
		if secured, ok := nc.(interface{ Session() *tls.Conn }); ok {
			r.buffers.session = secured.Session()
		}
		return batching{nc, r}
	}}
}

type wrapping struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrapping) Accept() (net.Conn, error) {
	nc, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(nc), nil
}

type batching struct {
	net.Conn
	records *records
}

func (b batching) Read(p []byte) (int, error) { return b.records.open(b.Conn, p) }

// CloseWrite lets the other end read to an end of file.
func (b batching) CloseWrite() error { return closeWrite(b.Conn) }
