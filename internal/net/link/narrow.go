package link

import (
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// narrow is a Live lane to another region that has only its first few connections. Most
// never need more: during a failover every follower asks the members for an offer, and
// a full lane to each would cost them a thousand handshakes when they are busiest.
type narrow struct {
	dialer dialer
	full   shape

	since         time.Time
	frames, bytes int
}

// busy counts a frame.
func (n *narrow) busy(frame []byte) bool {
	if now := time.Now(); now.Sub(n.since) > busyPeriod {
		n.since, n.frames, n.bytes = now, 0, 0
	}
	n.frames, n.bytes = n.frames+1, n.bytes+len(frame)
	return n.frames >= busyFrames || n.bytes >= busyBytes
}

// transmit sends a frame on the session, and starts to widen one that has become busy.
func (l *outLane) transmit(frame []byte) {
	s, n := l.session, l.narrow
	s.send(frame, haste(!wire.TellsOfProgress(frame)))
	if n != nil && n.busy(frame) && l.mesh.ctx.Err() == nil {
		l.narrow = nil
		missing := n.full.size() - s.size()
		l.mesh.running.Go(func() { l.widen(s, n, missing) })
	}
}

// widen says nothing of a failure. The first connections show whether the peer is well.
func (l *outLane) widen(s *session, n *narrow, missing int) {
	more, err := dialAll(l.mesh.ctx, n.dialer, missing)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.session != s || l.mesh.ctx.Err() != nil:
		closeAll(more)
	case err != nil:
		n.since, l.narrow = time.Time{}, n
	default:
		s.widen(n.full, more)
		l.watchAll(s, more)
	}
}
