package node

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Applied implements resp.Local.
func (r *reads) Applied(id shard.ID) shard.Position {
	return shard.Position(r.gates[id].applied.Load())
}

// AwaitProofs implements resp.Local. It asks for all of the proofs before it waits for
// any. It waits only briefly, since each read that is left then waits by itself.
func (r *reads) AwaitProofs(ctx context.Context, ids []shard.ID, arrival shard.Instant) {
	bound, now := freshness.Bound{Arrival: arrival}, clock.Now()
	for _, id := range ids {
		if g := &r.gates[id]; g.held.Load() && g.judge(bound, now) != freshness.Fresh {
			r.want(id, now)
		}
	}
	if !r.enter(wire.Get) {
		return
	}
	defer r.leave(wire.Get)
	// Keys with deadlines have just been read, and such reads need this too. It goes beside the round.
	if e := &r.node.engine; len(ids) > 0 && now.Sub(shard.Instant(e.clockChecks.missedAt.Load())) < time.Second {
		e.awaitClockCheck(ctx, arrival, now.Add(sightingWait))
	}
	for _, id := range ids {
		if r.await(ctx, id, bound, now.Add(unfedReadWait)) != nil {
			return
		}
	}
}
