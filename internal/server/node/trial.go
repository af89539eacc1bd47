package node

import (
	"errors"
	"slices"

	commands "github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/protocol/mutate"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Only running a command tells which elements it needs. So a write whose elements may be cold gets a trial
// before its step: its commands run on the state, and their effects are dropped. That fills the caches.

const (
	// probedBytes of commands may name enough members to stall a step.
	probedBytes = 512
	// probedMembers are enough for that too, under a command that visits them unnamed. Smaller collections,
	// such as inboxes that are trimmed at each write, are spared the cost of running it twice.
	probedMembers = 256
)

// needsTrial reports that reads have been going to the device, or that a command which may visit many members would.
// Of those that name their members, the last stands for all.
func (c *client) needsTrial(req *wire.Request) bool {
	n, ops, bytes, last := c.node, req.Write.Ops, 0, 0
	onDisk := func(i int) bool {
		return errors.Is(n.try(req.Shard, ops[i:i+1], &state.Arena{MemoryOnly: true}), state.ErrOnDisk)
	}
	for i := range ops {
		if ops[i].Kind != shard.OpCommand {
			continue
		}
		if bytes == 0 && n.state.Cold(clock.Now()) || c.maySweepMany(req.Shard, &ops[i]) && onDisk(i) {
			return true
		}
		bytes, last = bytes+len(ops[i].Value), i
	}
	return bytes > probedBytes && onDisk(last)
}

func (c *client) maySweepMany(id shard.ID, command *shard.Op) bool {
	if !commands.Sweeps(command.Value) {
		return false
	}
	keys := slices.AppendSeq([][]byte{command.Key}, shard.Command(command.Value).FurtherKeys())
	heads, _, err := c.node.state.Get(id, keys, nil, &state.Arena{MemoryOnly: true})
	members := 0
	for _, head := range heads {
		if head.Type.IsLarge() {
			members += commands.Size(head)
		}
	}
	return err != nil || members > probedMembers
}

func (n *node) trialOf(req *wire.Request) func() {
	var own wire.Request
	_, _ = own.Decode(req.Append(nil)) // It outlives the frame.
	ops := slices.DeleteFunc(own.Write.Ops, func(op shard.Op) bool { return op.Kind != shard.OpCommand })
	return func() { _ = n.try(own.Shard, ops, new(state.Arena)) } // The step meets any error again.
}

func (n *node) try(id shard.ID, ops []shard.Op, arena *state.Arena) error {
	var keys [][]byte
	for _, op := range (&shard.Write{Ops: ops}).KeyByKey() {
		keys = append(keys, op.Key)
	}
	log := viewLog{state.View{Fetches: true}}
	_, _, err := n.state.Read(id, keys, nil, arena, &log.View, func() {
		if slices.ContainsFunc(keys, func(key []byte) bool { return log.Row(key).Type.IsLarge() }) {
			new(mutate.Scratch).Evaluate(ops, &log, 1, walltime.Span{})
		}
	})
	return err
}

// viewLog is a mutate.Log that has no past.
type viewLog struct{ state.View }

func (*viewLog) DeletedFrom([]byte, shard.Position) bool { return false }
