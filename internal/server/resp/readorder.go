package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file decides where a linearizable read stands in its connection's order, whether a turn, the flow or a read of
// several shards makes it. The reads of a pipeline share one round of proofs, since they all count their age of 0 from one
// instant. A read that shows only what was last written before then takes effect at that instant. One that may show something
// newer is recent: it takes effect later, and the reads of other shards behind it need a new instant.
// readdates.go tells which reads are recent.

// sharedRead is the instant at which a run of linearizable reads takes effect. It ends with
// the batch, or at any other command that touches data. The zero value has ended.
// Other files only read at, and use the methods for all else.
type sharedRead struct {
	at       shard.Instant
	inputEnd offset // Only the commands that began before this had been sent by then.
	// committed has a position for each shard that had committed by then. It is nil if
	// no read was left that could use it. The members of a turn share it, so it never changes.
	committed []shard.Position
	// pinned says that a read of pinnedTo may have taken effect later, so that only
	// reads of that shard may follow.
	pinned   bool
	pinnedTo shard.ID
}

// beginSharedRead takes the positions first, so that none is later than the instant. They
// are needed only if reads of other shards must be put in order.
func (c *conn) beginSharedRead(withPositions bool) {
	s, b := &c.shared, c.server.backend
	s.end()
	if withPositions {
		s.committed = make([]shard.Position, b.shards)
		for id := range shard.ID(b.shards) {
			s.committed[id] = max(b.session.After(id), b.local.Applied(id))
		}
	}
	s.inputEnd, s.at = c.stream.received, clock.Now()
}

// join takes the instant of another connection. The input up to an offset must have come before that.
func (s *sharedRead) join(other sharedRead, inputEnd offset) {
	*s = other
	s.inputEnd = inputEnd
}

func (s *sharedRead) end() { *s = sharedRead{} }

// precedes reports that the command at an offset may have been sent after the instant, and so cannot use it.
func (s *sharedRead) precedes(command offset) bool { return s.at != 0 && command >= s.inputEnd }

// passed reports that some read has taken effect after the instant.
func (s *sharedRead) passed() bool { return s.pinned }

// serves reports that the command at an offset can use the instant, whichever shard it reads. spread says that it reads several.
func (s *sharedRead) serves(command offset, spread bool) bool {
	return s.at != 0 && !s.pinned && !s.precedes(command) && (!spread || s.committed != nil)
}

// admits reports whether a read of a shard can be the next to use the instant.
func (s *sharedRead) admits(id shard.ID) bool {
	return s.at != 0 && (!s.pinned || id == s.pinnedTo)
}

// since returns a position of a shard that had committed by the instant. If none is known, every read is recent.
func (s *sharedRead) since(id shard.ID) (_ shard.Position, known bool) {
	if s.committed == nil {
		return 0, false
	}
	return s.committed[id], true
}

// take reports whether a read of one shard that has been answered can be the next, and if so makes it that.
func (s *sharedRead) take(id shard.ID, recent bool) bool {
	if !s.admits(id) {
		return false
	}
	if recent {
		s.pinned, s.pinnedTo = true, id
	}
	return true
}

// bind makes a lane's reads count from the instant, and marks those that are recent.
func (s *sharedRead) bind(l *lane, v *view) {
	v.arrival = s.at
	since, known := s.since(l.shard)
	if !known {
		l.review = markAllRecent
		return
	}
	l.review = func(reads []*job) { l.markRecent(l.ctx, v, reads, since) }
}

func markAllRecent(reads []*job) {
	for _, j := range reads {
		j.recent = true
	}
}

// readShared runs reads side by side, and marks those that are recent.
func (c *conn) readShared(jobs []*job, run func(*lane)) {
	c.view.arrival = c.shared.at
	c.runLanes(jobs, func(l *lane) {
		v := c.view
		c.shared.bind(l, &v)
		run(l)
	})
}

// takeAtInstant is take for the read that a turn has in hand, which may be of several shards.
func (t *turn) takeAtInstant(m *member, r *heldRead) bool {
	s, id, spread := &m.shared, t.keys[r.first].Shard, t.isSpread(r)
	if !spread && m.order == withinShards {
		return true
	}
	if !s.admits(id) || spread && s.pinned {
		return false
	}
	recent := false
	for i := 0; i < r.keys && !recent; i++ {
		found := t.finding(r, i)
		since, known := s.since(found.shard)
		if known && !t.alone && found.needsLog(since) { // A shared turn never waits for the disk.
			return false
		}
		recent = !known || t.server.backend.isRecent(t.server.ctx, &m.view, found, since)
	}
	if recent && spread {
		m.failed = true
		return false
	}
	return s.take(id, recent)
}
