package wan

import (
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	pumpBytes = 16 << 10
	// linger bounds how long a closed connection offers its last bytes to a peer
	// that does not read.
	linger = 5 * time.Second
)

// Wrap delays both directions of c as the link between regions a and b would,
// so only one end of a connection wraps it. It returns c itself if p is nil, or
// if the regions are the same or not both in p.
func (p *Profile) Wrap(c net.Conn, a, b shard.Region) net.Conn {
	if p == nil || a == b || !slices.Contains(p.Regions, a) || !slices.Contains(p.Regions, b) {
		return c
	}
	route := path{
		roundTrip: p.Distances().Between(a, b),
		jitter:    time.Duration(p.Jitter * float64(time.Millisecond)),
		loss:      p.Loss / 100,
	}
	w := &conn{Conn: c, in: newLine(route), out: newLine(route)}
	go w.pumpIn()
	go w.pumpOut()
	return w
}

type conn struct {
	net.Conn
	in, out *line
	closing sync.Once
}

func (c *conn) pumpIn() {
	_, err := io.CopyBuffer(c.in, struct{ io.Reader }{c.Conn}, make([]byte, pumpBytes))
	if err == nil {
		err = io.EOF
	}
	c.in.finish(err)
}

func (c *conn) pumpOut() {
	for {
		data, err := c.out.take(windowBytes)
		if err != nil {
			c.Conn.Close()
			return
		}
		if _, err := c.Conn.Write(data); err != nil {
			c.out.abort(err)
			c.out.awaitFinish()
		}
	}
}

func (c *conn) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *conn) Write(p []byte) (int, error) { return c.out.Write(p) }

// TryWrite writes as much of p as fits without waiting.
func (c *conn) TryWrite(p []byte) (int, error) { return c.out.tryWrite(p) }

// Close returns at once. The peer gets what was written, and then the close.
func (c *conn) Close() error {
	c.closing.Do(func() {
		c.in.abort(net.ErrClosed)
		c.out.finish(net.ErrClosed)
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.out.roundTrip + linger))
	})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.in.setDeadline(&c.in.reader, t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.setDeadline(&c.in.reader, t)
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.setDeadline(&c.out.writer, t)
	return nil
}
