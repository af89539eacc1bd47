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
}

// proofFor finds the least age at which the read rule would admit a request. So a stopped clock counts as it does for a read (R4).
func (view *copyView) proofFor(bound freshness.Bound) proof {
	now := clock.Now()
	for bound.MaxAge = ageStep; bound.MaxAge <= shard.MaxAge; bound.MaxAge += ageStep {
		if view.judge(bound, now) == freshness.Fresh {
			return proof{bound.MaxAge, shard.Position(view.applied.Load())}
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
