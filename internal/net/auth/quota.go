package auth

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/wire"
)

// quota counts and limits one token's writes at one server. Each key that a command writes counts as a write.
type quota struct {
	limiter          *rate.Limiter // Nil if there is no limit. It saves up a second of writes.
	writes, shed     atomic.Uint64
	requests, denied atomic.Uint64
	label            atomic.Pointer[string] // Its name in the metrics.
	modest           atomic.Bool            // It has lately written far less than another token.
	weighed          uint64                 // The writes when weigh last looked.
}

func newQuota(perSecond int) *quota {
	q := new(quota)
	if perSecond > 0 {
		q.limiter = rate.NewLimiter(rate.Limit(perSecond), perSecond)
	}
	return q
}

// A token is modest if another has written greedyFactor times as much since the last look, and at least leastGreed.
const greedyFactor, leastGreed = 4, 100

// weigh finds the tokens whose writes are to be shed last. It has no effect unless a primary is overloaded.
func weigh(tokens map[tokenHash]*Rights) {
	recent, most := make(map[*quota]uint64, len(tokens)), uint64(0)
	for _, r := range tokens {
		q, writes := r.quota, r.quota.writes.Load()
		recent[q], q.weighed = writes-q.weighed, writes
		most = max(most, recent[q])
	}
	for q, writes := range recent {
		q.modest.Store(most >= leastGreed && greedyFactor*writes <= most)
	}
}

// IsModest says what shard.Write.Modest is for the token's writes.
func (r *Rights) IsModest() bool { return r.quota != nil && r.quota.modest.Load() }

// Spend takes some writes from the token's quota. It returns how long they must wait for that, or a refusal if
// that would be longer than patience.
func (r *Rights) Spend(writes int, patience time.Duration) (wait time.Duration, _ *wire.Refusal) {
	q := r.quota
	if q == nil {
		return 0, nil
	}
	if q.limiter != nil {
		now := time.Now()
		taken := q.limiter.ReserveN(now, min(writes, r.WritesPerSecond)) // A larger batch could never pass, so it owes the rest.
		if wait = taken.DelayFrom(now); wait > patience {
			taken.CancelAt(now)
			q.shed.Add(uint64(writes))
			return 0, wire.Refuse(wire.Overloaded, "this token may make %d writes a second at each server", r.WritesPerSecond)
		}
		for owed := writes - r.WritesPerSecond; owed > 0; owed -= r.WritesPerSecond {
			q.limiter.ReserveN(now, min(owed, r.WritesPerSecond))
		}
	}
	q.writes.Add(uint64(writes))
	return wait, nil
}
