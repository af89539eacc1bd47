package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// maxEarlyBytes bounds the frames that wait for an earlier one. Past it, only
// the connection that has the missing frame is read.
const maxEarlyBytes = 8 << 20

var errGoodbye = errors.New("the peer said goodbye")

// inLane puts one lane's frames from one peer back in order.
type inLane struct {
	mesh *Mesh
	from shard.NodeID
	sole atomic.Pointer[intake] // Within a region, where a lane has one connection.

	// mu is held across Deliver, which keeps the order between connections, and
	// between one session and the next.
	mu         sync.Mutex
	advanced   sync.Cond // next rose, or the session ended.
	current    sessionID
	conns      []*Conn // Empty once the current session has ended.
	next       uint64
	early      map[uint64][]byte
	earlyBytes int
	ready      [][]byte // In order, and not yet delivered. They lie in their connection's buffer.
}

type sessionID struct{ mesh, number uint64 }

func (l *inLane) init(m *Mesh, from shard.NodeID) { l.mesh, l.from, l.advanced.L = m, from, &l.mu }

func (m *Mesh) servePeer(c *Conn, h Hello) {
	defer c.Close()
	// The dialler may still be waiting for the session's other connections.
	unconfirmed := time.AfterFunc(2*handshakeTimeout, func() { sayGoodbye([]*Conn{c}) })
	mark, err := c.ReadFrame()
	if !unconfirmed.Stop() || err != nil || len(mark) > 0 {
		return
	}
	p, id := m.peer(h.Node), sessionID{h.Mesh, h.Session}
	l := &p.in[h.Lane]
	if !l.join(id, c) {
		sayGoodbye([]*Conn{c})
		return
	}
	defer context.AfterFunc(m.ctx, func() { l.leave(id) })()
	for lane := range p.out {
		p.out[lane].peerIsUp()
	}
	in := newIntake(l, h.Lane, id, c)
	if in.socket != nil && !m.isFar(h.Region) {
		l.sole.Store(in)
		defer l.sole.CompareAndSwap(in, nil)
	}
	err = in.run()
	if !l.leave(id) {
		return
	}
	// A live sender that gave up on this node, because it was slow to read, leaves
	// a reset or half a frame. So those count only if a dial fails too.
	if endedByPeer(err) && (!errors.Is(err, io.EOF) || c.midFrame()) {
		err = m.probe(h.Node)
	}
	m.reportIfDown(h.Node, err)
}

// probe opens a connection that the peer will ignore, since it is never confirmed.
func (m *Mesh) probe(peer shard.NodeID) error {
	d, err := m.dialerFor(peer, KindPeer)
	if err != nil || m.partitioned(peer) {
		return err
	}
	nc, _, err := d.dial(m.ctx)
	if err == nil {
		nc.Close()
	}
	return err
}

// join adds a connection to its session. A newer session replaces the current one.
func (l *inLane) join(id sessionID, c *Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if id.mesh != l.current.mesh || id.number > l.current.number {
		l.end()
		l.current = id
	} else if !l.open(id) {
		return false
	}
	l.conns = append(l.conns, c)
	return true
}

// leave ends the session, and reports whether it was still open.
func (l *inLane) leave(id sessionID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.open(id)
	if open {
		l.end()
	}
	return open
}

func (l *inLane) open(id sessionID) bool { return id == l.current && len(l.conns) > 0 }

func (l *inLane) end() {
	if l.mesh.ctx.Err() == nil {
		sayGoodbye(l.conns)
	}
	l.conns, l.next, l.early, l.earlyBytes = nil, 0, nil, 0
	l.advanced.Broadcast()
}

// receive waits for a frame, and delivers it with all the others at hand.
func (l *inLane) receive(id sessionID, c *Conn) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.deliver()
	for {
		if err := l.place(id, frame); err != nil || !c.Buffered() {
			return err
		}
		if frame, err = c.ReadFrame(); err != nil {
			return err
		}
	}
}

func (l *inLane) place(id sessionID, frame []byte) error {
	if len(frame) == 0 {
		return errGoodbye
	}
	if len(frame) < sequenceBytes {
		return wire.ErrMalformed
	}
	sequence, frame := binary.BigEndian.Uint64(frame), frame[sequenceBytes:]
	// Each connection is in order, so the one with the next frame never waits here.
	for l.open(id) && sequence > l.next && l.earlyBytes >= maxEarlyBytes {
		l.deliver()
		l.advanced.Wait()
	}
	if !l.open(id) {
		return errGoodbye
	}
	if _, held := l.early[sequence]; held || sequence < l.next {
		return nil // The other copy won.
	}
	if sequence > l.next {
		if l.early == nil {
			l.early = map[uint64][]byte{}
		}
		l.early[sequence] = bytes.Clone(frame)
		l.earlyBytes += len(frame) + queueOverhead
		return nil
	}
	for more := true; more; {
		l.ready = append(l.ready, frame)
		l.next++
		if frame, more = l.early[l.next]; more {
			delete(l.early, l.next)
			l.earlyBytes -= len(frame) + queueOverhead
		}
	}
	l.advanced.Broadcast()
	return nil
}

func (l *inLane) deliver() {
	if len(l.ready) > 0 && !l.mesh.faults.Deaf(l.from) {
		l.mesh.options.Deliver(l.from, l.ready)
	}
	clear(l.ready)
	l.ready = l.ready[:0]
}
