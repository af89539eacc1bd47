package link

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// bundleShape holds in both directions. journal/long-links.md has the measurements.
var bundleShape = shape{stripes: 4, copies: 2, largeCopies: 1, smallBytes: 16 << 10}

// bundle is one byte stream over a session in each direction, so that a lost packet
// delays nothing on a far client's connection. If one connection ends, all do.
type bundle struct {
	net.Conn          // The reading end of a pipe, which has what arrived, in order.
	arrived  net.Conn // Its writing end.
	remote   net.Addr
	in       merger
	ended    atomic.Int32  // Connections.
	wanted   chan struct{} // Closed at the first Read. By then its reader has said what counts its bytes.
	want     func()

	ctx context.Context // Ends with the bundle.
	end context.CancelFunc

	mu  sync.Mutex
	out *session
}

// DialBundle connects like DialClient, over several connections. That suits a
// forwarder in another region: it sends all but large frames twice, which hides lost packets.
func DialBundle(ctx context.Context, addr string, o ClientOptions) (*Conn, Welcome, error) {
	d := o.dialer(addr, KindBundle)
	d.hello.Bundle = rand.Text()
	s, err := dialSession(ctx, d, bundleShape)
	if err != nil {
		return nil, Welcome{}, err
	}
	b := newBundle(s)
	for _, c := range s.conns {
		go b.receive(c)
	}
	c := NewConn(b)
	c.welcome = s.conns[0].welcome
	return c, c.welcome, nil
}

func newBundle(s *session) *bundle {
	b := &bundle{out: s, remote: s.conns[0].RemoteAddr()}
	b.Conn, b.arrived = net.Pipe()
	b.wanted = make(chan struct{})
	b.want = sync.OnceFunc(func() { close(b.wanted) })
	b.ctx, b.end = context.WithCancel(context.Background())
	b.in.init(b.ctx, b.handOver)
	for _, c := range s.conns {
		b.in.join(bundleSession, c)
	}
	context.AfterFunc(b.ctx, func() {
		b.arrived.Close()
		b.in.leave(bundleSession)
		s.close()
	})
	return b
}

// handOver joins small pieces, so that a reader that has fallen behind gets many at once.
// A write fails only once the bundle has ended.
func (b *bundle) handOver(pieces [][]byte) {
	joined := borrow()
	defer release(joined)
	for i, piece := range pieces {
		if joined = append(joined, piece...); i+1 == len(pieces) || len(joined)+len(pieces[i+1]) > chunkBytes {
			_, _ = b.arrived.Write(joined)
			joined = joined[:0]
		}
	}
}

// bundleSession is a bundle's only one.
var bundleSession = sessionID{number: 1}

// receive reads one connection until it ends. The others then get a moment, since
// the last bytes may be on their way there.
func (b *bundle) receive(c *Conn) {
	for b.in.receive(bundleSession, c) == nil {
		continue
	}
	if int(b.ended.Add(1)) == len(b.out.conns) {
		b.end()
	}
	time.AfterFunc(refusalLinger, b.end)
}

func (b *bundle) Read(p []byte) (int, error) {
	b.want()
	return b.Conn.Read(p)
}

// TryWrite sends what fits without a wait.
func (b *bundle) TryWrite(p []byte) (int, error) {
	n, _, err := b.offer(p)
	return n, err
}

// offer sends the start of p, or else returns the connections that must drain first.
func (b *bundle) offer(p []byte) (int, []*Conn, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ctx.Err() != nil {
		return 0, nil, net.ErrClosed
	}
	if stripe, waiting := b.out.nextStripe(); waiting > 0 {
		return 0, b.out.stripe(stripe), nil
	}
	p = p[:min(len(p), chunkBytes)]
	b.out.send(p, awaited)
	return len(p), nil, nil
}

func (b *bundle) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, full, err := b.offer(p[written:])
		for i := 0; err == nil && i < len(full); i++ {
			err = full[i].WaitBacklog(b.ctx, 0)
		}
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// SetWriteDeadline ends the bundle at t, for good. A Conn sets one only as it closes.
func (b *bundle) SetWriteDeadline(t time.Time) error {
	time.AfterFunc(time.Until(t), b.end)
	return nil
}

func (b *bundle) RemoteAddr() net.Addr { return b.remote }

func (b *bundle) Close() error {
	b.end()
	return nil
}

// assembly gathers the accepted connections of bundles.
type assembly struct {
	mu      sync.Mutex
	partial map[bundleKey]*partialBundle
}

// bundleKey keeps a connection out of a bundle that has other rights.
type bundleKey struct {
	name   string
	rights *auth.Rights
}

type partialBundle struct {
	conns []*Conn
	whole *bundle
	done  chan struct{} // Closed when it is whole, or given up.
}

// join waits for the other connections, and returns nil if they do not come. The
// last to arrive is told so.
func (a *assembly) join(ctx context.Context, key bundleKey, c *Conn) (whole *bundle, last bool) {
	a.mu.Lock()
	p := a.partial[key]
	if p == nil {
		if p = (&partialBundle{done: make(chan struct{})}); a.partial == nil {
			a.partial = map[bundleKey]*partialBundle{}
		}
		a.partial[key] = p
	}
	p.conns = append(p.conns, c)
	if last = len(p.conns) == bundleShape.size(); last {
		p.whole = newBundle(newSession(bundleShape, p.conns))
	} else {
		a.mu.Unlock()
		select {
		case <-p.done:
		case <-ctx.Done():
		}
		a.mu.Lock()
	}
	defer a.mu.Unlock()
	if a.partial[key] == p {
		delete(a.partial, key)
		close(p.done)
	}
	return p.whole, last
}

// serveBundled serves one of a bundle's connections.
func (m *Mesh) serveBundled(c *Conn, h Hello) {
	defer c.Close()
	defer context.AfterFunc(m.ctx, func() { c.Close() })()
	if c.limit = sequenceBytes + chunkBytes; !confirmed(c) {
		return
	}
	waiting, cancel := context.WithTimeout(m.ctx, m.tuning.helloTimeout)
	b, last := m.bundles.join(waiting, bundleKey{h.Bundle, h.Rights}, c)
	if cancel(); b == nil {
		return
	}
	if last {
		m.door.running.Go(func() { m.serveClient(b, h, func() {}) }) // This goroutine counts there, so Close cannot miss it.
	}
	select {
	case <-b.wanted:
		b.receive(c)
	case <-b.ctx.Done():
	}
}
