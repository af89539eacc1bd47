package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// This file tells when what a read shows was last changed, for readorder.go and moment.go. Each read is first put as findings,
// and nothing but those dates it.

// finding is one thing on which a read's reply depends.
type finding struct {
	shard  shard.ID
	key    []byte
	readAt shard.Position
	// written is the last position that may have changed it. It is zero for an absent row, which only the log can date.
	written shard.Position
}

// findingOf dates one of a read's rows. A read that shows more than the rows of the keys which it names, as a page,
// a script and KEYS do, may show any write up to its position.
func findingOf(key shard.Key, row *shard.Row, readAt shard.Position, showsMore bool) finding {
	f := finding{shard: key.Shard, key: key.Key, readAt: readAt, written: readAt}
	if !showsMore {
		f.written = row.Version
	}
	return f
}

// needsLog reports that only the log can tell whether it has changed after a position.
func (f finding) needsLog(since shard.Position) bool { return f.written == 0 && f.readAt > since }

// findings returns those of a read of keys that has run. It has none if it was refused.
func (j *job) findings(yield func(finding) bool) {
	showsMore := slices.ContainsFunc(j.step.queries, command.ReachesFurther)
	for i := range j.result.rows {
		if !yield(findingOf(shard.Key{Shard: j.shard, Key: j.keys()[i]}, &j.result.rows[i], j.result.position, showsMore)) {
			return
		}
	}
}

// finding returns that of one key of the read in hand.
func (t *turn) finding(r *heldRead, i int) finding {
	if r.page != nil || r.query != nil && command.ReachesFurther(r.query) {
		return findingOf(t.keys[r.first+i], nil, t.positions[i], true)
	}
	return findingOf(t.keys[r.first+i], &t.rows[i], t.positions[i], false)
}

// isRecent reports whether a node's finding may have changed after a position.
func (b *backend) isRecent(ctx context.Context, v *view, f finding, since shard.Position) bool {
	return f.written > since || f.needsLog(since) && b.mayHaveDeleted(ctx, v, f.key, since, &result{shard: f.shard, position: f.readAt})
}

// markRecent says which reads of one shard may show a change after a position.
func (b *backend) markRecent(ctx context.Context, v *view, reads []*job, since shard.Position) {
	if b.gateway {
		b.markRecentBySearch(ctx, v, reads, since)
		return
	}
	for _, j := range reads {
		j.recent = false
		for f := range j.findings {
			j.recent = j.recent || b.isRecent(ctx, v, f, since)
		}
	}
}

// markRecentBySearch is markRecent for a gateway, which is not shown the deletions of other keys. The reads have shared
// a request, and so share one search.
func (b *backend) markRecentBySearch(ctx context.Context, v *view, reads []*job, since shard.Position) {
	s := search{shard: reads[0].shard, after: since}
	var undated []*job
	for _, j := range reads {
		written, absent := j.dates()
		j.recent = written > since || len(absent) > 0 && j.result.position > since+maxSearchedEntries
		if !j.recent && len(absent) > 0 {
			undated = append(undated, j)
			s.keys, s.through = append(s.keys, absent...), max(s.through, j.result.position)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	bad := b.searchLog(ctx, v, s, func(at shard.Position, effect shard.Effect) bool {
		for _, j := range undated {
			j.recent = j.recent || at <= j.result.position && shard.NewKeySet(j.keys()).ChangedBy(effect)
		}
		return true
	})
	if bad != nil {
		markAllRecent(undated)
	}
}

// dates returns the last write among a read's findings, and the keys of those that only the log can date.
func (j *job) dates() (written shard.Position, absent [][]byte) {
	for f := range j.findings {
		written = max(written, f.written)
		if f.written == 0 {
			absent = append(absent, f.key)
		}
	}
	return written, absent
}

// lastChange returns the position of the last change that a read shows, if that is after since.
// If the log cannot be read, an absent row may have changed up to the read.
func (b *backend) lastChange(ctx context.Context, v *view, read *job, since shard.Position) shard.Position {
	last, absent := read.dates()
	s := search{shard: read.shard, keys: absent, after: max(since, last), through: read.result.position}
	bad := b.searchLog(ctx, v, s, func(at shard.Position, _ shard.Effect) bool {
		last = at
		return true
	})
	if bad != nil {
		return read.result.position
	}
	return last
}
