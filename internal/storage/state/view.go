package state

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A command may read a large collection many times, and all of that must reflect one position (R2).
// A View first hopes that the collection does not change meanwhile, which lets it use cached pages.
// If it does change, the View starts again under a pin, which writes cannot disturb.

// View is some keys, and the elements of those that are large collections, at one position. It
// implements command.Source. The zero value is ready for Store.Read, and can be used again.
type View struct {
	store    *Store
	sh       *shardState
	arena    *Arena
	heads    []shard.Row // Nil if the caller itself keeps the collections from changing.
	position shard.Position
	newest   cacheSpace // When the view began.
	pin      *pin
	err      error
	next     int // Where Row starts to search.
	reach    reach
	lists    []*keyList

	page []shard.Row
	// These are memory for scanPinned.
	stored, overlay []shard.Row
	key             []byte
}

// errMoved ends the try that has no pin.
var errMoved = errors.New("the collection has changed")

// readOnce is Read for the keys that are known so far.
func (s *Store) readOnce(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena, v *View, read func()) ([]shard.Row, shard.Position, error) {
	first := len(rows)
	v.store, v.sh, v.arena, v.next = s, s.shard(id), arena, 0
	v.newest = cacheSpace(s.spaces.Load())
	if rows, v.position, v.err = s.Get(id, keys, rows, arena); v.err == nil {
		v.heads = rows[first:]
		if read(); arena.outgrows(0) {
			v.err = ErrOutgrown
		}
	}
	if v.err == errMoved { //nolint:errorlint // It is never wrapped.
		if v.err = v.setPin(); v.err == nil {
			v.reach.missed = false
			read()
		}
		v.dropPin()
	}
	rows = append(rows[:first], v.heads...)
	if v.arena, v.heads = nil, nil; v.err != nil {
		return rows[:first], 0, v.err
	}
	return rows, v.position, nil
}

// Row returns the row of one of the view's keys. They are mostly asked for in order.
func (v *View) Row(key []byte) shard.Row {
	if place, indexed := v.reach.places[string(key)]; indexed {
		return v.heads[place]
	}
	for range v.heads {
		if row := &v.heads[v.next]; bytes.Equal(row.Key, key) {
			return *row
		}
		v.next = (v.next + 1) % len(v.heads)
	}
	return shard.Row{}
}

// Failed reports that the view gives nothing more, so that a walk may have ended early.
func (v *View) Failed() bool { return v.err != nil }

// Keep copies an answer into the arena.
func (v *View) Keep(answer []byte) []byte {
	if v.arena.outgrows(len(answer)) {
		v.err = cmp.Or(v.err, ErrOutgrown)
		return nil
	}
	return v.arena.keep(answer)
}

// confirm notes an error unless a collection is as the view first found it. Versions only rise,
// so it then was in between too. The caller holds sh.mu.
func (v *View) confirm(key []byte) {
	if v.pin != nil || v.heads == nil || v.err != nil || v.sh.point.Position == v.position {
		return
	}
	head := shard.Row{Key: key}
	v.store.fromMemory(v.sh, &head, v.arena)
	if head.Version != v.Row(key).Version || v.sh.point.Position.Generation() != v.position.Generation() {
		v.err = errMoved
	}
}

// inActive is table.lookup of v.key, and also returns the older layers. The caller holds sh.mu.
func (v *View) inActive(hash uint64) (row shard.Row, decided bool, frozen *table, files *fileSet) {
	if p := v.pin; p != nil {
		row, decided = p.lookup(v.key)
		return row, decided, p.frozen, p.files
	}
	row, decided = v.sh.active.of(elementSection).lookup(v.key, hash)
	return row, decided, v.sh.frozen.of(elementSection), v.sh.pinned
}

// Element returns an element of a large collection.
func (v *View) Element(key, name []byte) (value []byte, found bool) {
	defer endOnPanic()
	s, sh := v.store, v.sh
	v.key = shard.AppendElementKey(slices.Grow(v.key[:0], 2+len(key)+len(name)), key, name)
	hash := maphash.Bytes(s.seed, v.key)
	sh.mu.RLock()
	row, decided, frozen, set := v.inActive(hash)
	if !decided {
		row, decided = frozen.lookup(v.key, hash)
	}
	if v.confirm(key); v.err == nil && !decided {
		row = v.storedElement(set)
	} else {
		row.Value = v.Keep(row.Value)
		sh.mu.RUnlock()
	}
	return row.Value, row.Exists() && v.err == nil
}

// storedElement returns what the disk has under v.key. The caller holds sh.mu, which it releases.
func (v *View) storedElement(set *fileSet) (row shard.Row) {
	s, sh := v.store, v.sh
	files, err := s.disk.read(set, search{mayWait: !v.arena.MemoryOnly})
	if sh.mu.RUnlock(); err != nil {
		v.err = err
		return row
	}
	v.arena.scratch = elementSection.appendKey(v.arena.scratch[:0], sh.id, v.key)
	stored, err := files.storedRow(v.arena.scratch)
	err = cmp.Or(err, fillRow(&row, stored))
	row.Value = v.Keep(row.Value)
	v.err = cmp.Or(files.finish(err), v.err)
	return row
}

// maxWalkPage bounds how long a walk holds its shard's lock.
const maxWalkPage = 1024

// Walk visits elements of a large collection.
func (v *View) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	prefix := shard.AppendElementKey(make([]byte, 0, 2*(2+len(key))+len(w.Prefix)+len(w.Edge)), key, w.Prefix)
	r, nameStart := shard.Range{Prefix: slices.Clip(prefix), Limit: min(max(w.Expect, 1), maxWalkPage), Reverse: w.Reverse}, len(prefix)-len(w.Prefix)
	if len(w.Edge) > 0 {
		r.From = shard.AppendElementKey(prefix[len(prefix):], key, w.Edge)
	}
	page := v.page[:0]
	for first, more := true, true; more && v.err == nil; first = false {
		sc := newScanner(v.sh.id, elementSection, r, page[:0], v.arena)
		sc.trims, sc.passed = v.heads == nil, w.Passed
		if first && !w.Reverse && len(r.From) > 0 {
			sc.low = r.From // Unlike a Range, a Walk includes it.
		}
		page = v.readPage(key, r, &sc)
		if errors.Is(v.err, errStopped) {
			v.err, more = nil, false
		}
		more = more && w.Pass(sc.gathered)
		for i := 0; i < len(page) && more; i++ {
			more, r.From = visit(page[i].Key[nameStart:], page[i].Value), page[i].Key
		}
		clear(page)
		if !sc.full {
			r.From = sc.cut
		}
		more, r.Limit = more && (sc.full || sc.cut != nil), min(4*r.Limit, maxWalkPage)
	}
	v.page = page
}

func (v *View) readPage(key []byte, r shard.Range, sc *scanner) []shard.Row {
	defer endOnPanic()
	if v.pin == nil {
		_, _, v.err = v.store.scanPage(r, sc)
	} else {
		v.err = v.scanPinned(key, sc)
	}
	v.sh.mu.RLock()
	defer v.sh.mu.RUnlock()
	if v.confirm(key); v.err != nil {
		return nil
	}
	return sc.rows
}
