package pace

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A ration begins once a primary has refused manyShards since it last confirmed a write, at least rationAfter ago.
	manyShards  = 32
	rationAfter = time.Second
	// It lets beatTries shards that have been refused try on each beat, and as many that have not.
	rationBeat = 200 * time.Millisecond
	beatTries  = 8
	// Each shard that comes back earns earnedTries more.
	earnedTries = 4
	// It ends once beatTries have come back with no refusal between them, or none has needed a try for rationLife.
	rationLife = 3 * time.Second
)

// Refusals rations a forwarder's attempts at a primary that refuses many shards. A refusal costs
// that primary much of what a write does, and it needs the time for its recovery. So a few shards
// try for all, however many wait. The zero value admits everything.
type Refusals struct {
	confirmedAt shard.Instant
	shards      map[shard.ID]lastTry // Nil while all is well.

	beatEndsAt         shard.Instant // Zero unless there is a ration.
	firstTries, others int           // Left in this beat.
	earned             int
	backInARow         int
}

type lastTry struct {
	beatEndsAt         shard.Instant
	refused, confirmed bool
}

// Rationed reports that some writes may have to wait.
func (r *Refusals) Rationed() bool { return r.beatEndsAt != 0 }

// NextBeat returns when a write that was not admitted should ask again.
func (r *Refusals) NextBeat() shard.Instant { return r.beatEndsAt }

// Admit reports whether a write to a shard may leave now.
func (r *Refusals) Admit(id shard.ID, now shard.Instant) bool {
	if r.Rationed() && now.Sub(r.beatEndsAt) > rationLife {
		r.end()
	}
	if !r.Rationed() || r.shards[id].confirmed {
		return true
	}
	if now >= r.beatEndsAt {
		r.beatEndsAt, r.firstTries, r.others = now.Add(rationBeat), beatTries, beatTries
	}
	last, left := r.shards[id], &r.firstTries
	if last.refused {
		left = &r.others // So those that are stuck cannot keep a sound one waiting.
	}
	if *left == 0 {
		left = &r.earned
	}
	if *left == 0 || last.beatEndsAt == r.beatEndsAt {
		return false
	}
	*left--
	last.beatEndsAt = r.beatEndsAt
	r.shards[id] = last
	return true
}

// Refused notes that the primary could not take a shard's write, or that its connection has ended under one.
func (r *Refusals) Refused(id shard.ID, now shard.Instant) {
	if r.shards == nil {
		r.shards = make(map[shard.ID]lastTry)
	}
	r.shards[id], r.backInARow = lastTry{beatEndsAt: r.shards[id].beatEndsAt, refused: true}, 0
	if !r.Rationed() && len(r.shards) >= manyShards && now.Sub(r.confirmedAt) >= rationAfter {
		r.beatEndsAt = now
	}
}

// Changed notes that a shard has a new config, so that its earlier refusals say little.
func (r *Refusals) Changed(id shard.ID) {
	if r.shards[id].refused {
		delete(r.shards, id)
	}
}

// Confirmed notes that the primary has taken a shard's write. It reports whether that has ended a ration.
func (r *Refusals) Confirmed(id shard.ID, now shard.Instant) (ended bool) {
	if r.confirmedAt = now; !r.Rationed() {
		r.shards = nil
		return false
	}
	if r.shards[id].confirmed {
		return false
	}
	r.shards[id] = lastTry{confirmed: true}
	r.earned, r.backInARow = r.earned+earnedTries, r.backInARow+1
	if ended = r.backInARow >= beatTries; ended {
		r.end()
	}
	return ended
}

func (r *Refusals) end() { *r = Refusals{confirmedAt: r.confirmedAt} }
