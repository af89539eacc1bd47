package state

import (
	"sync"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rows reads single rows and elements for the evaluation of writes. Each call sees the position that is applied then, so the
// caller must itself keep what it reads from changing. The bytes that it gives stay valid. It implements replica.Rows.
type Rows struct {
	store      *Store
	memoryOnly bool
}

// InMemory returns Rows that fail with ErrOnDisk where the store's own would wait for the device.
func (s *Store) InMemory() replica.Rows { return &s.inMemory }

// Lookup returns a key's row.
func (r *Rows) Lookup(id shard.ID, key []byte) (shard.Row, error) {
	defer endOnPanic()
	if r.memoryOnly {
		return r.store.cachedRow(id, key)
	}
	var arena Arena
	var one [1]shard.Row
	rows, _, err := r.store.Get(id, [][]byte{key}, one[:0], &arena)
	if err != nil {
		return shard.Row{}, err
	}
	return rows[0], nil
}

// cachedRow does not search the files, not even in the page cache. Preload has done that, and a second miss would cost as much again.
func (s *Store) cachedRow(id shard.ID, key []byte) (shard.Row, error) {
	sh, row := s.shard(id), shard.Row{Key: key}
	var arena Arena
	sh.mu.RLock()
	s.fromMemory(sh, &row, &arena)
	sh.mu.RUnlock()
	if needsDisk(&row) {
		return shard.Row{}, ErrOnDisk
	}
	return row, nil
}

// headlessViews never reset their arenas, so the bytes that they have given stay valid.
var headlessViews = sync.Pool{New: func() any { return &View{arena: new(Arena)} }}

func (r *Rows) view(id shard.ID) *View {
	v := headlessViews.Get().(*View)
	v.store, v.sh, v.err = r.store, r.store.shard(id), nil
	v.arena.MemoryOnly = r.memoryOnly
	return v
}

// Element returns an element of a large collection.
func (r *Rows) Element(id shard.ID, key, name []byte) (value []byte, found bool, _ error) {
	v := r.view(id)
	defer headlessViews.Put(v)
	value, found = v.Element(key, name)
	return value, found, v.err
}

// WalkElements is to View.Walk what Element is to View.Element.
func (r *Rows) WalkElements(id shard.ID, key []byte, w shard.Walk, visit func(name, value []byte) bool) error {
	v := r.view(id)
	defer headlessViews.Put(v)
	v.Walk(key, w, visit)
	return v.err
}

// Fetch reads some rows side by side, which leaves them in the cache or the page cache, and then calls then.
// That runs on one of the store's readers, and may itself wait for the device. It meets any error again.
func (s *Store) Fetch(id shard.ID, keys [][]byte, then func()) {
	var bytes atomic.Int64
	read := func(i int) {
		if len(keys) > 1 && bytes.Load() <= shard.MaxLookupBytes { // No write may look up more.
			row, _ := s.Lookup(id, keys[i])
			bytes.Add(int64(len(row.Value)))
		}
	}
	s.readAside(&readJob{reads: max(1, len(keys)), read: read, done: then})
}

// Preload caches those rows that the page cache has, and has the kernel start to read the others. It resets the arena.
func (s *Store) Preload(id shard.ID, keys [][]byte, arena *Arena) {
	memoryOnly, sparing := arena.MemoryOnly, arena.Sparing
	arena.MemoryOnly, arena.Sparing = true, true
	var one [1]shard.Row
	for i := range keys {
		arena.Reset()
		_, _, _ = s.Get(id, keys[i:i+1], one[:0], arena) // Whoever needs the row meets the error again.
	}
	arena.Reset()
	arena.MemoryOnly, arena.Sparing = memoryOnly, sparing
}
