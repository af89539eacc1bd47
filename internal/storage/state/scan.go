package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// scanRange is the keys from low up to but not including high, in one direction.
type scanRange struct {
	low, high []byte
	reverse   bool
	liveOnly  bool // A table may leave out deleted rows.
}

func newScanRange(r shard.Range) scanRange {
	// The prefix holds a '}' or a key's length, so it has an end.
	w := scanRange{low: r.Prefix, high: prefixEnd(r.Prefix), reverse: r.Reverse}
	switch {
	case len(r.From) == 0:
	case r.Reverse && bytes.Compare(r.From, w.high) < 0:
		w.high = r.From
	case !r.Reverse && bytes.Compare(r.From, w.low) >= 0:
		w.low = append(slices.Clip(r.From), 0)
	}
	return w
}

// compare orders keys in the range's direction.
func (w *scanRange) compare(a, b []byte) int {
	if w.reverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

// pageBudget is the room left in a page.
type pageBudget struct{ rows, bytes int }

// spend counts a row, and reports whether there is room for another.
func (b *pageBudget) spend(row *shard.Row) bool {
	if row.Version != 0 {
		b.rows--
		b.bytes -= len(row.Key) + len(row.Value)
	}
	return b.rows > 0 && b.bytes >= 0
}

// scanner reads one page.
type scanner struct {
	scanRange
	id      shard.ID
	section section
	tag     []byte // Or a collection's prefix; see section.runOf.
	skip    int    // The bytes of a stored key before the row's own.
	trims   bool   // See scanStretch.
	arena   *Arena
	// overlay is the tables' rows that may reach the page, in order, deletes too.
	overlay []shard.Row
	rows    []shard.Row
	room    pageBudget
	full    bool
	cut     []byte // The key at which the range has been made to end, or nil.
	// spareDeletes is how many more of the tables' deletes gather may pass. It gives up below zero.
	spareDeletes int
	gathered     int                 // The deleted or newer rows that it has passed under the lock.
	passed       func(rows int) bool // See shard.Walk.
	effort       *effort             // Nil until it reads a file.
}

func newScanner(id shard.ID, s section, r shard.Range, rows []shard.Row, arena *Arena) scanner {
	return scanner{
		scanRange: newScanRange(r), id: id, section: s, tag: s.runOf(r.Prefix), skip: tagKeyBytes(s.tagOf(r.Prefix)),
		arena: arena, rows: rows, room: pageBudget{r.Limit, shard.MaxPageBytes}, spareDeletes: math.MaxInt,
	}
}

// Scan appends one page of a range's rows to rows, in the range's order, and
// returns the position that they reflect (R2). The page ends at r.Limit rows, or
// after the row whose key and value pass shard.MaxPageBytes. The rows are valid
// until the arena is reset.
func (s *Store) Scan(id shard.ID, r shard.Range, rows []shard.Row, arena *Arena) ([]shard.Row, shard.Position, error) {
	if shard.Tag(r.Prefix) == nil {
		return rows, 0, errors.New("a scan's prefix must hold a whole {tag}")
	}
	if r.Limit < 1 || r.Limit > shard.MaxPageRows {
		return rows, 0, fmt.Errorf("a scan's limit must be from 1 to %d", shard.MaxPageRows)
	}
	sc := newScanner(id, rowSection, r, rows, arena)
	return s.scanPage(r, &sc)
}

// scanPage runs a new scanner to its end.
func (s *Store) scanPage(r shard.Range, sc *scanner) ([]shard.Row, shard.Position, error) {
	rows := sc.rows
	position, err := s.scan(s.shard(sc.id), r, sc)
	if err = cmp.Or(sc.effort.end(), err); err != nil {
		return rows, 0, err
	}
	if sc.arena.Outgrown() {
		return rows, 0, ErrOutgrown
	}
	sc.finish()
	return sc.rows, position, nil
}

// scan gathers sc's overlay, and offers it the disk's rows.
func (s *Store) scan(sh *shardState, r shard.Range, sc *scanner) (shard.Position, error) {
	sh.mu.RLock()
	position := sh.point.Position
	sc.spareDeletes = deletesWorthGathering(sc.section, r)
	done := bytes.Compare(sc.low, sc.high) >= 0 || sc.gather(sh.active.of(sc.section), sh.frozen.of(sc.section))
	if sc.spareDeletes < 0 {
		sh.mu.RUnlock()
		return s.scanPastDeletes(sh, sc)
	}
	if done {
		sh.mu.RUnlock()
		return position, nil
	}
	needed, view := r.Limit+sc.deletes(), sh.view // Each delete may hide one of the disk's rows.
	if sc.trims && len(r.From) > 0 && needed <= maxTrimRows {
		return position, s.scanStretch(sh, r, needed, sc)
	}
	cacheable := len(r.From) == 0 && needed <= maxCachedPageRows
	var key cacheKey
	if cacheable {
		cached, at, found := s.findPage(s.cacheKey(sh.pages.of(sc.section), sc.tag), sc)
		if found && (cached.whole || cached.rows >= needed) {
			sh.mu.RUnlock()
			return position, sc.offerPage(&cached)
		}
		// The flush may have refreshed the tag's pages already, and not yet the disk.
		flushing, _ := sh.frozen.of(sc.section).findTag(sc.tag)
		key, cacheable = at, flushing == 0 && (found || s.admitsPage(at, sc))
	}
	it, err := s.openRange(sh, sc)
	sh.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	if cacheable {
		read, fits := sc.readPage(it, needed+sparePageRows)
		if it.err != nil {
			return 0, it.finish(nil)
		}
		if fits {
			if sh.mu.RLock(); sh.view == view {
				s.cachePage(key, &read)
			}
			sh.mu.RUnlock()
			return position, it.finish(sc.offerPage(&read))
		}
	}
	return position, it.finish(sc.offerAll(it))
}

func (sc *scanner) offerAll(it *reading) (err error) {
	for ok := it.first(); ok; ok = !sc.full && err == nil && it.next() {
		err = sc.offerCopy(it.key()[sc.skip:], it.value())
	}
	return err
}

// storedKey returns where an end of the range lies on disk. Such a key may itself have another tag.
func (sc *scanner) storedKey(key []byte) []byte {
	tag := sc.tag
	if sc.section == elementSection {
		tag = elementSection.tagOf(tag)
	}
	return append(appendTagKey(make([]byte, 0, sc.skip+len(key)), sc.id, sc.section, tag), key...)
}

// gather fills the overlay from the tables, until it holds a page of its own.
// It reports whether they hide all the disk's rows of the tag.
func (sc *scanner) gather(active, frozen *table) (erased bool) {
	overlay := sc.arena.overlay[:0]
	tag, erased := active.findTag(sc.tag)
	if room := sc.room; tag != 0 {
		active.scan(active.root(tag), &sc.scanRange, func(r ref) bool {
			overlay = append(overlay, sc.arena.keepRow(active.row(r)))
			return sc.goesOn(&room, overlay[len(overlay)-1])
		})
	}
	sc.arena.overlay, sc.overlay = overlay, overlay
	if erased || sc.spareDeletes < 0 {
		return erased
	}
	if tag, erased = frozen.findTag(sc.tag); tag == 0 {
		return false
	}
	var merged []shard.Row
	room := sc.room
	frozen.scan(frozen.root(tag), &sc.scanRange, func(r ref) bool {
		row := frozen.row(r)
		for len(overlay) > 0 && sc.compare(overlay[0].Key, row.Key) < 0 {
			merged, overlay = append(merged, overlay[0]), overlay[1:]
		}
		if len(overlay) > 0 && bytes.Equal(overlay[0].Key, row.Key) {
			return true
		}
		merged = append(merged, sc.arena.keepRow(row))
		return sc.goesOn(&room, row)
	})
	merged = append(merged, overlay...)
	sc.overlay = merged
	return erased
}

// goesOn counts a row that gather took, and reports whether it should take another.
func (sc *scanner) goesOn(room *pageBudget, row shard.Row) bool {
	if !row.Exists() {
		sc.spareDeletes -= rowsIn(row.Key)
		sc.gathered += rowsIn(row.Key)
	}
	return room.spend(&row) && sc.spareDeletes >= 0
}

func (sc *scanner) deletes() int {
	n := 0
	for i := range sc.overlay {
		if !sc.overlay[i].Exists() {
			n++
		}
	}
	return n
}

// finish takes the overlay's rows that follow the disk's last.
func (sc *scanner) finish() {
	for len(sc.overlay) > 0 && !sc.full {
		sc.takeOverlay()
	}
}

// offerCopy offers a row that is valid only until its iterator moves.
func (sc *scanner) offerCopy(key, stored []byte) error {
	if sc.arena.outgrows(len(key) + len(stored)) {
		sc.full = true
		return nil
	}
	return sc.offer(sc.arena.keep(key), sc.arena.keep(stored))
}

// offer takes the disk's next row, after the overlay's rows that precede it.
func (sc *scanner) offer(key, stored []byte) error {
	for len(sc.overlay) > 0 && !sc.full {
		order := sc.compare(sc.overlay[0].Key, key)
		if order > 0 {
			break
		}
		if order == 0 && sc.overlay[0].Type == bareString {
			row, err := parseRow(key, stored)
			if err == nil {
				sc.overlay[0], err = withValueOf(row, sc.overlay[0])
			}
			if err != nil {
				return err
			}
		}
		if sc.takeOverlay(); order == 0 {
			return nil
		}
	}
	row, err := parseRow(key, stored)
	if !sc.full {
		sc.take(row)
	}
	return err
}

func (sc *scanner) takeOverlay() {
	sc.take(sc.overlay[0])
	sc.overlay = sc.overlay[1:]
}

func (sc *scanner) take(row shard.Row) {
	if row.Exists() {
		sc.rows = append(sc.rows, row)
		sc.full = !sc.room.spend(&row)
	}
}
