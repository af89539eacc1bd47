package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cascade-kv/cascade/internal/wire"
)

// maxEarlyBytes bounds the frames that wait for an earlier one. Past it, only
// the connection that has the missing frame is read.
const maxEarlyBytes = 8 << 20

var errGoodbye = errors.New("the peer said goodbye")

// merger is the receiving side of a session. It keeps the first copy of each frame,
// and puts them back in order.
type merger struct {
	ctx    context.Context // Once it has ended, connections get no goodbye.
	handle func(frames [][]byte)

	// mu is held across handle, which keeps the order between connections, and
	// between one session and the next.
	mu         sync.Mutex
	advanced   sync.Cond // next rose, or the session ended.
	current    sessionID
	conns      []*Conn // Empty once the current session has ended.
	next       uint64
	early      map[uint64][]byte
	earlyBytes int
	ready      [][]byte // In order, and not yet delivered. They lie in their connection's buffer.
	readyBytes int
	held       holding // The early frames, until they have been delivered.
}

type sessionID struct{ mesh, number uint64 }

func (l *merger) init(ctx context.Context, handle func([][]byte)) {
	l.ctx, l.handle, l.advanced.L = ctx, handle, &l.mu
}

// join adds a connection to its session. A newer session replaces the current one.
func (l *merger) join(id sessionID, c *Conn) bool {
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
func (l *merger) leave(id sessionID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.open(id)
	if open {
		l.end()
	}
	return open
}

func (l *merger) open(id sessionID) bool { return id == l.current && len(l.conns) > 0 }

func (l *merger) end() {
	if l.ctx.Err() == nil {
		sayGoodbye(l.conns)
	}
	l.conns, l.next, l.early, l.earlyBytes = nil, 0, nil, 0
	l.held.note(0, 0)
	l.advanced.Broadcast()
}

// receive waits for a frame, and delivers it with all the others at hand.
func (l *merger) receive(id sessionID, c *Conn) error {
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

func (l *merger) place(id sessionID, frame []byte) error {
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
		l.held.note(l.earlyBytes+l.readyBytes, 0)
		return nil
	}
	for more := true; more; {
		l.ready, l.readyBytes = append(l.ready, frame), l.readyBytes+len(frame)
		l.next++
		if frame, more = l.early[l.next]; more {
			delete(l.early, l.next)
			l.earlyBytes -= len(frame) + queueOverhead
		}
	}
	l.advanced.Broadcast()
	return nil
}

func (l *merger) deliver() {
	if len(l.ready) > 0 {
		l.handle(l.ready)
		l.held.note(l.earlyBytes, l.readyBytes)
	}
	clear(l.ready)
	l.ready, l.readyBytes = l.ready[:0], 0
}
