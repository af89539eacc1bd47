package node

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// This file finds the deleted data that a purge cannot reach, so that the node does not claim to have erased it.

// keep notes files that may hold what is deleted after a time, until ended is called, once.
func (p *purges) keep(since time.Time) (ended func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = append(p.kept, since)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.IndexFunc(p.kept, since.Equal)
		p.kept = slices.Delete(p.kept, i, i+1)
	}
}

// keepsFiles is for transfer.Options.
func (n *node) keepsFiles() (ended func()) {
	since, _ := n.purged()
	return n.purges.keep(since)
}

// oldestEntry returns the earliest date of the entries that were added or copied forward after a seal, or zero.
func (n *node) oldestEntry(seal replica.Mark) (oldest time.Time) {
	for _, id := range n.log.Shards() {
		if at := n.log.FirstAfter(id, seal); at != 0 {
			// Whoever needs an entry meets its error too.
			if first, _ := n.log.Read(id, at, at, 1); len(first) > 0 && first[0].Date() != 0 {
				oldest = earliest(oldest, time.UnixMilli(int64(first[0].Date())))
			}
		}
	}
	return oldest
}

// holdRecent is for transfer.Options. A turn of the log keeps the held entries for a period more, so holds that
// follow each other could keep one past its time. Thus none covers an entry that is older than any snapshot may be.
func (n *node) holdRecent(id shard.ID, after shard.Position, ttl time.Duration) {
	extent, limit := n.log.Extent(id), n.dateBefore(n.maxSnapshotAge())
	after = max(after, extent.Base.Position)
	old := sort.Search(int(max(extent.Last.Position, after)-after), func(i int) bool {
		at := after + 1 + shard.Position(i)
		entries, _ := n.log.Read(id, at, at, 1) // Whoever needs an entry meets its error too.
		return len(entries) == 0 || entries[0].Date() == 0 || int64(entries[0].Date()) >= limit
	})
	n.log.Hold(id, after+shard.Position(old), ttl)
}

// oldestProof returns when every copy that has data was last known to be current, or zero if one has not been in this boot.
func (n *node) oldestProof() shard.Instant {
	oldest := clock.Now()
	for _, id := range n.log.Shards() {
		if int(id) < len(n.reads.copyViews) && n.state.Position(id) != 0 {
			oldest = min(oldest, n.reads.copyViews[id].heardAt())
		}
	}
	return oldest
}

// fedUntil returns a time, no later than wanted, before which the node has applied every deletion. known is an earlier answer, or zero.
func (n *node) fedUntil(known, wanted time.Time) time.Time {
	if proven := n.oldestProof(); proven != 0 {
		known = time.Now().Add(-clock.Now().Sub(proven))
	}
	return slices.MinFunc([]time.Time{known, wanted}, time.Time.Compare)
}

// awaitFirstProofs lets a purge that came due during a restart count in full.
func (n *node) awaitFirstProofs(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for n.oldestProof() == 0 && ctx.Err() == nil {
		_ = clock.Sleep(ctx, syncset.RoundEvery)
	}
}

// finishOldCopies keeps a pause from leaving a half-built copy with its deleted rows for good.
func (n *node) finishOldCopies(ctx context.Context) {
	for fedAt := time.Now(); clock.Sleep(ctx, n.purgePoll()) == nil; {
		if n.oldestProof() != 0 {
			fedAt = time.Now()
		}
		n.engine.step(func(c *core.Core) { c.FinishCopies(n.hurries(fedAt)) })
	}
}
