package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A write that is long, or needs the disk, is evaluated by a worker while the node goes on (W6). The write is held meanwhile,
// so no entry is logged that changes its keys. What the worker reads of them is therefore still true when the effects are logged.
//
// The worker reads the state as it moves, with no snapshot. That is sound because the only entries that can still change the keys
// there are those that were pending at the start, and the worker's own overlay of those hides whatever they do.

// work is an evaluation that a worker has been given.
type work struct {
	evaluation      // The worker's own until finished, but for its field cancelled.
	finished   bool // The node's.
}

// deletionsThen is when the keys of a write's conditions had last been deleted at its start.
type deletionsThen map[string]shard.Position

func (d deletionsThen) LastDeletion(key []byte) shard.Position { return d[string(key)] }

// startWork gives a held request's next write to a worker. A shard has one long write at work,
// so the shards of a node take turns, however many long writes each of them has.
func (t *Term) startWork(r *request) {
	long := r.place == longWorker
	if long && t.worksLong {
		return
	}
	w, k := r.next(), new(work)
	t.prepare(&k.evaluation, r.checked, visitsOfShort(w))
	t.detach(&k.inputs, w)
	k.reach = reach{write: r.write, claims: r.claims}
	r.work = k
	task := replica.Work{Shard: t.copy.ID, Long: long}
	if long {
		t.worksLong = true
		k.lengthen()
	} else if !r.fetched {
		task.Keys, r.fetched = KeysLookedUp(r.write), true
	}
	fetch, places := t.host.Fetch, t.duePlacesOf(&k.evaluation)
	task.Run = func() {
		switch {
		case k.cancelled.Load():
		case fetch == nil || reachesFurther(w):
			k.run(w.Ops)
		default:
			k.runFetching(w.Ops, fetch)
		}
		k.findOverwritten(places)
	}
	task.Done = func() {
		k.finished, t.node.workDone = true, true
		t.worksLong = t.worksLong && !long
	}
	t.host.Workers.StartWork(task)
}

// detach makes inputs independent of all that later steps change, and lets them wait for the disk.
func (t *Term) detach(in *inputs, w *shard.Write) {
	deletions := deletionsThen{}
	pending := reachesFurther(w)
	for _, op := range w.KeyByKey() {
		if op.If != shard.Always {
			deletions[string(op.Key)] = t.deletions.LastDeletion(op.Key)
		}
		if !pending {
			_, pending = t.unappliedRow(op.Key) // An entry that changes elements changes their head too.
		}
	}
	in.rows, in.state, in.overlay, in.deletion = t.host.State, t.host.State, new(command.Overlay), deletions
	if pending {
		in.pending = slices.Clone(in.pending)
	} else {
		in.pending = nil
	}
}

// KeysLookedUp returns the keys whose rows the evaluation of a write needs.
func KeysLookedUp(w *shard.Write) (keys [][]byte) {
	ops := w.KeyByKey()
	for i := range ops {
		if command.LooksUp(&ops[i]) {
			keys = append(keys, ops[i].Key)
		}
	}
	return keys
}
