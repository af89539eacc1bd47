package node

import (
	"errors"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Only running a command tells which elements it needs. So a write whose elements may be cold gets a trial
// before its step: its commands run on the state, and their effects are dropped. That fills the caches.

// probeVisits end a probe, which holds up all the requests of its connection. They cover any one command that names its members.
const probeVisits = shard.MaxCommandWords

// trialKind says whether a write needs a trial.
type trialKind uint8

const (
	noTrial   trialKind = iota
	coldTrial           // It would wait for the device.
	longTrial           // It is too long for a probe to tell.
)

func isCommand(op shard.Op) bool { return op.Kind == shard.OpCommand }

func commandsOf(ops []shard.Op) []shard.Op {
	return slices.DeleteFunc(slices.Clone(ops), func(op shard.Op) bool { return !isCommand(op) })
}

// probe runs a write's commands on what memory and the page cache hold.
func (c *client) probe(req *wire.Request) trialKind {
	n := c.node
	if !slices.ContainsFunc(req.Write.Ops, isCommand) {
		return noTrial
	}
	if n.state.Cold(clock.Now()) {
		return coldTrial
	}
	switch tooLarge, err := n.try(req.Shard, commandsOf(req.Write.Ops), &state.Arena{MemoryOnly: true}, probeVisits); {
	case errors.Is(err, state.ErrOnDisk):
		return coldTrial
	case tooLarge:
		return longTrial
	default:
		return noTrial
	}
}

func (n *node) trialOf(req *wire.Request) func() {
	var own wire.Request
	_, _ = own.Decode(req.Append(nil)) // It outlives the frame.
	ops := commandsOf(own.Write.Ops)
	return func() { _, _ = n.try(own.Shard, ops, new(state.Arena), shard.MaxWriteVisits) } // The step meets any error again.
}

// tryAlone is Hold.FetchRest for a long trial. Those run one at a time, and take none of the store's readers from other writes.
func (n *node) tryAlone(w *write, done func()) {
	n.engine.longTrial.Lock()
	if overdue(w.req, clock.Now()) == nil {
		w.hold.Also()
	}
	n.engine.longTrial.Unlock()
	w.hold.Also = nil
	w.hold.FetchRest(done)
}

func (n *node) try(id shard.ID, ops []shard.Op, arena *state.Arena, visits int) (tooLarge bool, err error) {
	var keys [][]byte
	for _, op := range (&shard.Write{Ops: ops}).KeyByKey() {
		keys = append(keys, op.Key)
	}
	log := viewLog{state.View{Fetches: true}}
	_, _, err = n.state.Read(id, keys, nil, arena, &log.View, func() {
		if slices.ContainsFunc(keys, func(key []byte) bool { return log.Row(key).Type.IsLarge() }) {
			_, outcome := (&command.Scratch{Visits: visits}).Evaluate(ops, &log, 1, walltime.Span{})
			tooLarge = outcome.Failure == shard.EffectsTooLarge
		}
	})
	return tooLarge, err
}

// viewLog is a command.Log that has no past.
type viewLog struct{ state.View }

func (*viewLog) DeletedFrom([]byte, shard.Position) bool { return false }
