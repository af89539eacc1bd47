package node

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file has what a wire.ListenChanges adds to a Listen. It serves the caches of clients: see package tracking.

// appendChanges adds what an entry does to the wanted keys, without their values. It needs the interest's lock.
func (in *interest) appendChanges(wanted []shard.Effect, e shard.Entry, prefixes [][]byte) []shard.Effect {
	for effect := range e.Effects() {
		if effect.Kind.OfElements() {
			continue
		}
		if effect.Kind != shard.DeleteTag {
			effect.Kind = shard.Delete
		}
		change := shard.Effect{Kind: effect.Kind, Key: effect.Key}
		if in.wants(shard.HashOf(change.Key)) || slices.ContainsFunc(prefixes, change.Reaches) {
			wanted = append(wanted, change)
		}
	}
	return wanted
}

// ageStep is how exactly an answer tells its age.
const ageStep = 200 * time.Millisecond

// proof says that a position is past all that had committed some time before a request arrived.
type proof struct {
	age     time.Duration // Zero if there is none.
	through shard.Position
	sweep   sweep
}

// sweep says that a position is past the deletes of all that had expired some time before it was looked at.
// A deadline changes a key at once, and its delete may be logged much later.
type sweep struct {
	lag     time.Duration
	through shard.Position
}

func (r *reads) proofOf(id shard.ID, bound freshness.Bound) proof {
	p := r.copyViews[id].proofFor(bound)
	p.sweep = r.sweepOf(id)
	return p
}

func (r *reads) sweepOf(id shard.ID) sweep {
	now := r.node.engine.time.span().Latest
	sweptTo, through := r.node.state.Swept(id, now)
	return sweep{time.Duration(min(int64(now-sweptTo), shard.MaxAge.Milliseconds())) * time.Millisecond, through}
}

// proofFor finds the least age at which the read rule would admit a request. So a stopped clock counts as it does for a read (R4).
func (view *copyView) proofFor(bound freshness.Bound) proof {
	now := clock.Now()
	for bound.MaxAge = ageStep; bound.MaxAge <= shard.MaxAge; bound.MaxAge += ageStep {
		if view.judge(bound, now) == freshness.Fresh {
			return proof{age: bound.MaxAge, through: shard.Position(view.applied.Load())}
		}
	}
	return proof{}
}

// ageAt returns that of an answer which has looked as far as a position, or zero.
func (p proof) ageAt(looked shard.Position) time.Duration {
	if looked < p.through {
		return 0
	}
	return p.age
}

// lagAt is ageAt for a sweep.
func (s sweep) lagAt(looked shard.Position) time.Duration {
	if looked < s.through {
		return shard.MaxAge
	}
	return s.lag
}

// unswept returns that of a request's answer. The deletes may have caught up while it waited.
func (r *reads) unswept(w *wait) time.Duration {
	lag := w.proof.sweep.lagAt(w.looked)
	if lag > ageStep {
		lag = min(lag, r.sweepOf(w.req.Shard).lagAt(w.looked))
	}
	return lag
}
