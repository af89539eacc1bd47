package node

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A half-restored shard would say that keys are absent which have only not arrived yet. A restore
// stores rows only in a generation that began under its lock, so one look in each generation is enough.

// mayBeRestoring reports that an answer at this position needs a look at the lock. A restore's own keys need none.
func (r *reads) mayBeRestoring(req *wire.Request, at shard.Position) bool {
	return uint64(at.Generation()) != r.gates[req.Shard].openIn.Load() &&
		(req.Verb != wire.Get || slices.ContainsFunc(req.Keys, func(key []byte) bool { return !shard.Reserved(key) }))
}

// findOpen reports that no restore holds a shard, so that rows which are read from now on are whole.
// If one does, it puts the refusal in out.
func (r *reads) findOpen(id shard.ID, out *wire.Response, arena *state.Arena) bool {
	rows, at, err := r.node.state.Get(id, [][]byte{shard.RestoreLock(id, len(r.gates))}, nil, arena)
	if err != nil {
		return false
	}
	if rows[0].Locks(at.Generation()) {
		out.Refusal = *wire.Refuse(wire.Unavailable, "shard %d answers no reads until `cascade restore` has finished; if that was interrupted, run it with --resume", id)
		return false
	}
	r.gates[id].openIn.Store(uint64(at.Generation()))
	return true
}
