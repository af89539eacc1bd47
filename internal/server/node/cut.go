package node

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// startCut answers a wire.Cut once its round has ended. It takes the place of a read that waits.
func (c *client) startCut(req *wire.Request) {
	reads, bytes := &c.node.reads, chargeFor(req)
	if !c.enter(req.Verb, bytes) {
		c.out = reads.refuse(req, reads.overloaded()).Append(c.out)
		return
	}
	out, ids := &wire.Response{Call: req.Call, Verb: req.Verb}, make([]shard.ID, len(req.Keys))
	for i, key := range req.Keys {
		ids[i] = shard.Of(key, len(reads.copyViews))
	}
	go func() {
		defer c.leave(out.Verb, bytes)
		var refusal *wire.Refusal
		if out.Parts, refusal = reads.cut(c.ctx, ids); refusal != nil {
			out.Refusal = *refusal
		}
		_ = c.send(out) // The connection's reader meets any error too.
	}()
}

// cut returns the commit positions of shards at one instant. A shard commits only in its primary's steps,
// so one step sees them all as they are. A later round shows that nobody had taken over by then (F1).
func (r *reads) cut(ctx context.Context, ids []shard.ID) ([]wire.Answer, *wire.Refusal) {
	positions, epochs, refusal := r.node.commitsOf(ids)
	if refusal != nil {
		return nil, refusal
	}
	now := clock.Now()
	after := freshness.Bound{Arrival: now}
	r.wantAll(ids, after, now)
	for _, id := range ids {
		if refusal := r.await(ctx, id, after, now.Add(maxReadWait)); refusal != nil {
			return nil, refusal
		}
	}
	if _, later, _ := r.node.commitsOf(ids); !slices.Equal(later, epochs) { // The proofs may be a successor's.
		return nil, wire.Refuse(wire.Stale, "a sync set of %s has just changed", r.node.ID)
	}
	return positions, nil
}

// commitsOf looks at shards in one step, and refuses unless the node takes the writes of each.
func (n *node) commitsOf(ids []shard.ID) (positions []wire.Answer, epochs []shard.Epoch, _ *wire.Refusal) {
	n.engine.stepForClient(func(c *core.Core) {
		for _, id := range ids {
			if held, _ := c.Copy(id); held.Writable {
				positions, epochs = append(positions, wire.Answer{Position: held.Committed.Position}), append(epochs, held.Config.Epoch)
			}
		}
	})
	if len(positions) < len(ids) {
		return nil, nil, wire.Refuse(wire.Unavailable, "%s does not take the writes of all these shards", n.ID)
	}
	return positions, epochs, nil
}
