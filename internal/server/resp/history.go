package resp

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// search asks a shard's log how some keys have changed after one position, and up to another.
type search struct {
	shard          shard.ID
	keys           [][]byte
	after, through shard.Position
	values         bool // The puts must have theirs.
}

var errSearchLate = wire.Refuse(wire.Unavailable, "the log could not be read in time")

// searchLog gives each change to found, in order and until that returns false. It returns why it could not go on.
func (b *backend) searchLog(ctx context.Context, v *view, s search, found func(shard.Position, shard.Effect) bool) *wire.Refusal {
	if s.after >= s.through || len(s.keys) == 0 {
		return nil
	}
	keys := shard.NewKeySet(s.keys)
	for at := s.after; at < s.through; {
		req := wire.Request{Verb: wire.Follow, Shard: s.shard, After: at, MaxAge: shard.MaxAge}
		if b.gateway { // Its token may not read all of the log.
			req.Verb, req.Keys, req.Values = wire.Trace, s.keys, s.values
		}
		page := b.read(ctx, &req, v, false)
		if ctx.Err() != nil {
			return errSearchLate
		} else if page.refusal != nil {
			return page.refusal
		}
		for _, entry := range page.entries {
			for effect := range entry.Effects() {
				if entry.Position > s.through || keys.ChangedBy(effect) && !found(entry.Position, effect) {
					return nil
				}
			}
		}
		at = page.position
	}
	return nil
}
