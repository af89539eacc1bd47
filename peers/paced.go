package main

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/pace"
)

const maxPacedBytes = 64 << 20

var errBacklog = errors.New("the server is too far behind")

// pacer spaces events at least gap apart. An event after a pause does not wait.
type pacer struct {
	gap  time.Duration
	last time.Time
}

func (p *pacer) wait() {
	time.Sleep(time.Until(p.last.Add(p.gap)))
	p.last = time.Now()
}

// pacedConn gives a peer's client the coalescing of Cascade's: Write never blocks,
// and what was written during a gap leaves in one system call. As there, a slow
// round trip lengthens the gap.
type pacedConn struct {
	net.Conn
	wake   chan struct{}
	cancel context.CancelFunc

	mu       sync.Mutex
	queued   []byte
	trip     pace.Trip
	owedFrom time.Time // The first write since the server was last heard.
}

// dialPaced uses TLS unless config is nil.
func dialPaced(addr string, gap time.Duration, config *tls.Config) (*pacedConn, error) {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil, err
	}
	if config != nil {
		conn = tls.Client(conn, config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &pacedConn{Conn: conn, wake: make(chan struct{}, 1), cancel: cancel}
	go c.flush(ctx, gap)
	return c, nil
}

func (c *pacedConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queued) > maxPacedBytes {
		return 0, errBacklog
	}
	if len(c.queued) == 0 && len(b) > 0 {
		c.wake <- struct{}{} // Empty, since flush takes the last signal before the bytes.
	}
	c.queued = append(c.queued, b...)
	return len(b), nil
}

func (c *pacedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.owedFrom.IsZero() {
		c.trip.Observe(time.Since(c.owedFrom))
		c.owedFrom = time.Time{}
	}
	return n, err
}

// SetWriteDeadline does nothing, since Write does not block.
func (c *pacedConn) SetWriteDeadline(time.Time) error { return nil }

func (c *pacedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *pacedConn) flush(ctx context.Context, least time.Duration) {
	defer c.Close()
	var batch []byte
	spacing := pacer{gap: least}
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		spacing.wait()
		c.mu.Lock()
		batch, c.queued = c.queued, batch[:0]
		if c.owedFrom.IsZero() {
			c.owedFrom = spacing.last
		}
		if least > 0 {
			spacing.gap = max(least, c.trip.FrameGap(1))
		}
		c.mu.Unlock()
		if _, err := c.Conn.Write(batch); err != nil {
			return
		}
	}
}
