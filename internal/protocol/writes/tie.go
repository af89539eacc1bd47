package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// refuseInTie refuses a write whose effects depend on which of two clocks is right (W3). It is refused like
// one that lacks room, since a client that took the shard for unavailable would hold up its other writes.
func (t *Term) refuseInTie(w *shard.Write) *wire.Refusal {
	if !t.host.Clocks.Tie.Tied() {
		return nil
	}
	ops := t.unloggedOps(w)
	if slices.ContainsFunc(ops, startsLife) {
		return t.errNoLifetimes()
	}
	if t.meetsDisputedKey((&shard.Write{Ops: ops}).KeyByKey()) {
		return t.errDisputed()
	}
	return nil
}

func (t *Term) errNoLifetimes() *wire.Refusal {
	return wire.Refuse(wire.Overloaded, "shard %d sets no lifetimes: its primary %s %v", t.copy.ID, t.host.Self.Node, t.host.Clocks.Tie)
}

func (t *Term) errDisputed() *wire.Refusal {
	return wire.Refuse(wire.Overloaded, "shard %d cannot tell whether a key has expired: its primary %s %v", t.copy.ID, t.host.Self.Node, t.host.Clocks.Tie)
}

// startsLife says nothing of a command, whose evaluation finds that out.
func startsLife(op shard.Op) bool { return op.Expiry == shard.ExpiryAfter && op.Number > 0 }

// unloggedOps returns the ops that have yet to be evaluated. The log may hold a write, or the start of a series (W2).
func (t *Term) unloggedOps(w *shard.Write) []shard.Op {
	if len(w.Parts) == 0 && t.recall(w).position != 0 {
		return nil
	}
	ops := w.Ops
	for _, part := range w.Split() {
		if t.recall(&part).position == 0 {
			break
		}
		ops = ops[len(part.Ops):]
	}
	return ops
}

// disputes reports that only the later of two tied clocks has shown a key's deadline.
func (in *inputs) disputes(row shard.Row) bool {
	return row.Due(in.disputedUntil) && !row.Due(in.now.Earliest)
}

// meetsDisputedKey reports that some op looks at a disputed key. Another of the ops may give the key that deadline, even
// a later one, since a transaction's reads are checked at its start. It looks only as far as a short write may, and at
// memory, so that a series is mostly refused before it begins. The evaluation finds any other such key.
func (t *Term) meetsDisputedKey(ops []shard.Op) bool {
	e := &t.node.evaluation
	t.prepare(e, EveryMember, shortVisits)
	givenBy := make(map[string]int) // The first such op of each key.
	for i, op := range slices.Backward(ops) {
		if op.Expiry == shard.ExpiryAt && e.disputes(shard.Row{ExpiresAt: shard.WallTime(op.Number)}) {
			givenBy[string(op.Key)] = i
		}
	}
	for i := range ops {
		op := &ops[i]
		if !command.LooksUp(op) {
			continue
		}
		if by, given := givenBy[string(op.Key)]; given && by != i {
			return true
		}
		e.Row(op.Key)
	}
	return e.obstacle == disputedKey
}
