package node

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

var errOldValue = wire.Refuse(wire.Trimmed, "a trace shows no value that was written over %v ago", shard.MaxAge)

// tracePage is the pageTurner of a wire.Trace.
func (r *reads) tracePage(w *wait, last shard.Position) ([]shard.Entry, *wire.Refusal) {
	entries, refusal := r.changes(w.req.Shard, w.looked, last)
	if refusal != nil || len(entries) == 0 {
		return nil, refusal
	}
	oldest := r.node.engine.time.span().Earliest - shard.WallTime(shard.MaxAge.Milliseconds())
	if entries, refusal = traced(entries, w.req, oldest); refusal == nil {
		w.looked = entries[len(entries)-1].Position
	}
	return entries, refusal
}

// traced keeps what a Trace shows of some entries. It gives only values that a read could still have found, so
// that it is no way to those which have been deleted (R7).
func traced(entries []shard.Entry, req *wire.Request, oldest shard.WallTime) (kept []shard.Entry, _ *wire.Refusal) {
	keys := shard.NewKeySet(req.Keys)
	for i, e := range entries {
		var effects []shard.Effect
		for effect := range e.Effects() {
			switch {
			case !keys.ChangedBy(effect):
				continue
			case !req.Values && effect.Kind == shard.SetExpiry: // Without its value, that is a put, which any gateway can read.
				effect.Kind = shard.Put
			case !req.Values:
				effect.Value = nil
			case effect.Kind == shard.Put && e.Date() < oldest:
				return nil, errOldValue
			}
			effects = append(effects, effect)
		}
		if len(effects) > 0 || i == len(entries)-1 {
			kept = append(kept, shard.Draft{Epoch: e.Epoch, Effects: effects}.After(shard.Point{Position: e.Position - 1}))
		}
	}
	return kept, nil
}
