package node

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A half-restored shard would say that keys are absent which have only not arrived yet. A restore
// stores rows only in a generation that began under its lock, so one look in each generation is enough.

// mayBeRestoring reports that an answer at this position needs a look at the lock. A restore's own keys need none.
func (r *reads) mayBeRestoring(req *wire.Request, at shard.Position) bool {
	return uint64(at.Generation()) != r.copyViews[req.Shard].openIn.Load() &&
		(req.Verb != wire.Get || slices.ContainsFunc(req.Keys, func(key []byte) bool { return !shard.Reserved(key) }))
}

// findOpen reports that no restore holds a shard, so that rows which are read from now on are whole.
// If one does, it puts the refusal in out.
func (r *reads) findOpen(id shard.ID, out *wire.Response, arena *state.Arena) bool {
	locked, err := r.locked(id, arena)
	if locked {
		out.Refusal = *wire.Refuse(wire.Unavailable, "shard %d answers no reads until `cascade restore` has finished; if that was interrupted, run it with --resume", id)
	}
	return !locked && err == nil
}

func (r *reads) locked(id shard.ID, arena *state.Arena) (bool, error) {
	lock, at, err := r.restoreLock(id, arena)
	locked := lock.Locks(at.Generation())
	if err == nil && !locked {
		r.copyViews[id].openIn.Store(uint64(at.Generation()))
	}
	return locked, err
}

func (r *reads) restoreLock(id shard.ID, arena *state.Arena) (shard.Row, shard.Position, error) {
	key := &r.copyViews[id].lockKey
	if key.Load() == nil {
		found := shard.RestoreLock(id, len(r.copyViews))
		key.Store(&found)
	}
	rows, at, err := r.node.state.Get(id, [][]byte{*key.Load()}, nil, arena)
	if err != nil {
		return shard.Row{}, 0, err
	}
	return rows[0], at, nil
}

// renew ignores a request that a loss has overtaken. Renewed without its lock, the shard would pass for one that has all its rows.
func (n *node) renew(id shard.ID, g shard.Generation) error {
	lock, _, err := n.reads.restoreLock(id, new(state.Arena))
	if lock.Exists() {
		n.engine.step(func(c *core.Core) { c.Renew(id, g) })
	}
	return err
}

// explainLocks makes the primaries of locked shards say so. It reads the disk only once in each generation.
func (r *reads) explainLocks(copies []wire.CopyStatus) {
	for i := range copies {
		if c := &copies[i]; c.Writable && c.Refusing == "" {
			arena := state.Arena{MemoryOnly: uint64(c.Config.Generation) == r.copyViews[c.Config.Shard].openIn.Load()}
			if locked, _ := r.locked(c.Config.Shard, &arena); locked {
				c.Refusing = wire.Restoring
			}
		}
	}
}
