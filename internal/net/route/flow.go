package route

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Bytes that are still flowing are not silence: a node cannot answer a request, or any
// question behind it, before all of it has come. But a frozen node's machine takes bytes too.
// So only those count that were on their way when the node was last heard, or first asked.

// largeFrame takes a quarter of a second at half a megabit a second.
const largeFrame = 16 << 10

// upload follows a connection's large frames. Its numbers are those of link.Progress.
type upload struct {
	end      int64 // Of the last large frame.
	excused  int64 // Progress up to here is a sign of life. Zero after an answer, until it is set again.
	movedAt  shard.Instant
	followed bool
}

// flowedAt returns when a frame was last seen to move, in either direction.
func (n *connection) flowedAt() shard.Instant {
	if n.link == nil {
		return 0
	}
	return max(n.upload.movedAt, n.link.ArrivingAt())
}

func (n *connection) flowing(now shard.Instant) bool { return now.Sub(n.flowedAt()) < answerWithin }

// lastSign returns when the node last showed that it may be alive.
func (n *connection) lastSign() shard.Instant { return max(n.heardAt, n.flowedAt()) }

// sentLarge follows a frame that has just been sent, until it has arrived.
func (r *Router) sentLarge(ctx context.Context, n *connection) {
	at := n.link.Progress()
	r.mu.Lock()
	defer r.unlock()
	u := &n.upload
	if u.end = at.Sent; u.excused == 0 {
		u.excused = u.end
	}
	if !u.followed && at.Carried < u.end {
		u.followed = true
		go r.follow(ctx, n, at.Carried)
	}
}

func (r *Router) follow(ctx context.Context, n *connection, carried int64) {
	for more := true; more && clock.Sleep(ctx, flowPoll) == nil; {
		at := n.link.Progress()
		r.mu.Lock()
		u := &n.upload
		if u.excused == 0 {
			u.excused = u.end
		}
		if at.Carried > carried && carried < u.excused {
			u.movedAt = r.now()
		}
		carried, more = at.Carried, at.Carried < u.end
		u.followed = more
		r.unlock()
	}
}
