package node

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// unfed reports that the copy has served, and has now had no proof for too long to serve
// any read. Waiting would hardly help, and costs more than a read does.
func (view *copyView) unfed(now shard.Instant) bool {
	proven := view.heardAt()
	return proven != 0 && now.Sub(proven) > shard.MaxAge
}

// starved reports that the copy will hardly get a proof while a read waits. It may have had none yet.
func (view *copyView) starved(now shard.Instant) bool {
	return now.Sub(view.date().At) > unfedAfter
}

// youngEnough reports that a read lacks at most a position. Its client has seen that commit, so the shard
// is not stalled. After a slow failover, the first writes reach their clients ahead of the tree's first proof.
func (view *copyView) youngEnough(bound freshness.Bound, now shard.Instant) bool {
	return view.judge(bound, now) != freshness.Stale
}

// overdue reports that the timer should have run a step long ago.
func (e *engine) overdue(now shard.Instant) bool {
	due := shard.Instant(e.timerFrom.Load())
	return due != 0 && now.Sub(due) > longPause
}

// noteResuming begins a step.
func (e *engine) noteResuming(now shard.Instant) {
	if e.overdue(now) {
		e.resumedAt.Store(int64(now))
	}
}

// resuming reports that a long pause has just ended.
func (e *engine) resuming(now shard.Instant) bool {
	resumedAt := shard.Instant(e.resumedAt.Load())
	return e.overdue(now) || resumedAt != 0 && now.Sub(resumedAt) < resumeFor
}

// recovering reports that the node is resuming, or has started lately and most of its copies serve no read.
// A stricter test would shut the clients out again whenever their own backlog delayed the tree.
func (n *node) recovering() bool {
	now, layout := clock.Now(), n.layout.Load()
	if n.engine.resuming(now) {
		return true
	}
	if now.Sub(n.servingSince) > recoverFor || layout.Newcomers[n.ID] {
		return false
	}
	own, copies, lagging := layout.GroupOf(n.ID), 0, 0
	for id, home := range layout.Homes {
		if home.Group != own {
			continue
		}
		if copies++; now.Sub(n.reads.copyViews[id].heardAt()) > shard.MaxAge {
			lagging++
		}
	}
	return 2*lagging > copies
}
