package admit

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A round is timed once in timedEvery writes, and at most once in keptRound.
	timedEvery = 256
	// Rationing begins once a round takes floodedRound, and aims for keptRound.
	floodedRound = 500 * time.Millisecond
	keptRound    = 250 * time.Millisecond
	// The share that is taken grows by at most mostEasing with each round.
	mostEasing  = 1.1
	mostRefused = 0.9
	// A time of over leastStall without a confirmed write leaves a backlog. That is excused for as long again, up to longestExcuse.
	leastStall    = time.Second
	longestExcuse = 5 * time.Second
)

// Ration bounds the queue of a crowd that writes straight to a primary.
//
// That queue lies in the clients' sockets, where nothing counts it. But the node goes round them, and takes all
// that each holds, so a write waits for about one round. While rounds are long, each client gets only its newest
// writes through. One that waits for each answer loses none, and a few heavy ones make no long round.
type Ration struct {
	goRound   func(done func(shard.Instant))
	confirmed atomic.Bool // Since the last batch.

	mu                        sync.Mutex
	untimed                   int // Writes since a round was last timed.
	timing                    bool
	timedAt                   shard.Instant
	refused                   float64 // The share of each connection's writes.
	confirmedAt, excusedUntil shard.Instant
}

// NewRation takes a function that does not block, and calls done once it has waited wherever a client's write would.
func NewRation(goRound func(done func(shard.Instant))) *Ration { return &Ration{goRound: goRound} }

// Confirmed notes that the node has confirmed a write.
func (r *Ration) Confirmed() {
	if !r.confirmed.Load() {
		r.confirmed.Store(true)
	}
}

// Excess returns how many of the writes that have gathered on one connection must be refused.
func (r *Ration) Excess(writes int, now shard.Instant) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.confirmed.Swap(false) {
		if stall := now.Sub(r.confirmedAt); stall > leastStall {
			r.excusedUntil = now.Add(min(stall, longestExcuse))
		}
		r.confirmedAt = max(r.confirmedAt, now)
	}
	if r.timeRound(writes, now); now < r.excusedUntil || now.Sub(r.confirmedAt) > leastStall {
		r.refused = 0
		return 0
	}
	if r.timing { // A long round must not be waited out.
		return int(float64(writes) * max(r.refused, r.refusedAfter(now.Sub(r.timedAt))))
	}
	return int(float64(writes) * r.refused)
}

// refusedAfter returns the share to refuse after a round of this length.
func (r *Ration) refusedAfter(round time.Duration) float64 {
	if r.refused == 0 && round < floodedRound {
		return 0
	}
	// Clients shed further writes for each refusal, so half a step goes the whole way.
	step := min(math.Sqrt(float64(keptRound)/float64(max(round, 1))), mostEasing)
	return min(max(1-(1-r.refused)*step, 0), mostRefused)
}

// timeRound starts to time a round, if that is due.
func (r *Ration) timeRound(writes int, now shard.Instant) {
	if r.untimed += writes; r.timing || now.Sub(r.timedAt) < keptRound || r.untimed < timedEvery && r.refused == 0 {
		return
	}
	if r.untimed < timedEvery { // Any flood has ended.
		r.refused = 0
	}
	r.untimed, r.timing, r.timedAt = 0, true, now
	r.goRound(func(end shard.Instant) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.timing, r.refused = false, r.refusedAfter(end.Sub(now))
	})
}
