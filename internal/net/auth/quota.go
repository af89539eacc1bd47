package auth

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/wire"
)

// quota counts and limits one token's writes at one server. Each key that a command writes counts as a write.
type quota struct {
	limiter      *rate.Limiter // Nil if there is no limit. It saves up a second of writes.
	writes, shed atomic.Uint64
}

func newQuota(perSecond int) *quota {
	q := new(quota)
	if perSecond > 0 {
		q.limiter = rate.NewLimiter(rate.Limit(perSecond), perSecond)
	}
	return q
}

// Spend takes some writes from the token's quota. It returns how long they must wait for that, or a refusal if
// that would be longer than patience.
func (r *Rights) Spend(writes int, patience time.Duration) (wait time.Duration, _ *wire.Refusal) {
	q := r.quota
	if q == nil {
		return 0, nil
	}
	if q.limiter != nil {
		now := time.Now()
		taken := q.limiter.ReserveN(now, min(writes, r.WritesPerSecond)) // A larger batch could never pass.
		if wait = taken.DelayFrom(now); wait > patience {
			taken.CancelAt(now)
			q.shed.Add(uint64(writes))
			return 0, wire.Refuse(wire.Overloaded, "this token may make %d writes a second at each server", r.WritesPerSecond)
		}
	}
	q.writes.Add(uint64(writes))
	return wait, nil
}
