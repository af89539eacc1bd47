package state

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// onDisk marks, within Get, a row that memory did not have.
const onDisk = shard.Position(math.MaxUint64)

// needsDisk reports that fromMemory has left a row, or its value, to fromDisk.
func needsDisk(row *shard.Row) bool { return row.Version == onDisk || row.Type == bareString }

// Get appends one row for each key to rows, absent keys included, and returns
// the position that all of them reflect (R2). A row's key is the caller's, and
// its value is in the arena. Rows past their expiry stay until their logged
// delete. Values that pass shard.MaxBatchBytes in all give ErrTooLarge.
func (s *Store) Get(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena) ([]shard.Row, shard.Position, error) {
	sh, first := s.shard(id), len(rows)
	budget, missed := valueBudget(shard.MaxBatchBytes), false
	sh.mu.RLock()
	position, view := sh.point.Position, sh.view
	for _, key := range keys {
		rows = slices.Grow(rows, 1)[:len(rows)+1]
		row := &rows[len(rows)-1]
		row.Key = key
		s.fromMemory(sh, row, arena)
		if err := budget.spend(row, arena); err != nil {
			sh.mu.RUnlock()
			return rows[:first], 0, err
		}
		missed = missed || needsDisk(row)
	}
	if !missed {
		sh.mu.RUnlock()
		return rows, position, nil
	}
	// Opening does no I/O, and fixes what the reading sees at this position.
	files, err := s.disk.read(sh.pinned, search{mayWait: !arena.MemoryOnly})
	sh.mu.RUnlock()
	if err != nil {
		return rows[:first], 0, err
	}
	for i := first; i < len(rows) && err == nil; i++ {
		if needsDisk(&rows[i]) {
			if rows[i], err = s.fromDisk(sh, view, files, rows[i], arena); err == nil {
				err = budget.spend(&rows[i], arena)
			} else if errors.Is(err, ErrOnDisk) {
				askForRest(files, id, rows[i+1:], arena)
			}
		}
	}
	if err = files.finish(err); err != nil {
		return rows[:first], 0, err
	}
	return rows, position, nil
}

// askForRest has the kernel start to read the rows that memory did not have.
func askForRest(files *reading, id shard.ID, rows []shard.Row, arena *Arena) {
	for i := range rows {
		if needsDisk(&rows[i]) {
			arena.scratch = appendRowKey(arena.scratch[:0], id, rows[i].Key)
			files.askFor(arena.scratch)
		}
	}
}

// valueBudget is how many more bytes of values an answer may hold.
type valueBudget int

func (b *valueBudget) spend(row *shard.Row, arena *Arena) error {
	if arena.outgrows(0) {
		return ErrOutgrown
	}
	if *b -= valueBudget(len(row.Value)); *b < 0 {
		return fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, shard.MaxBatchBytes)
	}
	return nil
}

func (s *Store) cacheKey(space cacheSpace, key []byte) cacheKey {
	return cacheKey{space, key, maphash.Bytes(s.seed, key)}
}

// fromMemory fills in the row of row.Key, or leaves one that needsDisk. The caller holds sh.mu.
func (s *Store) fromMemory(sh *shardState, row *shard.Row, arena *Arena) {
	k := s.cacheKey(sh.rows, row.Key)
	if !sh.erasing && s.fromCache(k, row, arena) {
		return
	}
	if found, ok := sh.fromTables(k); ok {
		if found.Type == bareString && sh.erasing && s.fromCache(k, row, arena) {
			return
		}
		found.Key = row.Key
		*row = arena.keepValue(found)
	} else if !sh.erasing || !s.fromCache(k, row, arena) {
		*row = shard.Row{Key: row.Key, Version: onDisk}
	}
}

func (s *Store) fromCache(k cacheKey, row *shard.Row, arena *Arena) bool {
	stored, ok := s.cache.get(k, arena)
	return ok && fillRow(row, stored) == nil
}

func (sh *shardState) fromTables(k cacheKey) (shard.Row, bool) {
	if row, ok := sh.active.lookup(k.key, k.hash); ok {
		return row, true
	}
	return sh.frozen.lookup(k.key, k.hash)
}

// fromDisk completes a row that needsDisk. It caches it, unless its value has changed since the given view.
func (s *Store) fromDisk(sh *shardState, view diskView, files *reading, wanted shard.Row, arena *Arena) (shard.Row, error) {
	arena.scratch = appendRowKey(arena.scratch[:0], sh.id, wanted.Key)
	row, err := files.row(arena.scratch, wanted.Key)
	if err != nil {
		return shard.Row{}, err
	}
	sh.mu.RLock()
	k := s.cacheKey(sh.rows, wanted.Key)
	switch newer, changed := sh.fromTables(k); {
	case sh.view != view:
	case !changed:
		s.cacheRow(k, row)
	case newer.Type == bareString:
		if whole, err := withValueOf(row, newer); err == nil {
			s.cacheRow(k, whole)
		}
	}
	sh.mu.RUnlock()
	if wanted.Type == bareString {
		row, err = withValueOf(row, wanted)
	}
	return arena.keepValue(row), err
}

// absentRow is how the cache remembers that a key does not exist.
var absentRow = appendRow(nil, shard.Row{})
