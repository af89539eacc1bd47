package resp

import (
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file lets the plain reads of a pipeline share one round of proofs, and still take
// effect in order. They all count their age of 0 from one instant. A row that was last
// written before then is what its key held at that instant, so its read takes effect there.
// A row that may be newer puts its read later, and the reads of other shards behind it
// need a new instant.

// sharedRead is the instant at which a run of linearizable reads takes effect. It ends with
// the batch, or at any other command that touches data. The zero value has ended.
type sharedRead struct {
	at shard.Instant
	// committed has a position for each shard that had committed by then. It is nil if
	// no read was left that could use it.
	committed *[]shard.Position
	// pinned says that a read of pinnedTo may have taken effect later, so that only
	// reads of that shard may follow.
	pinned   bool
	pinnedTo shard.ID
}

var positionLists = sync.Pool{New: func() any { return new([]shard.Position) }}

func (s *sharedRead) end() {
	if s.committed != nil {
		positionLists.Put(s.committed)
	}
	*s = sharedRead{}
}

// open reports that reads of any shards can use the instant.
func (s *sharedRead) open() bool { return s.committed != nil && !s.pinned }

// admits reports whether a read can be the next to use the instant.
func (s *sharedRead) admits(j *job) bool {
	return isOnlyReply(j) || s.at != 0 && (!s.pinned || j.shard == s.pinnedTo)
}

// take reports whether a read that has been answered can be the next, and if so makes it that.
// A refusal shows nothing, so it needs no place in the order.
func (s *sharedRead) take(j *job) bool {
	if !s.admits(j) {
		return j.result.refusal != nil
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
		s.committed = positionLists.Get().(*[]shard.Position)
		*s.committed = (*s.committed)[:0]
		for id := range shard.ID(b.shards) {
			*s.committed = append(*s.committed, max(b.session.After(id), b.local.Applied(id)))
		}
	}
	s.at = clock.Now()
}

// readInOrder runs a window of linearizable reads. Each pass answers at least its first.
func (c *conn) readInOrder(jobs []*job) {
	for len(jobs) > 0 {
		if !c.shared.admits(jobs[0]) {
			spread := slices.ContainsFunc(jobs, func(j *job) bool { return j.shard != jobs[0].shard })
			c.beginSharedRead(c.order == acrossShards && (spread || len(c.stream.unread()) > 0))
		}
		if jobs = c.readOwnCopy(jobs); len(jobs) == 0 || !c.shared.admits(jobs[0]) {
			continue
		}
		take := c.shared.take
		c.courier.stands = take
		c.readShared(jobs, (*lane).run)
		c.courier.stands = nil
		for len(jobs) > 0 && (jobs[0].settled(take) || jobs[0].result.refusal == errNoRoom) {
			jobs = jobs[1:]
		}
	}
}

// readOwnCopy answers the first jobs from the node's own copy for as long as it can, and
// returns the rest. It needs no goroutine for each shard, and works in the connection's
// turn, so that a crowd of such reads does not hold up the node's writes.
func (c *conn) readOwnCopy(jobs []*job) []*job {
	c.view.arrival = c.shared.at
	for _, j := range jobs {
		if !isOnlyReply(j) {
			c.unproved = append(c.unproved, j.shard)
		}
	}
	c.awaitProofs()
	c.turn.Begin(len(jobs) * c.commandBytes)
	defer c.turn.End()
	for ; len(jobs) > 0 && c.shared.admits(jobs[0]); jobs = jobs[1:] {
		j := jobs[0]
		if isOnlyReply(j) {
			continue
		}
		c.request = wire.Request{Verb: wire.Get, Shard: j.shard, Keys: j.step.keys, Queries: j.step.queries}
		if !c.readOwn() {
			break
		}
		j.keep(nil, &result{shard: j.shard, position: c.response.Position, rows: c.response.Rows})
		c.markRecent(jobs[:1])
		c.shared.take(j)
		j.conclude()
	}
	return jobs
}

// awaitProofs waits briefly until the copies of the unproved shards are as new as the shared instant, and empties that list.
func (c *conn) awaitProofs() {
	b, now := c.server.backend, clock.Now()
	ids := slices.DeleteFunc(c.unproved, func(id shard.ID) bool { return now < shard.Instant(b.shunned[id].linearizable.Load()) })
	c.pause()
	c.await(func() { b.local.AwaitProofs(c.server.ctx, ids, c.shared.at) })
	c.unproved = ids[:0]
}

// readShared runs reads side by side, and marks those that may be newer than the instant.
func (c *conn) readShared(jobs []*job, run func(*lane)) {
	c.view.arrival = c.shared.at
	c.runLanes(jobs, func(l *lane) {
		l.review, l.ended = c.markRecent, (*job).propose
		run(l)
	})
}

// markRecent says whether the rows of some reads of one shard may have changed after the instant.
func (c *conn) markRecent(reads []*job) {
	if b := c.server.backend; b.gateway && c.shared.committed != nil {
		b.markChanged(c.server.ctx, &c.view, reads, (*c.shared.committed)[reads[0].shard])
		return
	}
	for _, j := range reads {
		if j.recent = c.order == acrossShards && c.shared.committed == nil; c.shared.committed == nil {
			continue
		}
		for i := range j.result.rows {
			j.recent = j.recent || c.mayBeRecent(shard.Key{Shard: j.shard, Key: j.keys()[i]}, &j.result.rows[i], j.result.position)
		}
	}
}

// mayBeRecent reports whether a row that was read at some position may have changed after the instant.
func (c *conn) mayBeRecent(key shard.Key, row *shard.Row, readAt shard.Position) bool {
	since := (*c.shared.committed)[key.Shard]
	return row.Version > since ||
		!row.Exists() && c.server.backend.mayHaveDeleted(c.server.ctx, &c.view, key.Key, since, &result{shard: key.Shard, position: readAt})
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
