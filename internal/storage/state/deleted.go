package state

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// maxGatheredDeletes bounds the deleted rows that a scan passes while it holds its shard's lock.
const maxGatheredDeletes = 256

// deletesWorthGathering is fewer for a short walk from within a collection, which no cached page could serve
// with that many. Each draw of SPOP would otherwise copy deletes from far beyond its last member.
func deletesWorthGathering(s section, r shard.Range) int {
	if s == elementSection && len(r.From) > 0 {
		return min(2*(r.Limit+maxTrimRows), maxGatheredDeletes)
	}
	return maxGatheredDeletes
}

func (s *Store) flushForScans() {
	if now, next := clock.Now(), &s.flusher.nextForScans; int64(now) >= next.Load() {
		next.Store(int64(now.Add(flushForScansEvery)))
		s.FlushSoon()
	}
}

// hider tells which keys a shard's tables decided at one position, without holding
// the lock for longer than a lookup. A table only gains nodes, so those that it had
// then are the ones below a count.
type hider struct {
	sh             *shardState
	active, frozen *table
	nodes          ref // Of active.
	hidden         int // The rows of the disk that a scan has passed.

	// For a pin: its dropped trees, and the key of the collection that is read.
	cleared map[string]*elementTree
	owner   []byte
}

func (h *hider) inActive(key []byte) bool {
	if h.active == nil {
		return false
	}
	h.sh.mu.RLock()
	defer h.sh.mu.RUnlock()
	return h.find(key) != 0
}

// find returns the node that a key had in the active table, or zero. The caller holds sh.mu.
func (h *hider) find(key []byte) (r ref) {
	if t, dropped := h.active, h.cleared[string(h.owner)]; dropped != nil {
		r = t.descend(dropped.root, new(t.sought(key)))
	} else {
		r = t.find(key, t.hash(key), false)
	}
	if r >= h.nodes {
		return 0
	}
	return r
}

func (h *hider) inFrozen(key []byte) bool {
	return h.frozen != nil && h.frozen.find(key, h.frozen.hash(key), false) != 0
}

// scanPastDeletes is scan for a range with many deleted rows. Its overlay has only rows
// that exist, and it asks the tables about each older row instead.
func (s *Store) scanPastDeletes(sh *shardState, sc *scanner) (shard.Position, error) {
	sh.mu.RLock()
	position := sh.point.Position
	h := hider{sh: sh, active: sh.active.of(sc.section), frozen: sh.frozen.of(sc.section)}
	if h.active != nil {
		h.nodes = ref(len(h.active.nodes))
	}
	sc.overlay = nil
	if erased := sc.gatherLive(h.active, nil); erased {
		sh.mu.RUnlock()
		return position, nil
	}
	it, err := s.openRange(sh, sc)
	sh.mu.RUnlock()
	if err != nil {
		return 0, err
	}
	erased := sc.gatherLive(h.frozen, &h)
	slices.SortFunc(sc.overlay, func(a, b shard.Row) int { return sc.compare(a.Key, b.Key) })
	switch {
	case sc.effort.gaveUp() || !erased && sc.arena.MemoryOnly:
		err = ErrOnDisk
	case !erased:
		err = sc.offerUnhidden(it, &h)
	}
	if h.hidden >= flushAfterHidden {
		s.flushForScans()
	}
	return position, it.finish(err)
}

// gatherLive adds up to a page of a table's rows to the overlay, other than those that
// h's active table hides. It reports whether the table hides all older rows of the tag.
func (sc *scanner) gatherLive(t *table, h *hider) (erased bool) {
	tag, erased := t.findTag(sc.tag)
	if tag == 0 {
		return false
	}
	live, room := sc.scanRange, sc.room
	live.liveOnly = true
	t.scan(t.root(tag), &live, func(r ref) bool {
		row := t.row(r)
		switch {
		case !row.Exists():
			return true
		case h != nil && h.inActive(row.Key):
			return sc.effort.spend(rowsIn(row.Key)) && sc.effort.pass(row.Key)
		}
		sc.overlay = append(sc.overlay, sc.arena.keepRow(row))
		return room.spend(&row)
	})
	return erased
}

func (sc *scanner) offerUnhidden(it *reading, h *hider) error {
	for ok := it.first(); ok; ok = !sc.full && it.next() {
		key := it.key()[sc.skip:]
		// An overlay row that hides this one may fill the page.
		for len(sc.overlay) > 0 && !sc.full && sc.compare(sc.overlay[0].Key, key) <= 0 && sc.overlay[0].Type != bareString {
			sc.takeOverlay()
		}
		lendsValue := len(sc.overlay) > 0 && bytes.Equal(sc.overlay[0].Key, key)
		if lendsValue || !h.inFrozen(key) && !h.inActive(key) {
			if err := sc.offerCopy(key, it.value()); err != nil {
				return err
			}
			continue
		}
		h.hidden++
		if !sc.effort.spend(rowsIn(key)) {
			return ErrOnDisk
		}
		if !sc.effort.pass(key) {
			return errStopped
		}
	}
	return nil
}
