package node

import (
	"context"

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
		out.Entries = underTag(entries, req.Tag)
	}
	return nil
}

// underTag keeps only the changes of keys with this tag, or all for the empty tag. One
// entry may hold the writes of unrelated clients, whose keys a tag's reader must not learn.
// So the entries that it makes keep their positions, and not their hashes.
func underTag(entries []shard.Entry, tag []byte) []shard.Entry {
	if len(tag) == 0 {
		return entries
	}
	kept := entries[:0]
	var effects []shard.Effect
	for _, e := range entries {
		effects = effects[:0]
		for effect := range e.Effects() {
			if effect.Under(tag) {
				effects = append(effects, effect)
			}
		}
		if len(effects) > 0 {
			kept = append(kept, shard.Draft{Epoch: e.Epoch, Effects: effects}.After(shard.Point{Position: e.Position - 1}))
		}
	}
	return kept
}
