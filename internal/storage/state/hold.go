package state

import (
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// heldRow is a key's row beneath its shard's tables. Its shard's lock guards it.
type heldRow struct {
	key     string
	row     shard.Row
	known   bool
	holders int
	bytes   int64 // Its part of Store.heldBytes.
}

// Hold keeps rows in memory, so that a Lookup of them does not wait for the device.
// The cache could not promise that: it drops rows, and takes no large ones.
type Hold struct {
	// Also, if set, is one more read for FetchRest, which only fills the caches.
	Also func()

	store   *Store
	sh      *shardState
	rows    []*heldRow
	fetched int          // By FetchCached.
	read    atomic.Int64 // Bytes of values.
}

// InMemory reports whether a key's row can be read without the disk. It resets the arena.
func (s *Store) InMemory(id shard.ID, key []byte, arena *Arena) bool {
	sh := s.shard(id)
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	arena.Reset()
	k := s.cacheKey(sh.rows, key)
	_, found := s.cache.get(k, arena)
	if !found {
		_, found = sh.fromTables(k)
	}
	return found
}

// Hold begins to hold the rows of some keys. The caller must fetch them, and call Release.
func (s *Store) Hold(id shard.ID, keys [][]byte) *Hold {
	sh := s.shard(id)
	h := &Hold{store: s, sh: sh, rows: make([]*heldRow, len(keys))}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.held == nil {
		sh.held = make(map[string]*heldRow)
	}
	for i, key := range keys {
		held := sh.held[string(key)]
		if held == nil {
			held = &heldRow{key: string(key)}
			sh.held[held.key] = held
		}
		held.holders++
		h.rows[i] = held
	}
	return h
}

// FetchCached reads rows for as long as the page cache seems to have them. It reports
// whether that was all of them.
func (h *Hold) FetchCached() bool {
	for ; h.fetched < len(h.rows) && !h.store.Cold(clock.Now()); h.fetched++ {
		h.fetch(h.rows[h.fetched])
	}
	return h.fetched == len(h.rows) && h.Also == nil
}

// FetchRest reads the rows that FetchCached left, side by side. It calls done on another goroutine.
func (h *Hold) FetchRest(done func()) {
	rest := h.rows[h.fetched:]
	h.store.readAside(&readJob{reads: len(rest) + 1, done: done, read: func(i int) {
		if i < len(rest) {
			h.fetch(rest[i])
		} else if h.Also != nil {
			h.Also()
		}
	}})
}

// fetch leaves errors to the Lookup that follows. A row for which the store has no room
// is not kept, but is then in the page cache.
func (h *Hold) fetch(held *heldRow) {
	if h.read.Load() > shard.MaxLookupBytes {
		return // The write will be refused before it gets this far.
	}
	s := h.store
	row, err := s.Lookup(h.sh.id, []byte(held.key))
	size := int64(len(row.Value))
	h.read.Add(size)
	h.sh.mu.Lock()
	defer h.sh.mu.Unlock()
	if err == nil && !held.known && s.heldBytes.Load()+size <= s.opts.share(heldShare) {
		held.row, held.known, held.bytes = row, true, size
		s.heldBytes.Add(size)
	}
}

// Release ends a hold whose fetching has ended. A nil Hold needs none.
func (h *Hold) Release() {
	if h == nil {
		return
	}
	h.sh.mu.Lock()
	defer h.sh.mu.Unlock()
	for _, held := range h.rows {
		if held.holders--; held.holders > 0 {
			continue
		}
		if h.store.heldBytes.Add(-held.bytes); h.sh.held[held.key] == held {
			delete(h.sh.held, held.key)
		}
	}
}

// refreshHeld gives the held rows what a table that is about to go has made of them.
// That also stops a read in progress from storing an older row.
func (sh *shardState) refreshHeld(t *table) {
	for key, held := range sh.held {
		if row, ok := t.decides(key); ok {
			held.row, held.known = row, true
		}
	}
}
