package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The cache keeps the disk's part of a scan's first page. A scan lays the tables
// over it, so a write costs it nothing, and a flush brings it up to date.

const (
	maxCachedPageRows  = 128
	maxCachedPageBytes = 32 << 10
	// sparePageRows lets a page still serve after a few of its rows are deleted.
	sparePageRows = 4
	// pagesPerTag is how many ranges of one tag can be cached. Pages are found by
	// their tag alone, since that is all that a flush knows.
	pagesPerTag = 4
	placeSpread = 0x9e3779b97f4a7c15
)

// pageSpaces names a shard's cached pages and answers.
type pageSpaces struct{ rows, elements, answers cacheSpace }

func (s *Store) newPageSpaces() pageSpaces {
	return pageSpaces{s.newSpace(), s.newSpace(), s.newSpace()}
}

func (p pageSpaces) of(s section) cacheSpace {
	if s == elementSection {
		return p.elements
	}
	return p.rows
}

// page is the first rows that the disk has of a prefix, in one direction.
type page struct {
	prefix  []byte
	reverse bool
	whole   bool   // The disk has no more.
	length  int    // The most rows that it keeps.
	rows    int    // In pairs.
	pairs   []byte // Each key, and its stored row.
}

const (
	reversePage = 1 << iota
	wholePage
)

func (p *page) appendHeader(dst []byte) []byte {
	var flags uint64
	if p.reverse {
		flags |= reversePage
	}
	if p.whole {
		flags |= wholePage
	}
	for _, n := range [...]uint64{flags, uint64(p.length), uint64(p.rows)} {
		dst = binary.AppendUvarint(dst, n)
	}
	return appendBytes(dst, p.prefix)
}

// add appends a row, and reports whether the page is still small enough to cache.
func (p *page) add(key, stored []byte) bool {
	if len(p.pairs)+len(key)+len(stored) > maxCachedPageBytes {
		return false
	}
	p.pairs, p.rows = appendPair(p.pairs, key, stored), p.rows+1
	return true
}

// pagePlace is one of the places in the cache for a tag's pages.
type pagePlace uint64

func (k cacheKey) at(place pagePlace) cacheKey {
	k.hash += uint64(place+1) * placeSpread
	return k
}

// cachedPage copies a page into the arena.
func (s *Store) cachedPage(k cacheKey, arena *Arena) (page, bool) {
	stored, ok := s.cache.get(k, arena)
	return parsePage(stored), ok
}

func parsePage(stored []byte) page {
	r := reader{rest: stored}
	flags := r.number()
	p := page{reverse: flags&reversePage != 0, whole: flags&wholePage != 0, length: int(r.number()), rows: int(r.number())}
	p.prefix, p.pairs = r.bytes(), r.rest
	return p
}

func (s *Store) cachePage(k cacheKey, p *page) {
	s.cache.put(k, p.appendHeader(nil), p.pairs, len(p.pairs)/8)
}

// findPage returns the cached page of sc's range, or else where to cache it.
func (s *Store) findPage(tag cacheKey, sc *scanner) (p page, k cacheKey, found bool) {
	k = tag.at(pagePlace(s.cacheKey(0, sc.low).hash % pagesPerTag))
	free := false
	for place := range pagePlace(pagesPerTag) {
		switch p, ok := s.cachedPage(tag.at(place), sc.arena); {
		case ok && p.reverse == sc.reverse && bytes.Equal(p.prefix, sc.low):
			return p, tag.at(place), true
		case !ok && !free:
			k, free = tag.at(place), true
		}
	}
	return page{}, k, false
}

// admitsPage reports whether to cache a page of which the cache has nothing. A page takes the room of a dozen rows,
// and most are asked for once. So a full cache first gets an empty one, and the rows if that is still there next time.
func (s *Store) admitsPage(k cacheKey, sc *scanner) bool {
	full := s.cache.full(k)
	if full {
		s.cachePage(k, &page{prefix: sc.low, reverse: sc.reverse, length: 1})
	}
	return !full
}

// readPage reads the disk's first rows into the arena, unless they are too large to cache.
func (sc *scanner) readPage(it *reading, length int) (page, bool) {
	p := page{prefix: sc.low, reverse: sc.reverse, length: length, pairs: sc.arena.scratch[:0]}
	for ok := it.first(); ok; ok = p.rows < length && it.next() {
		if !p.add(it.key()[sc.skip:], it.value()) {
			return page{}, false
		}
	}
	sc.arena.scratch, p.pairs, p.whole = p.pairs, sc.arena.keep(p.pairs), p.rows < length
	return p, true
}

// offerPage gives sc the disk's rows.
func (sc *scanner) offerPage(p *page) error {
	r := reader{rest: p.pairs}
	for len(r.rest) > 0 && !sc.full && len(sc.overlay) > 0 {
		if err := sc.offer(r.bytes(), r.bytes()); err != nil {
			return err
		}
	}
	for len(r.rest) > 0 && !sc.full { // Nothing is left to merge, so the rows are parsed in their places.
		sc.rows = slices.Grow(sc.rows, 1)[:len(sc.rows)+1]
		row := &sc.rows[len(sc.rows)-1]
		row.Key = r.bytes()
		if err := fillRow(row, r.bytes()); err != nil {
			return err
		}
		sc.full = !sc.room.spend(row)
	}
	return nil
}

// refreshPages makes a tag's cached pages show what the flush of f leaves on disk.
// Readers cannot tell: they lay the frozen table over the page, before and after.
func (s *Store) refreshPages(f *frozenShard, t *table, tag []byte, arena *Arena) error {
	first := s.cacheKey(f.pages.of(t.section), tag)
	for place := range pagePlace(pagesPerTag) {
		arena.Reset()
		k := first.at(place)
		old, ok := s.cachedPage(k, arena)
		if !ok {
			continue
		}
		sc := newScanner(f.sh.id, t.section, shard.Range{Prefix: old.prefix, Reverse: old.reverse, Limit: old.length}, arena.rows[:0], arena)
		if erased := sc.gather(t, nil); erased {
			old.pairs, old.whole = nil, true
		} else if len(sc.overlay) == 0 {
			continue
		}
		if err := sc.offerPage(&old); err != nil {
			return err
		}
		if old.whole { // Otherwise rows that the page never had may come first.
			sc.finish()
		}
		arena.rows = sc.rows
		if p, fits := sc.asPage(&old); fits {
			s.cachePage(k, &p)
		} else {
			s.cache.remove(k)
		}
	}
	return nil
}

// asPage returns the rows that sc has taken, as the successor of a page.
func (sc *scanner) asPage(old *page) (p page, fits bool) {
	p = page{prefix: old.prefix, reverse: old.reverse, length: old.length, whole: old.whole && !sc.full, pairs: sc.arena.scratch[:0]}
	var stored []byte
	for _, row := range sc.rows {
		if stored = appendRow(stored[:0], row); !p.add(row.Key, stored) {
			return page{}, false
		}
	}
	sc.arena.scratch = p.pairs
	return p, true
}
