package route

import (
	"cmp"

	"github.com/cascade-kv/cascade/internal/shard"
)

// bypass takes one shard's writes round a forwarder that serves other shards and not this
// one, as when only its link to one primary is cut.
type bypass struct {
	detours   int           // Of the way that last delivered a write. Zero is the group's.
	owedSince shard.Instant // The first write since then, or zero.
	nextScout shard.Instant
	nextTry   shard.Instant // When a write tries the group's way again.
}

// detoursFor returns the way on which a new write starts.
func (b *bypass) detoursFor(now shard.Instant) int {
	b.owedSince = cmp.Or(b.owedSince, now)
	switch further := scoutDetours(b.owedSince, now); {
	case further > 0 && now >= b.nextScout:
		b.nextScout = scoutAfter(b.owedSince, now)
		return (b.detours + further) % (maxDetours + 1)
	case b.detours > 0 && now >= b.nextTry:
		b.nextTry = now.Add(avoidFor)
		return 0
	}
	return b.detours
}

func (b *bypass) served(detours int, now shard.Instant) {
	if b.detours == 0 {
		b.nextTry = now.Add(avoidFor)
	}
	b.detours, b.owedSince = min(detours, maxDetours), 0
}

// scoutAfter returns when the next write may scout. That is never later than the next way's turn.
func scoutAfter(owedSince, now shard.Instant) shard.Instant {
	return now.Add(pollEvery - now.Sub(owedSince)%pollEvery)
}

// scoutDetours takes the other ways in turn, once one has owed a write for too long.
func scoutDetours(owedSince, now shard.Instant) int {
	turns := int(now.Sub(owedSince) / forwardFor)
	if owedSince == 0 || turns == 0 {
		return 0
	}
	return 1 + (turns-1)%maxDetours
}
