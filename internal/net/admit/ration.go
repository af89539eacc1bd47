package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A round is timed once in timedEvery writes, and at most once in keptRound.
	timedEvery = 256
	// Only a round in which leastCrowd clients have sent leastFlood writes counts. Any other is long for a slow step.
	leastCrowd = 100
	leastFlood = 2000
)

// Ration bounds the queue of a crowd that writes straight to a primary.
//
// That queue lies in the clients' sockets, where nothing counts it. But the node goes round them, and takes all
// that each holds, so a write waits for about one round. While rounds are long, each client gets only its newest
// writes through. One that waits for each answer loses none, and nor do a few heavy ones.
type Ration struct {
	goRound   func(done func(shard.Instant))
	confirmed atomic.Bool // Since the last batch.

	mu                          sync.Mutex
	untimed                     int // Writes since a round was last timed.
	clients                     int // Those who have sent them.
	timing                      bool
	timedAt                     shard.Instant
	round                       time.Duration // The last that was timed.
	confirmedAt                 shard.Instant
	excusedUntil, rationedUntil shard.Instant
}

// Sender is what a Ration knows of one connection.
type Sender struct{ countedIn shard.Instant }

// NewRation takes a function that does not block, and calls done once it has waited wherever a client's write would.
func NewRation(goRound func(done func(shard.Instant))) *Ration { return &Ration{goRound: goRound} }

// Confirmed notes that the node has confirmed a write.
func (r *Ration) Confirmed() {
	if !r.confirmed.Load() {
		r.confirmed.Store(true)
	}
}

// Excess returns how many of the writes that have gathered on one connection must be refused.
func (r *Ration) Excess(from *Sender, writes int, now shard.Instant) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.confirmed.Swap(false) {
		if stall := now.Sub(r.confirmedAt); stall > leastStall {
			r.excusedUntil = now.Add(min(stall, longestExcuse))
		}
		r.confirmedAt = max(r.confirmedAt, now)
	}
	round := r.timeRound(from, writes, now)
	excused := now < r.excusedUntil || now.Sub(r.confirmedAt) > leastStall
	if round <= keptRound || now >= r.rationedUntil && (round < floodedRound || excused) { // A flood causes stalls of its own.
		return 0
	}
	excess := int(time.Duration(writes) * (round - keptRound) / round)
	if excess > 0 {
		r.rationedUntil = now.Add(rationFor)
	}
	return excess
}

// timeRound returns the length of a round, and times another if that is due.
func (r *Ration) timeRound(from *Sender, writes int, now shard.Instant) time.Duration {
	if from.countedIn != r.timedAt {
		from.countedIn = r.timedAt
		r.clients++
	}
	if r.untimed += writes; r.timing {
		return max(r.round, r.crowdedFor(now))
	}
	if now.Sub(r.timedAt) > r.round+leastStall {
		r.round = 0
	}
	if r.untimed >= timedEvery && now.Sub(r.timedAt) >= keptRound {
		r.untimed, r.clients, r.timing, r.timedAt = 0, 0, true, now
		r.goRound(func(end shard.Instant) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.timing, r.round = false, r.crowdedFor(end)
		})
	}
	return r.round
}

// crowdedFor returns how long the round that is being timed has lasted, or zero unless a crowd is the cause.
func (r *Ration) crowdedFor(now shard.Instant) time.Duration {
	if r.clients < leastCrowd || r.untimed < leastFlood {
		return 0
	}
	return now.Sub(r.timedAt)
}
