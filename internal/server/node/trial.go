package node

import (
	"errors"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/mutate"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Only running a command tells which elements it needs. So a write whose elements may be cold gets a trial
// before its step: its commands run on the state, and their effects are dropped. That fills the caches.

// probedBytes of commands may name enough members to stall a step.
const probedBytes = 512

// needsTrial reports that reads have been going to the device, or that the last command of a long write would.
func (n *node) needsTrial(req *wire.Request) bool {
	ops, bytes, last := req.Write.Ops, 0, 0
	for i := range ops {
		if ops[i].Kind == shard.OpCommand {
			bytes, last = bytes+len(ops[i].Value), i
		}
	}
	return bytes > 0 && n.state.Cold(clock.Now()) ||
		bytes > probedBytes && errors.Is(n.try(req.Shard, ops[last:last+1], &state.Arena{MemoryOnly: true}), state.ErrOnDisk)
}

func (n *node) trialOf(req *wire.Request) func() {
	var own wire.Request
	_, _ = own.Decode(req.Append(nil)) // It outlives the frame.
	ops := slices.DeleteFunc(own.Write.Ops, func(op shard.Op) bool { return op.Kind != shard.OpCommand })
	return func() { _ = n.try(own.Shard, ops, new(state.Arena)) } // The step meets any error again.
}

func (n *node) try(id shard.ID, commands []shard.Op, arena *state.Arena) error {
	var keys [][]byte
	for _, op := range (&shard.Write{Ops: commands}).KeyByKey() {
		keys = append(keys, op.Key)
	}
	log := viewLog{state.View{Fetches: true}}
	_, _, err := n.state.Read(id, keys, nil, arena, &log.View, func() {
		if slices.ContainsFunc(keys, func(key []byte) bool { return log.Row(key).Type.IsLarge() }) {
			new(mutate.Scratch).Evaluate(commands, &log, 1, walltime.Span{})
		}
	})
	return err
}

// viewLog is a mutate.Log that has no past.
type viewLog struct{ state.View }

func (*viewLog) DeletedFrom([]byte, shard.Position) bool { return false }
