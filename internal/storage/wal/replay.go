package wal

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// scanner reads the stream in order, and tells a torn tail from damage.
type scanner struct {
	*recovery
	records assembler
	next    sectorNumber // The sector that follows the last intact one.
}

func (r *recovery) scan() error {
	chunk := borrowChunk()
	defer chunk.giveBack()
	s := scanner{recovery: r, records: assembler{emit: r.replay}, next: max(r.head.first, r.from.sector())}
	r.tail = min(r.store.limit(), r.until)
	covered := r.head.first
	for _, g := range r.store.list() {
		if g.first != covered {
			r.damaged("the segment %s is missing", segmentName(covered))
		}
		covered = g.end
		for n, end := max(g.first, r.from.sector()), min(g.end, r.until); n < end; n += chunkSectors {
			part := chunk[:min(end-n, chunkSectors)*sectorBytes]
			got, err := readAt(g.file, part, g.offset(n))
			if err != nil {
				return err
			}
			if got < len(part) {
				r.damaged("%s is cut short", segmentName(g.first))
			}
			for i := range got / sectorBytes {
				s.take(g, n+sectorNumber(i), part[i*sectorBytes:][:sectorBytes])
			}
		}
	}
	if covered < r.head.end {
		r.damaged("the segment %s is missing", segmentName(covered))
	}
	if r.tail < r.head.synced {
		r.damaged("it ends at sector %d, but was synced up to %d", r.tail, r.head.synced)
	}
	return nil
}

func (s *scanner) take(g segment, n sectorNumber, b sector) {
	if b.blank() {
		s.tail = min(s.tail, n)
		return
	}
	s.written = n + 1
	if !b.intact(s.store.salt, n) {
		if s.damage == nil {
			s.damaged("%s", g.badChecksum(n))
		}
		return
	}
	if s.tail < n && s.damage == nil {
		if !b.afterSync() && s.tail >= s.head.synced {
			return // Part of a write that never finished.
		}
		s.damaged("sector %d was synced, and is now blank", s.tail)
	}
	if n != s.next {
		s.records.interrupt()
		s.gaps = append(s.gaps, n.address())
	}
	s.records.feed(n, b)
	s.next = n + 1
}

// history is what the records say of one shard. Since replay starts in the
// middle of the stream, it may have holes until the last record is read.
type history struct {
	base      shard.Point
	slots     []slot
	highest   shard.Position // No slot is above it.
	lastMoved shard.Position
	unsorted  bool

	committed   shard.Position
	committedAt address        // Where the log last said so.
	beforeGaps  shard.Position // What was committed before any gap.
}

func (r *recovery) replay(at address, rec record) {
	if at < r.from {
		return
	}
	h := r.histories[rec.shard()]
	if h == nil {
		h = &history{}
		r.histories[rec.shard()] = h
	}
	switch kind, body := rec.kind(), rec.body(); {
	case kind == entryRecord || kind == movedRecord:
		e, err := shard.ParseEntry(body)
		if err != nil {
			r.damaged("the record at %d: %v", at, err)
			return
		}
		h.add(slot{e.Position, placeAt(at+recordHeaderBytes, len(body))}, kind)
	case kind == commitRecord && len(body) == commitBytes:
		h.committed, h.committedAt = decodeCommit(body), at
	case (kind == resetRecord || kind == baseRecord) && len(body) == baseBytes:
		if kind == resetRecord {
			*h = history{}
		}
		h.base, h.committed = decodeBase(body)
		h.committedAt = at
	default:
		r.damaged("the record at %d is of no known kind", at)
	}
	if len(r.gaps) == 0 || h.committed < h.beforeGaps {
		h.beforeGaps = h.committed
	}
}

func (h *history) add(s slot, kind recordKind) {
	if kind == movedRecord {
		h.unsorted, h.lastMoved = true, max(h.lastMoved, s.position)
	} else {
		if s.position <= h.highest {
			h.slots, h.highest = h.slots[:h.search(s.position)], 0
		}
		h.committed = min(h.committed, s.position-1)
	}
	h.slots, h.highest = append(h.slots, s), max(h.highest, s.position)
}

// search sorts the slots, keeping the newest for each position, and returns how
// many are below position.
func (h *history) search(position shard.Position) int {
	if h.unsorted {
		slices.SortFunc(h.slots, func(a, b slot) int {
			return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(b.place.start(), a.place.start()))
		})
		h.slots = slices.CompactFunc(h.slots, func(a, b slot) bool { return a.position == b.position })
		h.unsorted = false
	}
	return sort.Search(len(h.slots), func(i int) bool { return h.slots[i].position >= position })
}

// live returns the slots above the base, in order.
func (h *history) live() []slot {
	trimmed := h.search(h.base.Position + 1)
	return h.slots[trimmed:]
}

func newIndex(base, last shard.Point, committed shard.Position, slots []slot) *index {
	x := &index{
		Extent: replica.Extent{Base: base, Last: last, Committed: min(max(committed, base.Position), last.Position)},
		places: make([]place, len(slots)),
	}
	for i, s := range slots {
		x.places[i] = s.place
	}
	return x
}

// conclude returns a shard's index, from a stream in which no damage was found.
func (r *recovery) conclude(id shard.ID, h *history) (*index, error) {
	slots, last := h.live(), h.base
	if len(slots) > 0 {
		e, err := r.store.entry(slots[len(slots)-1])
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if err != nil || e.Position-h.base.Position != shard.Position(len(slots)) {
			r.damaged("shard %d lacks entries after %d", id, h.base.Position)
		}
		last = e.Point
	}
	x := newIndex(h.base, last, h.committed, slots)
	x.lastMoved = h.lastMoved
	return x, nil
}
