package state

import (
	"slices"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Expired runs inside a step, so it reads no disk. It sends a scout ahead, which moves
// the next rows of the disk's expiry index into memory and checks them against their rows.
const (
	// scoutAhead is how many milliseconds before their time keys are looked for.
	scoutAhead shard.WallTime = 250
	// A scout takes at least minScouted index rows if so many are due, up to maxScoutedBytes.
	minScouted      = 1024
	maxScoutedBytes = 1 << 20
)

// scouted is a row of the disk's expiry index.
type scouted struct {
	expiryKey
	holds   shard.Type  // Set before checked.
	checked atomic.Bool // It described its row.
	stale   atomic.Bool // It did not, or a flush has written the key since.
}

// dueOnDisk adds the checked keys that are due to found. It returns how many rows a scout
// should look for, which follows how fast they are used. The caller holds sh.mu.
func (sh *shardState) dueOnDisk(now shard.WallTime, limit int, found *keySet) (wanted int) {
	horizon, near := expiryRank(now+scoutAhead), 0
	sh.scouted = slices.DeleteFunc(sh.scouted, func(e *scouted) bool {
		switch {
		case e.stale.Load():
			return true
		case e.rank > horizon:
		case e.rank > expiryRank(now) || !e.checked.Load() || len(*found) == limit:
			near++
		case sh.written(e.key):
			return true // A table has an index of its own, and its flush lowers the floor.
		default:
			found.add(e.key, e.holds)
		}
		return false
	})
	if wanted = max(minScouted, min(limit, 2*len(*found))); sh.scouting || near >= wanted || sh.expiryFloor.rank > horizon {
		return 0
	}
	return wanted
}

// MayBeDue reports false only if a key does not expire at or before now. It touches only memory, and is
// exact but for stale rows of the index, unless the scouts have fallen behind.
func (s *Store) MayBeDue(id shard.ID, key []byte, now shard.WallTime) bool {
	sh, name, rank := s.shard(id), string(key), expiryRank(now)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, t := range [...]*table{sh.active, sh.frozen} {
		if row, decided := t.decides(name); decided {
			return row.Due(now)
		}
	}
	return sh.expiryFloor.rank <= rank || slices.ContainsFunc(sh.scouted, func(e *scouted) bool { return e.rank <= rank && e.key == name })
}

func (sh *shardState) written(key string) bool {
	_, inActive := sh.active.decides(key)
	_, inFrozen := sh.frozen.decides(key)
	return inActive || inFrozen
}

// forgetScouted marks the keys of a table that is about to go.
func (sh *shardState) forgetScouted(t *table) {
	for _, e := range sh.scouted {
		if _, written := t.decides(e.key); written {
			e.stale.Store(true)
		}
	}
}

// scout takes index rows from the floor on, until some number of them are not stale. The
// store tells its owner of any error.
func (s *Store) scout(sh *shardState, horizon shard.WallTime, rows int) {
	var found []*scouted
	finish := func() {
		sh.mu.Lock()
		defer sh.mu.Unlock()
		sh.scouted = slices.DeleteFunc(sh.scouted, func(e *scouted) bool { return e.stale.Load() })
		if sh.scouting = len(found) == rows && len(sh.scouted) < rows; sh.scouting {
			s.scout(sh, horizon, rows)
		}
	}
	check := func(i int) {
		e := found[i]
		if row, err := s.Lookup(sh.id, []byte(e.key)); err == nil && e.describes(row) {
			e.holds = row.Type
			e.checked.Store(true)
		} else if err == nil {
			e.stale.Store(true)
		}
	}
	s.readAside(&readJob{
		reads: 1,
		read:  func(int) { found = s.raiseFloor(sh, horizon, rows) },
		done: func() {
			if len(found) == 0 {
				finish()
			} else {
				s.readAside(&readJob{reads: len(found), read: check, done: finish})
			}
		},
	})
}

// raiseFloor moves index rows to sh.scouted, and returns them. It moves none if the disk changes meanwhile.
func (s *Store) raiseFloor(sh *shardState, horizon shard.WallTime, rows int) (found []*scouted) {
	sh.mu.RLock()
	view := sh.view
	it, err := s.disk.readSpan(sh.pinned, sh.expiryFloor.stored(sh.id), appendSection(nil, sh.id, expirySection+1))
	sh.mu.RUnlock()
	if err != nil {
		return nil
	}
	floor, size := endOfExpiries, 0
	for ok := it.first(); ok; ok = it.next() {
		e := parseExpiryKey(it.key())
		if size += len(e.key); e.rank > expiryRank(horizon) || len(found) == rows || size > maxScoutedBytes {
			floor = e
			break
		}
		found = append(found, &scouted{expiryKey: e})
	}
	if it.finish(nil) != nil {
		return nil
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.view != view {
		return nil
	}
	sh.expiryFloor, sh.scouted = floor, append(sh.scouted, found...)
	return found
}
