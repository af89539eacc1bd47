package sim

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// segment is what a log holds of one shard.
type segment struct {
	base      shard.Point
	entries   []shard.Entry
	committed shard.Position
}

func (s *segment) last() shard.Position { return s.base.Position + shard.Position(len(s.entries)) }

// pointAt takes a position from the base to the last.
func (s *segment) pointAt(position shard.Position) shard.Point {
	if position == s.base.Position {
		return s.base
	}
	return s.entries[position-s.base.Position-1].Point
}

func (s *segment) holds(p shard.Point) bool {
	return p.Position >= s.base.Position && p.Position <= s.last() && s.pointAt(p.Position) == p
}

// record is one change to the log. It is made once when it is written, and again
// to the durable log when it is synced.
type record struct {
	shard  shard.ID
	change func(*segment)
}

func (d *disk) write(id shard.ID, change func(*segment)) {
	change(&d.logs[id])
	d.unsynced = append(d.unsynced, record{id, change})
}

// holdTime is how long a donor keeps the log after a snapshot that it has sent.
const holdTime = time.Minute

// logHold keeps a shard's entries after a position.
type logHold struct {
	shard shard.ID
	after shard.Position
	until moment
}

// trim drops old entries, but none that is held or that the durable state lacks.
func (d *disk) trim() {
	for id := range d.logs {
		log := &d.logs[id]
		spare := shard.Position(max(0, len(log.entries)-d.keep))
		to := min(log.base.Position+spare, log.committed, d.durableStates[id].point.Position)
		for _, h := range d.node.process.holds {
			if h.shard == shard.ID(id) && d.node.cluster.now < h.until {
				to = min(to, h.after)
			}
		}
		if to > log.base.Position {
			d.write(shard.ID(id), func(s *segment) { s.base, s.entries = s.pointAt(to), s.entries[to-s.base.Position:] })
		}
	}
}

// diskLog implements replica.Log, and checks that its callers keep their side.
type diskLog struct{ *disk }

func (l diskLog) Extent(id shard.ID) replica.Extent {
	s := &l.logs[id]
	return replica.Extent{Base: s.base, Last: s.pointAt(s.last()), Committed: s.committed}
}

func (l diskLog) Append(id shard.ID, entries []shard.Entry) {
	c, log, first := l.node.cluster, &l.logs[id], entries[0]
	if first.Position <= log.committed || first.Position > log.last()+1 || !first.Follows(log.pointAt(first.Position-1)) {
		c.failf("S3: %s appended %s to shard %d, where its log has committed %d and ends at %d",
			l.node.ID, describePoint(first.Point), id, log.committed, log.last())
		return
	}
	entries = slices.Clone(entries)
	shard.Detach(entries)
	l.write(id, func(s *segment) { s.entries = append(s.entries[:first.Position-s.base.Position-1], entries...) })
	c.truths[id].appended(l.node, entries)
}

func (diskLog) Warm([]shard.ID) {}

func (l diskLog) Commit(id shard.ID, position shard.Position) {
	c, log := l.node.cluster, &l.logs[id]
	if position > log.last() {
		c.failf("%s committed position %d of shard %d, and its log ends at %d", l.node.ID, position, id, log.last())
	} else if position > log.committed {
		// The state may be ahead of the log's record. What lies between was checked when it was applied,
		// and may have been damaged since.
		from := max(log.committed, min(l.node.disk.states[id].point.Position, position-1))
		c.truths[id].committed(l.node, log.entries[from-log.base.Position:position-log.base.Position])
		l.write(id, func(s *segment) { s.committed = position })
	}
}

func (l diskLog) Reset(id shard.ID, base shard.Point) {
	l.write(id, func(s *segment) { *s = segment{base: base, committed: base.Position} })
}

func (l diskLog) Read(id shard.ID, from, to shard.Position, maxBytes int) ([]shard.Entry, error) {
	log := &l.logs[id]
	if l.failing {
		return nil, errDisk
	}
	if from <= log.base.Position {
		return nil, replica.ErrTrimmed
	}
	var entries []shard.Entry
	for _, e := range log.entries[from-log.base.Position-1 : to-log.base.Position] {
		entries = append(entries, e)
		if maxBytes -= len(e.Bytes()); maxBytes < 0 {
			break
		}
	}
	return entries, nil
}

// Prepare has entries ready only in the first fifth of each slowReadCycle, while reads are slow.
func (l diskLog) Prepare(_ shard.ID, after, to shard.Position, _ int) shard.Position {
	const slowReadCycle = moment(500 * time.Millisecond)
	if l.slowReads && l.node.cluster.now%slowReadCycle >= slowReadCycle/5 {
		return after
	}
	return to
}

func (l diskLog) End() replica.Mark { return l.end() }

func (l diskLog) Sync() { l.sync() }
