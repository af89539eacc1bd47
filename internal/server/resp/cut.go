package resp

import (
	"bytes"
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Shards that share a primary have one moment however busy they are. That node names their positions at
// one instant, and the logs bring the rows of an earlier round up to those. See journal/one-moment.md.

// maxCutGrowth is how much larger than that round's the values may be, since no budget has counted it.
const maxCutGrowth = 64 << 10

// moveToCut reports whether it has given the parts, which have all been read, the rows of one moment.
func (c *conn) moveToCut(ctx context.Context, parts []*job) bool {
	b := c.server.backend
	cut := b.askForCut(ctx, parts)
	if len(cut) != len(parts) {
		return false
	}
	moved, growth := make([]result, len(parts)), 0
	for i, j := range parts {
		var ok bool
		if moved[i], ok = b.rollForward(ctx, &c.view, j, cut[i].Position); !ok {
			return false
		}
		for k, row := range moved[i].rows {
			earlier := j.result.rows[k]
			growth += len(row.Value) - len(earlier.Value)
			// Only the deadline that was read is known not to have come at the read's arrival (R5).
			if growth > maxCutGrowth || row.ExpiresAt != 0 && (earlier.ExpiresAt == 0 || row.ExpiresAt < earlier.ExpiresAt) {
				return false
			}
		}
	}
	for i, j := range parts {
		j.result = moved[i]
	}
	return true
}

// askForCut returns a position for each part, or none.
func (b *backend) askForCut(ctx context.Context, parts []*job) []wire.Answer {
	ctx, cancel := context.WithTimeout(ctx, b.timeout/3) // The primary may be gone, and a later round may do.
	defer cancel()
	located := b.router.Do(ctx, &wire.Request{Verb: wire.Locate, Shard: parts[0].shard}, route.Plan{})
	if located.Err != nil {
		return nil
	}
	req := wire.Request{Verb: wire.Cut, Shard: parts[0].shard}
	for _, j := range parts {
		req.Keys = append(req.Keys, j.keys()[0])
	}
	return b.router.Do(ctx, &req, route.Plan{Node: located.Response.Config.Primary().Node}).Response.Parts
}

// rollForward returns what a read would have found at a later position, if the log shows that.
func (b *backend) rollForward(ctx context.Context, v *view, read *job, to shard.Position) (_ result, ok bool) {
	rows, keys, at := slices.Clone(read.result.rows), read.keys(), read.result.position
	if at > to || at.Generation() != to.Generation() {
		return result{}, false
	}
	bad := b.searchLog(ctx, v, search{shard: read.shard, keys: keys, after: at, through: to, values: true}, func(at shard.Position, effect shard.Effect) bool {
		applyToRows(effect, at, keys, rows)
		return true
	})
	return result{shard: read.shard, position: to, rows: rows}, bad == nil
}

// applyToRows changes the row of each key as an effect at some position does.
func applyToRows(effect shard.Effect, at shard.Position, keys [][]byte, rows []shard.Row) {
	for i, key := range keys {
		switch {
		case effect.Kind == shard.Put && bytes.Equal(effect.Key, key):
			rows[i] = command.RowAfter(effect, at)
			rows[i].Key, rows[i].Value = key, bytes.Clone(effect.Value) // Or it would keep its page alive.
		case effect.Kind == shard.SetExpiry && bytes.Equal(effect.Key, key):
			rows[i].Version, rows[i].ExpiresAt = at, effect.ExpiresAt
		case effect.Kind == shard.Delete && bytes.Equal(effect.Key, key),
			effect.Kind == shard.DeleteTag && bytes.Equal(effect.Key, shard.Tag(key)):
			rows[i] = shard.Row{}
		}
	}
}
