package poll

import (
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A kernel dates only a connection's latest bytes. What lies before them is dated by the last Sweep
// that did not find it, however late the loop or the reader is.

// sweptAt is a shard.Instant. All input that came before it has been noticed.
var sweptAt atomic.Int64

// since returns a time before which none of the unread input came. It needs the Socket's lock.
func (d *direction) since() shard.Instant {
	if d.ready {
		return d.readySince
	}
	return shard.Instant(sweptAt.Load())
}

// InputSince returns a time before which none of the last read's input came. That is zero
// if it may have come before Adopt, and otherwise as near as calls of Sweep are frequent.
func (s *Socket) InputSince() shard.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.in.triedSince
}
