package node

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/core"
	"github.com/cascade-kv/cascade/internal/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// followBytes is how much log one step reads for the change feed.
const followBytes = 128 << 10

// follow fills out with the next changes. If there are none by the deadline, it
// still says how far it looked.
func (r *reads) follow(ctx context.Context, req *wire.Request, out *wire.Response, deadline shard.Instant) *wire.Refusal {
	out.Position = req.After
	for len(out.Entries) == 0 && clock.Now() < deadline {
		next := freshness.Bound{After: out.Position + 1, MaxAge: shard.MaxAge, Arrival: clock.Now()}
		if r.await(ctx, req.Shard, next, deadline) != nil {
			break
		}
		var entries []shard.Entry
		held := false
		if !r.node.engine.step(func(c *core.Core) { entries, held = c.Changes(req.Shard, out.Position, followBytes) }) {
			return wire.Refuse(wire.Stale, "%s is stopping", r.node.ID)
		}
		if !held {
			return wire.Refuse(wire.Trimmed, "the log of shard %d on %s no longer holds position %d", req.Shard, r.node.ID, out.Position+1)
		}
		out.Position += shard.Position(len(entries))
		out.Entries = slices.DeleteFunc(entries, func(e shard.Entry) bool { return !touches(e, req.Tag) })
	}
	return nil
}

// touches reports whether an entry changes a key with this tag. Every entry
// touches the empty tag.
func touches(e shard.Entry, tag []byte) bool {
	if len(tag) == 0 {
		return true
	}
	for effect := range e.Effects() {
		if effect.Under(tag) {
			return true
		}
	}
	return false
}
