package route

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A barrier token lists no positions. It stands for all that had committed when it was
// made, so whoever resumes it reads nothing from before that moment, as a new client
// does (R3). It is short however many shards there are, and costs a read a proof.

// maxCookieChars leaves half of a cookie for the rest of a user's session.
const maxCookieChars = 2048

// BarrierToken returns a token that covers whatever has been read or written until now.
func (s *Session) BarrierToken() string { return sealToken(s.tokenHead(barrierVersion)) }

// ShortToken is Token, or BarrierToken where that would not fit a cookie.
func (s *Session) ShortToken(only ...shard.ID) string {
	if token := s.Token(only...); len(token) <= maxCookieChars {
		return token
	}
	return s.BarrierToken()
}

// Cap lowers the greatest age of a read that starts at a given time, so that it does not
// reach back past the last barrier.
func (s *Session) Cap(maxAge time.Duration, start shard.Instant) time.Duration {
	barrier := shard.Instant(s.barrier.Load())
	if m := s.moment.Load(); m != nil {
		barrier = max(barrier, m.by)
	}
	if barrier == 0 {
		return maxAge
	}
	return capAge(maxAge, max(0, start.Sub(barrier)))
}

// CapNow is Cap for a read that starts now.
func (s *Session) CapNow(maxAge time.Duration) time.Duration {
	if s.barrier.Load() == 0 && s.moment.Load() == nil {
		return maxAge
	}
	return s.Cap(maxAge, clock.Now())
}

// BehindBarrier reports that a barrier still binds reads, so that positions cannot stand for the session.
func (s *Session) BehindBarrier() bool { return s.CapNow(shard.MaxAge) < shard.MaxAge }

// BehindPlainBarrier reports that such a barrier has no name, so a token would begin it anew wherever it is resumed.
func (s *Session) BehindPlainBarrier() bool {
	at := shard.Instant(s.barrier.Load())
	return at != 0 && (&Moment{by: at}).binds()
}

func (s *Session) raiseBarrier(at shard.Instant) {
	for old := s.barrier.Load(); old < int64(at) && !s.barrier.CompareAndSwap(old, int64(at)); {
		old = s.barrier.Load()
	}
}
