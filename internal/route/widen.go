package route

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/link"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A lost packet holds up all that follows it for a round trip. Below wideFrames in
	// wideWindow little follows, so a node's many quiet clients keep one connection each.
	wideFrames = 16
	wideWindow = 500 * time.Millisecond
	widenRetry = 10 * time.Second
)

// widener moves a busy connection to another region onto a bundle. The connection's
// writer owns it.
type widener struct {
	ready  chan *link.Conn // Gets the bundle. Nil until the first dial.
	since  shard.Instant
	frames int
}

// due counts a frame, and reports whether to start now.
func (w *widener) due(now shard.Instant) bool {
	if now.Sub(w.since) > wideWindow {
		w.since, w.frames = now, 0
	}
	w.frames++
	return w.ready == nil && w.frames >= wideFrames
}

// start dials in the background. A node that refuses a bundle, as an older or a full
// one does, is still served on the first connection.
func (w *widener) start(ctx context.Context, r *Router, p *peer, n *connection) {
	ready := make(chan *link.Conn, 1)
	w.ready = ready
	go func() {
		for ctx.Err() == nil {
			if bundle, err := link.DialBundle(ctx, p.Addr, r.dialOptions(p)); err == nil {
				r.listen(ctx, p, n, bundle)
				ready <- bundle
				return
			}
			select {
			case <-time.After(jitter(widenRetry)):
			case <-ctx.Done():
			}
		}
	}()
}
