package state

import (
	"bytes"
	"hash/maphash"
	"slices"
)

// Followers never call Expired, so sweeping is what bounds their expiry index. To check
// an index row is to read its row, and the index is in order of time. So a sweep takes
// one shard's index rows in a batch so large that several fall in each block, and
// checks them in order of key, a part with each flush. That reads the files in order.
const (
	sweepFactor = 2 // Index rows checked for each one that a flush may have made stale.
	minSweep    = 16
	// A shard waits until it is owed one check for every bytesPerCheck that it has on disk.
	bytesPerCheck = 256
	// indexRowBytes is what a batch takes for a row, beside its key.
	indexRowBytes = 32
)

// sweeper is the store's one batch. flusher.mu guards it.
type sweeper struct {
	owner   *shardState // Nil without a batch.
	batch   []indexRow
	visited bool // The owner has had its part of this flush.
	// A flush may make the checks that it and the one before it have earned, so batches
	// end sooner than they fall due.
	credit, earned int
}

type indexRow struct {
	rowKey []byte // As it is stored.
	rank   uint64
}

// beginFlush takes the batch from a shard that is no longer written.
func (w *sweeper) beginFlush() {
	if !w.visited {
		w.owner, w.batch = nil, nil
	}
	w.visited, w.credit, w.earned = false, w.earned, 0
}

// sweep returns deletes for some index rows that are stale in the state that f leaves on disk.
func (s *Store) sweep(f *frozenShard, suspects int) ([]change, error) {
	w, checks := &s.sweeper, minSweep+sweepFactor*suspects
	f.sh.unswept, w.credit, w.earned = f.sh.unswept+checks, w.credit+checks, w.earned+checks
	if w.owner == nil {
		if err := s.takeBatch(f.sh); err != nil {
			return nil, err
		}
	}
	if w.owner != f.sh {
		return nil, nil
	}
	part := w.batch[:min(len(w.batch), w.credit)]
	if w.batch, w.credit, w.visited = w.batch[len(part):], w.credit-len(part), true; len(w.batch) == 0 {
		w.owner, w.batch = nil, nil
	}
	return s.staleAmong(f, part)
}

// takeBatch gives the sweeper the next rows of a shard's index, if the shard is owed enough checks.
func (s *Store) takeBatch(sh *shardState) error {
	room := s.opts.share(sweepShare)
	stored, err := s.DiskBytes(sh.id)
	if err != nil || int64(sh.unswept) < min(int64(stored)/bytesPerCheck, room/indexRowBytes) {
		return err
	}
	index, err := s.disk.iterate(sh.swept.stored(sh.id), appendSection(nil, sh.id, expirySection+1))
	if err != nil {
		return err
	}
	var batch []indexRow
	ok := index.First()
	for ; ok && len(batch) < sh.unswept && room > 0; ok = index.Next() {
		e := parseExpiryKey(index.Key())
		row := indexRow{appendRowKey(nil, sh.id, []byte(e.key)), e.rank}
		batch, room = append(batch, row), room-int64(indexRowBytes+cap(row.rowKey))
	}
	if ok {
		sh.swept, sh.unswept = parseExpiryKey(index.Key()), sh.unswept-len(batch)
	} else {
		sh.swept, sh.unswept = expiryKey{}, 0
	}
	if len(batch) > 0 {
		slices.SortFunc(batch, func(a, b indexRow) int { return bytes.Compare(a.rowKey, b.rowKey) })
		s.sweeper.owner, s.sweeper.batch = sh, batch
	}
	return index.finish(nil)
}

func (s *Store) staleAmong(f *frozenShard, part []indexRow) (deletes []change, err error) {
	disk, err := s.disk.read(nil, search{mayWait: true})
	if err != nil {
		return nil, err
	}
	for i := 0; i < len(part) && err == nil; i++ {
		rowKey := part[i].rowKey
		_, _, key, _ := splitStoredKey(rowKey)
		row, decided := f.table.lookup(key, maphash.Bytes(s.seed, key))
		if !decided {
			row, err = disk.row(rowKey, key)
		}
		if e := (expiryKey{rank: part[i].rank}); !e.describes(row) {
			e.key = string(key)
			deletes = append(deletes, change{key: e.stored(f.sh.id), delete: true})
		}
	}
	return deletes, disk.finish(err)
}
