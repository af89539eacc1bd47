package admit

import (
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A round is timed once in timedEvery writes, and at most once in keptRound.
	timedEvery = 256
	// Only a round in which leastCrowd clients have sent leastFlood writes counts. Any other is long for a slow step.
	leastCrowd = 100
	leastFlood = 2000
	// mostGrowth is the largest factor between two rounds' quotas.
	mostGrowth = 1.25
)

// Ration bounds the queue of a crowd that writes straight to a primary.
//
// That queue lies in the clients' sockets, where nothing counts it. But the node goes round them, and takes all
// that each holds, so a write waits for one or two rounds. Once those are long, each client gets only a quota of its
// newest writes through in each. One that waits for each answer loses none, and nor do a few heavy ones.
type Ration struct {
	goRound   func(done func(shard.Instant))
	confirmed atomic.Int64 // Since the last batch.

	mu                          sync.Mutex
	round                       round // Since the last timing began.
	timing                      bool
	quota                       float64 // Zero if there is none.
	confirmedAt                 shard.Instant
	excusedUntil, rationedUntil shard.Instant
}

// round counts the writes that have come since some time, those who have sent them, and those that were confirmed.
type round struct {
	began                      shard.Instant
	writes, clients, confirmed int
}

func (r round) crowded() bool { return r.clients >= leastCrowd && r.writes >= leastFlood }

// evenQuota divides among the clients what the node confirms in keptRound.
func (r round) evenQuota(now shard.Instant) float64 {
	return max(1, float64(r.confirmed)*float64(keptRound)/float64(now.Sub(r.began))/float64(r.clients))
}

// Sender is what a Ration knows of one connection.
type Sender struct{ countedIn shard.Instant }

// NewRation takes a function that does not block, and calls done once it has waited wherever a client's write would.
func NewRation(goRound func(done func(shard.Instant))) *Ration { return &Ration{goRound: goRound} }

// Confirmed notes that the node has confirmed a write.
func (r *Ration) Confirmed() { r.confirmed.Add(1) }

// Excess returns how many of the writes that have gathered on one connection must be refused.
func (r *Ration) Excess(from *Sender, writes int, now shard.Instant) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(from, writes, now)
	if r.timing {
		r.beginIfFlooded(now)
	} else if r.round.writes >= timedEvery && now.Sub(r.round.began) >= timingGap {
		r.round, r.timing = round{began: now}, true
		r.goRound(r.endRound)
	}
	if now >= r.rationedUntil {
		r.quota = 0
	}
	if r.quota == 0 || writes <= int(r.quota) {
		return 0
	}
	r.rationedUntil = now.Add(rationFor)
	return writes - int(r.quota)
}

func (r *Ration) count(from *Sender, writes int, now shard.Instant) {
	if confirmed := r.confirmed.Swap(0); confirmed > 0 {
		if stall := now.Sub(r.confirmedAt); stall > leastStall {
			r.excusedUntil = now.Add(min(stall, longestExcuse))
		}
		r.confirmedAt = max(r.confirmedAt, now)
		r.round.confirmed += int(confirmed)
	}
	if r.round.writes += writes; from.countedIn != r.round.began {
		from.countedIn = r.round.began
		r.round.clients++
	}
}

func (r *Ration) beginIfFlooded(now shard.Instant) {
	excused := now < r.excusedUntil || now.Sub(r.confirmedAt) > leastStall
	if r.quota == 0 && !excused && r.round.crowded() && now.Sub(r.round.began) >= floodedRound {
		r.quota, r.rationedUntil = r.round.evenQuota(now), now.Add(rationFor)
	}
}

// endRound steers the quota so that a round takes keptRound.
func (r *Ration) endRound(now shard.Instant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timing = false
	switch change := float64(keptRound) / float64(now.Sub(r.round.began)); {
	case r.quota == 0:
		r.beginIfFlooded(now)
	case !r.round.crowded():
		r.quota *= mostGrowth
	default:
		r.quota = max(1, r.quota*min(change, mostGrowth))
	}
}
