package state

import "github.com/cascade-kv/cascade/internal/shard"

// This file tells any copy, and not only a primary, how far the deletes of expired keys have come.

const (
	// sweptLife is for how many milliseconds an answer of Swept is given again.
	sweptLife shard.WallTime = 100
	// sweptRounds bounds the stale rows of the tables' indexes that one call passes, in multiples of maxStalePerCall.
	sweptRounds = 32
)

// swept is an answer of Swept, and when it was asked for.
type swept struct {
	askedAt, to shard.WallTime
	at          shard.Position
}

// Swept returns a time, now at the latest, and a position at which no row is left that was due before that time.
// It touches only memory, so the time may be too early. Later calls make up for that.
func (s *Store) Swept(id shard.ID, now shard.WallTime) (shard.WallTime, shard.Position) {
	sh := s.shard(id)
	sh.mu.RLock()
	last := sh.lastSwept
	sh.mu.RUnlock()
	if last.askedAt <= now && now < last.askedAt+sweptLife {
		return last.to, last.at
	}
	last = swept{askedAt: now, to: now}
	s.passStale(sh, now)
	if next := s.NextExpiry(id); next != 0 {
		last.to = min(now, next)
	}
	applied, _ := s.Applied(id) // After the look at the rows, so that it is past their deletes.
	last.at = applied.Position
	sh.mu.Lock()
	sh.lastSwept = last
	sh.mu.Unlock()
	return last.to, last.at
}

// passStale drops the stale rows at the start of each index, as Expired does on a primary.
func (s *Store) passStale(sh *shardState, now shard.WallTime) {
	for range sweptRounds {
		sh.mu.Lock()
		passed := sh.active.passStale(now, nil) + sh.frozen.passStale(now, sh.active)
		sh.mu.Unlock()
		if passed < maxStalePerCall {
			break
		}
	}
	sh.mu.Lock()
	wanted := sh.dueOnDisk(now, minScouted, new(keySet))
	sh.scouting = sh.scouting || wanted > 0
	sh.mu.Unlock()
	if wanted > 0 {
		s.scout(sh, now+scoutAhead, wanted)
	}
}

// passStale returns how many rows of its index the table has dropped.
func (t *table) passStale(now shard.WallTime, newer *table) int {
	if t == nil {
		return 0
	}
	before := len(t.expiries)
	t.expired(now, 1, maxStalePerCall, newer, new(keySet))
	return before - len(t.expiries)
}
