package resp

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file lets the plain reads of a pipeline share one round of proofs, and still take
// effect in order. They all count their age of 0 from one instant. A row that was last
// written before then is what its key held at that instant, so its read takes effect there.
// A row that may be newer puts its read later, and the reads of other shards behind it
// need a new instant.

// sharedRead is the instant at which a run of linearizable reads takes effect. It ends with
// the batch, or at any other command that touches data. The zero value has ended.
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

func (s *sharedRead) end() { *s = sharedRead{} }

// open reports that reads of any shards can use the instant.
func (s *sharedRead) open() bool { return s.committed != nil && !s.pinned }

// admits reports whether a read of a shard can be the next to use the instant.
func (s *sharedRead) admits(id shard.ID) bool {
	return s.at != 0 && (!s.pinned || id == s.pinnedTo)
}

// bind makes a lane's reads count from the instant, and marks those that may be newer.
func (s *sharedRead) bind(l *lane, v *view) {
	v.arrival = s.at
	if s.committed == nil {
		l.review = markAllRecent
		return
	}
	since := s.committed[l.shard]
	l.review = func(reads []*job) { l.markRecent(l.ctx, v, reads, since) }
}

// take reports whether a read that has been answered can be the next, and if so makes it that.
func (s *sharedRead) take(j *job) bool {
	if !s.admits(j.shard) {
		return false
	}
	if j.recent {
		s.pinned, s.pinnedTo = true, j.shard
	}
	return true
}

// beginSharedRead takes the positions first, so that none is later than the instant. They
// are needed only if reads of other shards must be put in order.
func (c *conn) beginSharedRead(withPositions bool) {
	s, b := &c.shared, c.server.backend
	if s.end(); withPositions {
		s.committed = make([]shard.Position, b.shards)
		for id := range shard.ID(b.shards) {
			s.committed[id] = max(b.session.After(id), b.local.Applied(id))
		}
	}
	s.inputEnd, s.at = c.stream.received, clock.Now()
}

// readShared runs reads side by side, and marks those that may be newer than the instant.
func (c *conn) readShared(jobs []*job, run func(*lane)) {
	c.view.arrival = c.shared.at
	c.runLanes(jobs, func(l *lane) {
		v := c.view
		c.shared.bind(l, &v)
		run(l)
	})
}

func markAllRecent(reads []*job) {
	for _, j := range reads {
		j.recent = true
	}
}

// markRecent says whether the rows of some reads of one shard may have changed after a position.
func (b *backend) markRecent(ctx context.Context, v *view, reads []*job, since shard.Position) {
	if b.gateway {
		b.markChanged(ctx, v, reads, since)
		return
	}
	for _, j := range reads {
		j.recent = false
		for i := range j.result.rows {
			j.recent = j.recent || b.mayBeRecent(ctx, v, shard.Key{Shard: j.shard, Key: j.keys()[i]}, &j.result.rows[i], j.result.position, since)
		}
	}
}

// mayBeRecent reports whether a row that was read at some position may have changed after an earlier one.
func (b *backend) mayBeRecent(ctx context.Context, v *view, key shard.Key, row *shard.Row, readAt, since shard.Position) bool {
	return row.Version > since || !row.Exists() && b.mayHaveDeleted(ctx, v, key.Key, since, &result{shard: key.Shard, position: readAt})
}

// plainAge returns the greatest age of a read that is a Redis command.
func (v *view) plainAge() time.Duration {
	if v.readOnly {
		return v.maxAge
	}
	return 0
}

// setReadOnly makes READONLY or READWRITE. As on a Redis Cluster replica, they choose how
// the connection reads, and not whether it may write.
func setReadOnly(readOnly bool) func(*conn, args) {
	return func(c *conn, _ args) {
		c.view.setReadOnly(readOnly)
		c.out.OK()
	}
}
