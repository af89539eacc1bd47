package link

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
)

// line holds clients in order of arrival. A place takes no goroutine and no buffer.
type line struct {
	room   int
	joined chan struct{} // Wakes next.

	// mu is held while a notice is written, so none follows the node's real answer.
	mu      sync.Mutex
	places  list.List // Of *place.
	started bool
	closed  bool
	turns   *admit.Handshakes // Nil if nobody waits once the line has started.
}

type place struct {
	socket *socket
	since  time.Time
	remind *time.Timer
	inLine *list.Element // Nil once it has left.
	told   bool
}

// start lets the line move. It comes before any call of next.
func (l *line) start(turns *admit.Handshakes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.started, l.turns = true, turns
}

// join reports false if there is no room. Otherwise it calls placed before the client can have its turn.
func (l *line) join(tcp net.Conn, placed func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed || l.places.Len() >= l.room {
		return false
	}
	placed()
	p, wait := &place{socket: newSocket(tcp), since: time.Now()}, time.Duration(0)
	if l.places.Len() < shortLine && l.started {
		wait = shortWait
	}
	p.inLine, p.remind = l.places.PushBack(p), time.AfterFunc(wait, func() { l.remind(p) })
	select {
	case l.joined <- struct{}{}:
	default:
	}
	return true
}

// remind sends a notice, or frees the place of a client that has gone.
func (l *line) remind(p *place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.inLine == nil {
		return
	}
	notice := Moving
	if !l.started || l.turns != nil && l.turns.Recovering() {
		notice = Closed
	}
	if p.wanted() {
		if n, _ := p.socket.tryWrite([]byte{byte(notice)}); n > 0 {
			p.told = true
			p.remind.Reset(NoticeEvery)
			return
		}
	}
	l.leave(p).Close()
}

func (p *place) wanted() bool {
	return time.Since(p.since) < longestLine && !CallerOf(p.socket.Conn).Gone
}

// leave needs mu.
func (l *line) leave(p *place) net.Conn {
	l.places.Remove(p.inLine)
	p.inLine = nil
	p.remind.Stop()
	return p.socket.Conn
}

// next returns the first client once its turn has come, or nil when ctx ends.
func (l *line) next(ctx context.Context) *place {
	for {
		for l.empty() {
			select {
			case <-l.joined:
			case <-ctx.Done():
				return nil
			}
		}
		if l.turns != nil && !l.turns.Take(ctx) {
			return nil
		}
		if p := l.takeFirst(); p != nil {
			return p
		}
	}
}

func (l *line) empty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places.Len() == 0
}

// takeFirst passes over those who have gone, so that they use up no turn.
func (l *line) takeFirst() *place {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.places.Len() > 0 {
		p := l.places.Front().Value.(*place)
		if l.leave(p); p.wanted() {
			return p
		}
		p.socket.Close()
	}
	return nil
}

func (l *line) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.closed = true; l.places.Len() > 0; {
		l.leave(l.places.Front().Value.(*place)).Close()
	}
}
