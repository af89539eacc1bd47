package route

import (
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

const pageShards = 32

type page [pageShards]atomic.Uint64

// Session holds the highest position seen or written in each shard (R3). It is
// safe for concurrent use and takes no lock. Pages appear on first use, so a
// session that touches few of many shards stays small.
type Session struct {
	cluster shard.ClusterID
	shards  int
	pages   []atomic.Pointer[page]
	barrier atomic.Int64           // When the last barrier token was resumed, or zero.
	moment  atomic.Pointer[Moment] // A barrier with a name, or nil.
	// claimed holds the positions of the tokens that it has resumed, or is nil. They are only
	// somebody's word, so they are kept apart from those that nodes have given. See Disown.
	claimed atomic.Pointer[Session]
}

// NewSession returns an empty session.
func NewSession(cluster shard.ClusterID, shards int) *Session {
	pages := make([]atomic.Pointer[page], (shards+pageShards-1)/pageShards)
	return &Session{cluster: cluster, shards: shards, pages: pages}
}

// After returns the least position that the session's next read may reflect.
func (s *Session) After(id shard.ID) shard.Position {
	if claimed := s.claimed.Load(); claimed != nil {
		return max(s.Observed(id), claimed.Observed(id))
	}
	return s.Observed(id)
}

// Observed is After without the positions that only a token has named.
func (s *Session) Observed(id shard.ID) shard.Position {
	if int(id) >= s.shards {
		return 0
	}
	p := s.pages[id/pageShards].Load()
	if p == nil {
		return 0
	}
	return shard.Position(p[id%pageShards].Load())
}

// warm fetches a shard's position. The session may be nil.
func (s *Session) warm(id shard.ID) {
	if s != nil && int(id) < s.shards {
		if p := s.pages[id/pageShards].Load(); p != nil {
			prefetch.Object(&p[id%pageShards])
		}
	}
}

// Observe records a position. Call it before the answer reaches its caller.
func (s *Session) Observe(id shard.ID, position shard.Position) {
	if position <= s.Observed(id) || int(id) >= s.shards {
		return
	}
	slot := &s.pages[id/pageShards]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, new(page))
	}
	highest := &slot.Load()[id%pageShards]
	for {
		old := highest.Load()
		if old >= uint64(position) || highest.CompareAndSwap(old, uint64(position)) {
			return
		}
	}
}

// Merge raises s to every barrier and position that other holds.
func (s *Session) Merge(other *Session) {
	s.MergePositions(other) // First, since a barrier can replace one meanwhile. See Disown.
	s.raiseBarrier(shard.Instant(other.barrier.Load()))
	s.Follow(other.moment.Load())
}

// MergePositions is Merge without the barriers. It is for shards that have been read behind those.
func (s *Session) MergePositions(other *Session) {
	for id := range shard.ID(other.shards) {
		s.Observe(id, other.After(id))
	}
}

// claim merges the positions of a token.
func (s *Session) claim(token *Session) {
	s.claimed.CompareAndSwap(nil, NewSession(s.cluster, s.shards))
	s.raiseBarrier(shard.Instant(token.barrier.Load()))
	s.claimed.Load().Merge(token)
}

// Disown follows a read that no copy could serve at a position. If only a token named that, the
// token may be forged, and must fail no further read. A barrier takes its place, which covers
// whatever true position it stood for or had replaced.
func (s *Session) Disown(id shard.ID, position shard.Position) {
	claimed := s.claimed.Load()
	if claimed == nil || position <= s.Observed(id) || claimed.Observed(id) != position {
		return
	}
	s.raiseBarrier(clock.Now())
	claimed.pages[id/pageShards].Load()[id%pageShards].CompareAndSwap(uint64(position), 0)
}

// Birth is when a client or a connection began. Its reads must reflect all that
// was committed by then, so that it sees nothing older than whatever its owner
// saw before it restarted or reconnected (R3).
type Birth struct{ at time.Time }

// NewBirth returns the present.
func NewBirth() Birth { return Birth{at: time.Now()} }

// driftShare is the part of an age given up for clocks that run at different rates.
const driftShare = 500

// Cap lowers a read's greatest age to b's own. The node counts back from the
// read's arrival, which is later than now, so delay only makes the cap stricter.
func (b Birth) Cap(maxAge time.Duration) time.Duration { return capAge(maxAge, time.Since(b.at)) }

// Left returns for how much longer Cap lowers the default age.
func (b Birth) Left() time.Duration {
	return max(0, shard.MaxAge+shard.MaxAge/(driftShare-1)-time.Since(b.at))
}

func capAge(maxAge, age time.Duration) time.Duration {
	if maxAge > shard.MaxAge {
		return maxAge // Bad input stays bad, whatever the client's age.
	}
	return min(maxAge, age-age/driftShare)
}
