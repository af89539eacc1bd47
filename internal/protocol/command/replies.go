package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the ops that have replies, and makes an evaluation a Store.

func (e *evaluation) command(op *shard.Op) (int64, shard.Failure) {
	e.runner.forwarding = forwarding{wanted: op.Number&shard.ForwardsMessages != 0}
	reply, _ := e.runner.Change(e, op.Key, op.Value)
	messages := e.runner.forwarding.messages
	e.runner.forwarding = forwarding{}
	switch {
	case e.runner.Stopped():
		return 0, shard.EffectsTooLarge
	case messages != nil && (op.Optional || reply[0] != '-'):
		e.reply = slices.Concat(messages, reply)
		return 0, shard.NoFailure
	case reply[0] == ':':
		n, _ := ParseInteger(reply[1 : len(reply)-len("\r\n")])
		return n, shard.NoFailure
	case !op.Optional && reply[0] == '-':
		e.reply = bytes.Clone(reply)
		return 0, shard.CommandFailed
	default:
		e.reply = bytes.Clone(reply)
		return 0, shard.NoFailure
	}
}

// failAlone turns the failure of an OpTryIncrement into its reply.
func (e *evaluation) failAlone(op *shard.Op, failure shard.Failure) (int64, shard.Failure) {
	if op.Kind != shard.OpTryIncrement {
		return 0, failure
	}
	var o Writer
	o.Failure(wire.Explain(shard.Outcome{Failure: failure}).Error())
	e.reply = o.Buf
	return 0, shard.NoFailure
}

// rowMark starts the reply of an OpRead whose key exists, as no reply in RESP does. The type, the expiry and the value follow.
const rowMark = 0

func (e *evaluation) read(op *shard.Op, row shard.Row) (int64, shard.Failure) {
	if op.Number == shard.ReadShortValue && row.Type == shard.TypeString && len(row.Value) > shard.MaxSparingReplyBytes {
		return 0, shard.EffectsTooLarge
	}
	if row.Exists() {
		e.reply = binary.AppendUvarint([]byte{rowMark, byte(row.Type)}, uint64(row.ExpiresAt))
		if op.Number != shard.ReadNoValue && row.Type == shard.TypeString {
			e.reply = append(e.reply, row.Value...)
		}
	}
	return int64(e.now.Latest), shard.NoFailure
}

// RowIn takes the reply of an OpRead. The row's version says only whether the key exists.
func RowIn(reply []byte) shard.Row {
	const typeEnd = 2
	if len(reply) <= typeEnd {
		return shard.Row{}
	}
	expiresAt, n := binary.Uvarint(reply[typeEnd:])
	return shard.Row{Version: 1, Type: shard.Type(reply[1]), ExpiresAt: shard.WallTime(expiresAt), Value: reply[typeEnd+max(n, 0):]}
}

// Apply implements Store. Of a run of commands that one caller's write makes on one row, only the last is logged.
func (e *evaluation) Apply(effect shard.Effect) {
	if n := len(e.effects); n > e.final && e.supersedes(&effect, &e.effects[n-1]) {
		e.size += len(effect.Value) - len(e.effects[n-1].Value)
		effect.KeepsValue = effect.KeepsValue && e.effects[n-1].KeepsValue // The entry must have a value that the run has changed.
		e.effects[n-1] = effect
		return
	}
	if e.effects, e.size = append(e.effects, effect), e.size+len(effect.Key)+len(effect.Value); e.size > maxEffectBytes {
		e.runner.Stop()
	}
}

// supersedes reports that an effect can take the place of the one before it. An op on a string
// may be another caller's, since only commands are set apart.
func (e *evaluation) supersedes(effect, last *shard.Effect) bool {
	if inCommand := e.runner.store != nil; !inCommand && effect.Type == shard.TypeString {
		return false
	}
	bothPut := effect.Kind == shard.Put && last.Kind == shard.Put
	return bothPut && effect.Type == last.Type && bytes.Equal(effect.Key, last.Key)
}

// Now implements Clock. In a tie it is the earlier time, since a stream's ids could never come back from a wrong later one.
func (e *evaluation) Now() shard.WallTime {
	if e.disputed != 0 {
		return e.now.Earliest
	}
	return e.now.Latest
}

// Element implements Source.
func (e *evaluation) Element(key, name []byte) ([]byte, bool) {
	return e.patch().Element(e.log, key, name)
}

// Walk implements Source.
func (e *evaluation) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	e.patch().Walk(e.log, key, w, visit)
}

// patch is brought up to date only on demand, so the last command of a write adds nothing to it.
func (e *evaluation) patch() *Patch {
	for _, effect := range e.effects[e.patched:] {
		if effect.Kind.OfElements() {
			e.elements.Apply(effect)
		}
	}
	e.patched = len(e.effects)
	return &e.elements
}
