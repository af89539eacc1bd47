package resp

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file lets the plain reads of a pipeline share one round of proofs, and still take
// effect in order. They all count their age of 0 from one instant. A row that was last
// written before then is what its key held at that instant, so its read takes effect there.
// A row that may be newer puts its read later, and the reads of other shards behind it
// need a new instant.

// maxSearchedEntries is how much of a log is searched for a deletion. Past that, another
// round costs less.
const maxSearchedEntries = 256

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

// admits reports whether a read can be the next to use the instant.
func (s *sharedRead) admits(j *job) bool {
	return isOnlyReply(j) || s.at != 0 && (!s.pinned || j.shard == s.pinnedTo)
}

// note takes a read that has been answered.
func (s *sharedRead) note(j *job) {
	if j.recent {
		s.pinned, s.pinnedTo = true, j.shard
	}
}

// beginSharedRead takes the positions first, so that none is later than the instant.
func (c *conn) beginSharedRead(othersFollow bool) {
	s, b := &c.shared, c.server.backend
	if s.end(); othersFollow && c.order == acrossShards {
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
			c.beginSharedRead(spread || len(c.stream.unread()) > 0)
		}
		c.readShared(jobs, (*lane).run)
		// A refusal shows nothing, so it needs no place in the order.
		for len(jobs) > 0 && (c.shared.admits(jobs[0]) || jobs[0].result.refusal != nil) {
			c.shared.note(jobs[0])
			jobs = jobs[1:]
		}
	}
}

// readTogether runs the parts of one linearizable read, which have no order among themselves.
func (c *conn) readTogether(parts []*job, run func(*lane)) {
	if c.shared.at == 0 || c.shared.pinned {
		c.beginSharedRead(len(c.stream.unread()) > 0)
	}
	if c.readShared(parts, run); slices.ContainsFunc(parts, func(j *job) bool { return j.recent }) {
		c.shared.end()
	}
	c.stamp()
}

// readShared runs reads side by side, and marks those that may be newer than the instant.
func (c *conn) readShared(jobs []*job, run func(*lane)) {
	c.view.arrival = c.shared.at
	c.runLanes(jobs, func(l *lane) {
		if run(l); c.order == acrossShards {
			l.markRecent(c.shared.committed)
		}
	})
}

// markRecent marks the lane's reads whose rows may have changed after the committed position.
func (l *lane) markRecent(committed *[]shard.Position) {
	if committed == nil {
		for _, j := range l.jobs {
			j.recent = true
		}
		return
	}
	log := deletions{lane: l, after: (*committed)[l.shard]}
	for _, j := range l.jobs {
		j.recent = false
		for i, row := range j.result.rows {
			j.recent = j.recent || row.Version > log.after || !row.Exists() && log.mayRemove(j.keys()[i], j.result.position)
		}
	}
}

// deletions dates an absent row, which has no version, by the log after a position.
type deletions struct {
	lane           *lane
	after, through shard.Position
	found          []shard.Effect
}

// mayRemove reports whether the key may have been deleted by position.
func (d *deletions) mayRemove(key []byte, position shard.Position) bool {
	if position <= d.after {
		return false
	}
	if d.through == 0 && position-d.after <= maxSearchedEntries {
		d.search()
	}
	return d.through < position || slices.ContainsFunc(d.found, func(e shard.Effect) bool {
		return e.Kind == shard.Delete && bytes.Equal(e.Key, key) || e.Kind == shard.DeleteTag && bytes.Equal(e.Key, shard.Tag(key))
	})
}

func (d *deletions) search() {
	l := d.lane
	ctx, cancel := context.WithTimeout(l.ctx, l.timeout)
	defer cancel()
	page := l.read(ctx, &wire.Request{Verb: wire.Follow, Shard: l.shard, After: d.after, MaxAge: shard.MaxAge}, l.view, false)
	d.through = max(d.after, page.position)
	for _, entry := range page.entries {
		for effect := range entry.Effects() {
			if effect.Kind != shard.Put {
				d.found = append(d.found, effect)
			}
		}
	}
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
		c.view.readOnly = readOnly
		c.out.ok()
	}
}
