package mutate

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

const postmarkSlots = 1 << 14

// Postmarks remembers when the latest write of each key and tag was sent (W5). It goes by ops and not by effects,
// since the delete of an absent key must bar an older put too. What it forgets, it takes for later than it was.
type Postmarks struct{ slots *[postmarkSlots]postmarkSlot }

type postmarkSlot struct {
	scope  Scope
	sent   shard.Instant
	others shard.Instant // The latest of all the scopes that it has held before.
}

// Admit reports whether a write may start now, and if so notes it. Any key may have been written up to unknown.
func (m *Postmarks) Admit(w *shard.Write, now, unknown shard.Instant) bool {
	if !slices.ContainsFunc(w.Ops, mayChange) {
		return true
	}
	if m.slots == nil {
		m.slots = new([postmarkSlots]postmarkSlot)
	}
	ops, sent := w.KeyByKey(), now
	if mark := w.Postmark; mark != (shard.Postmark{}) {
		if unknown > mark.Yields || now > mark.Yields && m.latest(ops) > mark.Yields {
			return false
		}
		sent = min(sent, mark.Sent)
	}
	for i := range ops {
		touches, _ := ScopesOf(&ops[i])
		for _, scope := range touches {
			slot := &m.slots[scope%postmarkSlots]
			if slot.scope != scope {
				*slot = postmarkSlot{scope: scope, others: max(slot.others, slot.sent)}
			}
			slot.sent = max(slot.sent, sent)
		}
	}
	return true
}

func mayChange(op shard.Op) bool {
	return op.Kind != shard.OpCheck && op.Kind != shard.OpRead && op.Kind != shard.OpPublish
}

func (m *Postmarks) latest(ops []shard.Op) (sent shard.Instant) {
	for i := range ops {
		_, follows := ScopesOf(&ops[i])
		for _, scope := range follows {
			slot := &m.slots[scope%postmarkSlots]
			if sent = max(sent, slot.others); slot.scope == scope {
				sent = max(sent, slot.sent)
			}
		}
	}
	return sent
}
