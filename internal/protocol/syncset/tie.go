package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// refuseInTie refuses a write whose effects depend on which of two clocks is right (W3). It is refused like
// one that lacks room, since a client that took the shard for unavailable would hold up its other writes.
func (p *primary) refuseInTie(w *shard.Write) *wire.Refusal {
	tie, id, self := p.host.Clocks.Tie, p.copy.ID, p.host.Self.Node
	if !tie.Tied() {
		return nil
	}
	switch ops := p.unloggedOps(w); {
	case slices.ContainsFunc(ops, startsLife):
		return wire.Refuse(wire.Overloaded, "shard %d sets no lifetimes: its primary %s %v", id, self, tie)
	case p.meetsDisputedKey((&shard.Write{Ops: ops}).KeyByKey()):
		return wire.Refuse(wire.Overloaded, "shard %d cannot tell whether a key has expired: its primary %s %v", id, self, tie)
	}
	return nil
}

func startsLife(op shard.Op) bool {
	return op.Expiry == shard.ExpiryAfter && op.Number > 0 || command.MaySetLifetime(&op)
}

// unloggedOps returns the ops that have yet to be evaluated. The log may hold a write, or the start of a series (W2).
func (p *primary) unloggedOps(w *shard.Write) []shard.Op {
	if len(w.Parts) == 0 && p.recall(w).position != 0 {
		return nil
	}
	ops := w.Ops
	for _, part := range w.Split() {
		if p.recall(&part).position == 0 {
			break
		}
		ops = ops[len(part.Ops):]
	}
	return ops
}

// meetsDisputedKey reports that some op looks at a key whose deadline only the later clock has shown, or that
// there is too much to look up. Another of the ops may give the key that deadline. It may even come later,
// since a transaction's reads are checked at its start.
func (p *primary) meetsDisputedKey(ops []shard.Op) bool {
	passed, until := p.host.TimeOfDay().Earliest, p.host.Clocks.Tie.DisputedUntil(p.host.Now, p.host.Wall)
	disputed := func(row shard.Row) bool { return row.Due(until) && !row.Due(passed) }
	givenBy := make(map[string]int) // The first such op of each key.
	for i, op := range slices.Backward(ops) {
		if op.Expiry == shard.ExpiryAt && disputed(shard.Row{ExpiresAt: shard.WallTime(op.Number)}) {
			givenBy[string(op.Key)] = i
		}
	}
	before := p.node.lookedUp
	for i := range ops {
		op := &ops[i]
		if !command.LooksUp(op) {
			continue
		}
		if by, given := givenBy[string(op.Key)]; given && by != i || disputed(p.Row(op.Key)) || p.node.lookedUp-before > shard.MaxLookupBytes {
			return true
		}
	}
	p.node.lookedUp = before // The evaluation counts them.
	return false
}
