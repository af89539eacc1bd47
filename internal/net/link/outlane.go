package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// MaxLaneBytes is the backlog at which a lane drops further frames.
	MaxLaneBytes = 2 * wire.MaxFrameBytes
	// queueOverhead is charged for each queued frame, so that tiny ones are bounded too.
	queueOverhead = 48
)

// outLane sends one lane's frames to one peer.
type outLane struct {
	mesh  *Mesh
	peer  *peer
	to    shard.NodeID
	lane  wire.Lane
	retry chan struct{} // Cuts a backoff short.

	mu      sync.Mutex
	session *session // Nil while not connected.
	dials   uint64
	narrow  *narrow // Nil unless the session has yet to ask for its full shape.
	// Frames queue during a dial or an injected delay. A pump goroutine runs
	// whenever the queue is not empty.
	queue      []queuedFrame
	queueBytes int
	pumping    bool
	backoff    time.Duration
	dialAfter  time.Time
	used       bool // Since the last idle check.
	idle       *time.Timer
}

type queuedFrame struct {
	frame []byte
	due   time.Time
}

func (l *outLane) init(m *Mesh, p *peer, to shard.NodeID, lane wire.Lane) {
	l.mesh, l.peer, l.to, l.lane, l.retry = m, p, to, lane, make(chan struct{}, 1)
}

func (l *outLane) stalled() bool { return l.lane != wire.Control && l.mesh.faults.StallLive() }

func (l *outLane) send(frame []byte) {
	var delay time.Duration
	if l.lane != wire.Control {
		delay = l.mesh.faults.SendDelay()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used = true; l.backlogLocked() >= MaxLaneBytes {
		return
	}
	if l.session != nil && len(l.queue) == 0 && delay == 0 && !l.stalled() {
		l.transmit(frame)
		return
	}
	if l.mesh.ctx.Err() != nil {
		return
	}
	l.queue = append(l.queue, queuedFrame{bytes.Clone(frame), time.Now().Add(delay)})
	if l.queueBytes += len(frame) + queueOverhead; !l.pumping {
		l.pumping = true
		l.mesh.running.Go(l.pump)
	}
}

func (l *outLane) backlog() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.backlogLocked()
}

func (l *outLane) backlogLocked() int {
	if l.session == nil {
		return l.queueBytes
	}
	return l.queueBytes + l.session.backlog()
}

// pump empties the queue, and dials when it must.
func (l *outLane) pump() {
	for {
		l.mu.Lock()
		wait := l.flush()
		connected := l.session != nil
		if len(l.queue) == 0 || l.mesh.ctx.Err() != nil {
			l.queue, l.queueBytes, l.pumping = nil, 0, false
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()
		if !connected && wait <= 0 {
			l.connect()
			continue
		}
		select {
		case <-time.After(wait):
		case <-l.retry:
		case <-l.mesh.ctx.Done():
		}
	}
}

// flush sends the frames that are due, and returns how long the rest must wait.
func (l *outLane) flush() time.Duration {
	if l.session == nil {
		return time.Until(l.dialAfter)
	}
	for len(l.queue) > 0 {
		if l.stalled() {
			return faultPoll
		}
		head := l.queue[0]
		if wait := time.Until(head.due); wait > 0 {
			return wait
		}
		if !l.mesh.faults.Mute(l.to) {
			l.transmit(head.frame)
		}
		l.queue[0] = queuedFrame{}
		l.queue, l.queueBytes = l.queue[1:], l.queueBytes-len(head.frame)-queueOverhead
	}
	return 0
}

func (l *outLane) connect() {
	s, start, err := l.dial()
	l.mu.Lock()
	switch {
	case err != nil:
		l.queue, l.queueBytes = nil, 0
		l.backOff()
	case l.mesh.ctx.Err() != nil:
		s.close()
	default:
		l.session, l.narrow, l.backoff = s, start, 0
		l.idle = time.AfterFunc(l.mesh.tuning.idleAfter, func() { l.closeIfIdle(s) })
		l.watchAll(s, s.conns)
	}
	l.mu.Unlock()
	if _, refused := asRefusal(err); refused {
		l.mesh.warn("a peer refused this node", "peer", l.to, "error", err)
	}
	l.mesh.reportIfDown(l.to, err)
}

func (l *outLane) dial() (*session, *narrow, error) {
	m := l.mesh
	healing, cancel := context.WithTimeout(m.ctx, connectTimeout)
	defer cancel()
	if err := m.awaitHealed(healing, l.to); err != nil {
		return nil, nil, err
	}
	d, err := m.dialerFor(l.to, KindPeer)
	if err != nil {
		return nil, nil, err
	}
	l.dials++ // Only the pump touches it.
	d.hello.Lane, d.hello.Mesh, d.hello.Session = l.lane, m.id, l.dials
	sh := m.tuning.near
	if d.far {
		sh = m.tuning.far[l.lane]
	}
	var start *narrow
	if d.far && l.lane == wire.Live && m.tuning.farStart.size() < sh.size() {
		sh, start = m.tuning.farStart, &narrow{dialer: d, full: sh}
	}
	s, err := dialSession(m.ctx, d, sh)
	return s, start, err
}

func (l *outLane) backOff() {
	l.backoff = min(max(2*l.backoff, minRedial), maxRedial)
	l.dialAfter = time.Now().Add(l.backoff/2 + rand.N(l.backoff/2))
}

// peerIsUp cancels any backoff.
func (l *outLane) peerIsUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backoff, l.dialAfter = 0, time.Time{}
	select {
	case l.retry <- struct{}{}:
	default:
	}
}

func (l *outLane) watchAll(s *session, conns []*Conn) {
	for _, c := range conns {
		l.mesh.running.Go(func() { l.watch(s, c) })
	}
}

// watch waits for a connection to end. The peer sends nothing but a goodbye.
func (l *outLane) watch(s *session, c *Conn) {
	_, err := c.ReadFrame()
	if errors.Is(err, io.EOF) {
		// A write in progress is about to fail, and may hold the real cause.
		ctx, cancel := context.WithTimeout(l.mesh.ctx, closeLinger)
		if cause := c.WaitBacklog(ctx, 0); errors.Is(cause, syscall.ETIMEDOUT) {
			err = cause
		}
		cancel()
	}
	l.mu.Lock()
	first := l.session == s
	if first {
		l.hangUp()
		l.backOff()
	}
	l.mu.Unlock()
	if first {
		l.mesh.reportIfDown(l.to, err)
	}
}

func (l *outLane) closeIfIdle(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.session != s:
	case l.used || l.backlogLocked() > 0:
		l.used = false
		l.idle.Reset(l.mesh.tuning.idleAfter)
	default:
		l.hangUp()
	}
}

// hangUp ends the session, with a goodbye unless this node is stopping.
func (l *outLane) hangUp() {
	if l.mesh.ctx.Err() == nil {
		sayGoodbye(l.session.conns)
	}
	l.session.close()
	l.session = nil
	l.idle.Stop()
}

func (l *outLane) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		l.hangUp()
	}
}
