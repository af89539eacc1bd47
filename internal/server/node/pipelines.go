package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Applied implements resp.Local.
func (r *reads) Applied(id shard.ID) shard.Position {
	return shard.Position(r.copyViews[id].applied.Load())
}

// AwaitProofs implements resp.Local. It asks for all of the proofs before it waits for
// any. It waits only briefly, since each read that is left then waits by itself.
func (r *reads) AwaitProofs(ctx context.Context, ids []shard.ID, arrival shard.Instant) {
	bound, now := freshness.Bound{Arrival: arrival}, clock.Now()
	if r.wantAll(ids, bound, now) == nil && !r.readsDeadlines(now) {
		return
	}
	if !r.enter(wire.Get) {
		return
	}
	defer r.leave(wire.Get)
	if len(ids) > 0 && r.readsDeadlines(now) { // It goes beside the round.
		r.node.engine.awaitClockCheck(ctx, arrival, now.Add(sightingWait))
	}
	for deadline := now.Add(unfedReadWait); now < deadline && ctx.Err() == nil; now = clock.Now() {
		g := r.wantAll(ids, bound, now) // Again, since a request that was open may have been too early.
		if g == nil {
			return
		}
		if proved := g.proved.next(); g.judge(bound, now) != freshness.Fresh && g.isWanted() {
			waitFor(ctx, proved.fired, deadline)
		}
	}
}

// wantAll asks for the proofs that are missing, and returns the last copyView that lacks one, or nil.
func (r *reads) wantAll(ids []shard.ID, bound freshness.Bound, now shard.Instant) (last *copyView) {
	for _, id := range ids {
		if view := &r.copyViews[id]; view.held.Load() && view.judge(bound, now) != freshness.Fresh {
			r.want(id, now)
			last = view
		}
	}
	return last
}

// readsDeadlines reports that keys with deadlines have just been read. Such reads also need a check of the clock.
func (r *reads) readsDeadlines(now shard.Instant) bool {
	return now.Sub(shard.Instant(r.node.engine.clockChecks.missedAt.Load())) < deadlineReadMemory
}
