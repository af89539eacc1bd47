package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/wire"
)

// Every frame on a lane starts with its sequence number in the session. An empty
// frame is a mark: the dialler's first one confirms the connection, and any
// other is a goodbye, which says that the close to come is not a death.
const sequenceBytes = 8

// shape is how a lane spreads over connections. Frames take turns among the
// stripes. A small frame goes out on every connection of its stripe, and a large
// one, whose bytes cost more, on the first few.
type shape struct {
	stripes, copies, largeCopies int
	smallBytes                   int // The largest small frame. Zero means smallFrameBytes.
}

func (sh shape) size() int { return sh.stripes * sh.copies }

const smallFrameBytes = 2 << 10

// tuning holds the constants that tests and benchmarks vary.
type tuning struct {
	near         shape
	far          [wire.Lanes]shape
	farStart     shape         // Of a Live lane, until it is busy.
	idleAfter    time.Duration // An unused lane closes after one to two of these.
	helloTimeout time.Duration
	speaks       wire.Versions
}

// journal/long-links.md has the measurements behind the shapes.
var defaultTuning = tuning{
	near: shape{stripes: 1, copies: 1, largeCopies: 1},
	far: [wire.Lanes]shape{
		wire.Control: {stripes: 1, copies: 2, largeCopies: 2},
		wire.Live:    {stripes: 6, copies: 3, largeCopies: 2},
		wire.Bulk:    {stripes: 4, copies: 1, largeCopies: 1},
	},
	farStart:     shape{stripes: 1, copies: 2, largeCopies: 2},
	idleAfter:    laneIdleAfter,
	helloTimeout: handshakeTimeout,
	speaks:       wire.Spoken(),
}

func newLaneConn(nc net.Conn) *Conn {
	c := NewConn(nc)
	c.limit += sequenceBytes
	return c
}

// sayGoodbye closes connections without making the peer report a death.
func sayGoodbye(conns []*Conn) {
	for _, c := range conns {
		_ = c.Send(nil) // A broken connection needs no goodbye.
		c.Close()
	}
}

// session is the sending side of one set of a lane's connections. They end together.
type session struct {
	shape
	conns    []*Conn // Stripe by stripe.
	turn     int
	sequence uint64
	trail    trail
}

func newSession(sh shape, conns []*Conn) *session {
	return &session{shape: sh, conns: conns, trail: trail{conns: conns, gap: 2 * denseGap}}
}

// dialSession confirms the connections only once it has them all. So the peer
// ignores those that were given up, as many are while it is paused.
func dialSession(ctx context.Context, d dialer, sh shape) (*session, error) {
	conns, err := dialAll(ctx, d, sh.size())
	if err != nil {
		return nil, err
	}
	confirm(conns)
	return newSession(sh, conns), nil
}

func dialAll(ctx context.Context, d dialer, count int) ([]*Conn, error) {
	conns := make([]*Conn, count)
	group, ctx := errgroup.WithContext(ctx)
	for i := range conns {
		group.Go(func() error {
			nc, welcome, err := d.dial(ctx)
			if err == nil {
				conns[i] = newLaneConn(nc)
				conns[i].welcome = welcome
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeAll(conns)
		return nil, err
	}
	return conns, nil
}

func confirm(conns []*Conn) {
	for _, c := range conns {
		_ = c.Send(nil) // The connection's reader reports a failure.
	}
}

// widen adds the connections that a larger shape needs. The receiver knows no shape.
func (s *session) widen(sh shape, more []*Conn) {
	confirm(more)
	s.trail.mu.Lock()
	defer s.trail.mu.Unlock()
	s.shape, s.conns = sh, slices.Concat(s.conns, more)
	s.trail.conns = s.conns
}

// confirmed waits for the dialler's first mark. It may still be waiting for the
// session's other connections.
func confirmed(c *Conn) bool {
	unconfirmed := time.AfterFunc(2*handshakeTimeout, func() { sayGoodbye([]*Conn{c}) })
	mark, err := c.ReadFrame()
	return unconfirmed.Stop() && err == nil && len(mark) == 0
}

func (s *session) close() { closeAll(s.conns) }

func closeAll(conns []*Conn) {
	for _, c := range conns {
		if c != nil {
			c.Close()
		}
	}
}

func (s *session) stripe(i int) []*Conn { return s.conns[i*s.copies : (i+1)*s.copies] }

// nextStripe returns the next in turn, unless another has less waiting.
func (s *session) nextStripe() (best, least int) {
	best, least = s.turn, s.stripeBacklog(s.turn)
	for i := 1; i < s.stripes && least > 0; i++ {
		stripe := (s.turn + i) % s.stripes
		if waiting := s.stripeBacklog(stripe); waiting < least {
			best, least = stripe, waiting
		}
	}
	return best, least
}

func (s *session) send(frame []byte, h haste) {
	best, _ := s.nextStripe()
	s.turn = (best + 1) % s.stripes
	var prefix [sequenceBytes]byte
	binary.BigEndian.PutUint64(prefix[:], s.sequence)
	s.sequence++
	conns := s.stripe(best)
	if len(frame) > cmp.Or(s.smallBytes, smallFrameBytes) {
		conns = conns[:s.largeCopies]
	}
	if s.copies == 1 {
		_ = conns[0].send(nil, prefix[:], frame) // The connection's reader reports a failure.
	} else {
		s.trail.send(conns, prefix[:], frame, h)
	}
}

// stripeBacklog goes by the slowest copy, so that it bounds memory.
func (s *session) stripeBacklog(i int) (most int) {
	for _, c := range s.stripe(i) {
		most = max(most, c.Backlog())
	}
	return most
}

func (s *session) backlog() (sum int) {
	for i := range s.stripes {
		sum += s.stripeBacklog(i)
	}
	return sum
}
