package meter

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// sign says how an op's result shows that it has changed its key. None has whose reply is an error.
type sign uint8

const (
	never sign = iota
	always
	unlessZero
	unlessEmpty // Its reply is null, or has no elements.
)

func signOf(op *shard.Op) sign {
	switch op.Kind {
	case shard.OpCheck, shard.OpRead:
		return never
	case shard.OpPut, shard.OpDelete, shard.OpExpire:
		return unlessZero
	}
	switch c := command.Of(op); {
	case c == nil:
	case c.Has(command.Reads):
		return never
	case c.Has(command.CountsChanges):
		return unlessZero
	case c.Has(command.Pops):
		return unlessEmpty
	}
	return always
}

func (s sign) shows(result int64, reply []byte) bool {
	if s == unlessEmpty {
		return len(reply) > 0 && reply[0] != '-' && !command.IsNull(reply) && string(reply[1:]) != "0\r\n"
	}
	return (s == always || s == unlessZero && result != 0) && (len(reply) == 0 || reply[0] != '-')
}

// Keys is what must be kept of a write to count its changes, since its frame is gone when the outcome comes.
type Keys struct {
	signs []sign
	parts []int // The ops of each, for a series.
}

// KeysIn looks at a write that has arrived.
func KeysIn(w *shard.Write) Keys {
	k := Keys{signs: make([]sign, len(w.Ops)), parts: make([]int, len(w.Parts))}
	for i := range w.Ops {
		k.signs[i] = signOf(&w.Ops[i])
	}
	for i, part := range w.Parts {
		k.parts[i] = part.Ops
	}
	return k
}

// Changed counts the ops that have changed their keys. It takes a write's outcome, or the answers to a series.
func (k Keys) Changed(whole shard.PackedOutcome, parts []wire.Answer) (changed uint64) {
	if len(parts) == 0 {
		return changedIn(k.signs, whole)
	}
	rest := k.signs
	for i := range min(len(parts), len(k.parts)) {
		ops := min(k.parts[i], len(rest))
		changed, rest = changed+changedIn(rest[:ops], parts[i].Outcome), rest[ops:]
	}
	return changed
}

func changedIn(signs []sign, outcome shard.PackedOutcome) (changed uint64) {
	i := 0
	for result, reply := range outcome.Results {
		if i < len(signs) && signs[i].shows(result, reply) {
			changed++
		}
		i++
	}
	return changed
}
