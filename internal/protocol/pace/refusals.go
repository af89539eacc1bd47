package pace

import (
	"cmp"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Refusals rations a forwarder's attempts at a primary that refuses many shards and serves none. A refusal
// costs that primary much of what a write does, and it needs the time for its recovery. So a few shards
// try for all, until their tries are served. The zero value admits everything.
type Refusals struct {
	servedAt shard.Instant
	shards   map[shard.ID]lastTry // Since then.

	beatEndsAt             shard.Instant // Zero unless there is a ration.
	stuckTries, otherTries int           // Left in this beat.
	refusedBeat            shard.Instant // The end of the latest beat with a refused try.
	easedAt                shard.Instant // When the first shard was served, or zero.
}

type lastTry struct {
	beatEndsAt, settlesAt shard.Instant
	stuck, served         bool
}

// Rationed reports that some writes may have to wait.
func (r *Refusals) Rationed() bool { return r.beatEndsAt != 0 }

// NextBeat returns when a write that was not admitted should ask again.
func (r *Refusals) NextBeat() shard.Instant { return r.beatEndsAt }

// Admit reports whether a write to a shard may leave now.
func (r *Refusals) Admit(id shard.ID, now shard.Instant) bool {
	if r.Rationed() && now.Sub(r.beatEndsAt) > rationLife {
		*r = Refusals{}
	}
	if !r.Rationed() || r.shards[id].served {
		return true
	}
	if now >= r.beatEndsAt {
		tries := beatTries
		if r.easedAt != 0 {
			tries += easeTries * int(now.Sub(r.easedAt)/rationBeat)
		}
		r.beatEndsAt, r.stuckTries, r.otherTries = now.Add(rationBeat), tries, tries
	}
	last, left := r.shards[id], &r.otherTries
	if last.stuck {
		left = &r.stuckTries // So those cannot keep a sound one waiting.
	}
	if *left == 0 || last.beatEndsAt == r.beatEndsAt {
		return false
	}
	*left--
	last.beatEndsAt = r.beatEndsAt
	r.shards[id] = last
	return true
}

// Refused notes that the primary takes none of a shard's writes, or that its connection has ended under one.
func (r *Refusals) Refused(id shard.ID, now shard.Instant) {
	if r.shards == nil {
		r.shards = make(map[shard.ID]lastTry)
	}
	last := r.shards[id]
	last.stuck, last.served = now >= last.settlesAt, false
	r.refusedBeat = max(r.refusedBeat, last.beatEndsAt)
	if r.shards[id] = last; !r.Rationed() && len(r.shards) >= manyShards && now.Sub(r.servedAt) >= rationAfter {
		r.beatEndsAt = now
	}
}

// Changed notes that a shard has a new config.
func (r *Refusals) Changed(id shard.ID, now shard.Instant) {
	if _, tried := r.shards[id]; tried || r.Rationed() {
		r.shards[id] = lastTry{settlesAt: now.Add(settleFor)}
	}
}

// Served notes any other answer to a write. It reports whether that has ended a ration.
func (r *Refusals) Served(id shard.ID, now shard.Instant) (ended bool) {
	if r.Rationed() {
		// A refusal comes back sooner than a confirmation, so any from this try's beat is known by now.
		r.easedAt = cmp.Or(r.easedAt, now)
		if r.shards[id].beatEndsAt <= r.refusedBeat && now.Sub(r.easedAt) < easeFor {
			r.shards[id] = lastTry{served: true}
			return false
		}
	}
	ended = r.Rationed()
	*r = Refusals{servedAt: now}
	return ended
}
