package writes

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A put needs nothing of its key's row. But if that row is due, its end must be logged first, or nobody would
// be told of it. So a put looks at a row that the state's index of deadlines, or a pending entry, cannot show to be alive.

// briefLife is the milliseconds within which a deadline may come before its entry has been applied.
const briefLife shard.WallTime = 10_000

// nextDeadline says when a term's puts have nothing to look for, which is cheaper than asking for each key.
type nextDeadline struct {
	applied shard.WallTime // See State.NextExpiry.
	asOf    shard.Position
	briefAt shard.Position // Of the last entry that has set a deadline within briefLife.
}

func (n *nextDeadline) note(effects []shard.Effect, at shard.Position, now shard.WallTime) {
	for i := range effects {
		if deadline := effects[i].ExpiresAt; deadline != 0 && deadline < now+briefLife {
			n.briefAt = at
		}
	}
}

// duePlaces is where an evaluation's puts may meet due rows.
type duePlaces struct {
	pending, stored bool
	index           replica.State // Nil within a step while a long change has locked it.
}

// duePlacesOf takes an evaluation that has been prepared.
func (t *Term) duePlacesOf(e *evaluation) duePlaces {
	n, locked := &t.nextDeadline, t.copy.ApplyingLong()
	if n.asOf != e.applied && !locked {
		n.applied, n.asOf = t.host.State.NextExpiry(t.copy.ID), e.applied
	}
	places := duePlaces{pending: n.briefAt > e.applied, stored: n.applied != 0 && n.applied <= e.now.Earliest, index: e.state}
	if !locked {
		places.index = t.host.State
	}
	return places
}

// findOverwritten follows run, and adds the due keys that the write's puts replace to those that it has found.
func (e *evaluation) findOverwritten(places duePlaces) {
	if !places.pending && !places.stored {
		return
	}
	var found map[string]bool
	for i := 0; i < len(e.effects) && e.obstacle == none; i++ {
		put := &e.effects[i]
		if put.Kind != shard.Put || put.Type != shard.TypeString || !e.mayBeDue(put.Key, places) {
			continue
		}
		row, err := e.lookup(put.Key)
		e.check(err)
		if deadline := command.KeyDeadline(row); deadline == 0 || deadline > e.now.Earliest {
			continue
		}
		e.checkDeadline(row)
		if found == nil {
			found = map[string]bool{}
			for _, due := range e.scratch.Due {
				found[string(due.Key)] = true
			}
		}
		if !found[string(put.Key)] {
			found[string(put.Key)], e.scratch.Due = true, append(e.scratch.Due, shard.Row{Key: put.Key, Type: row.Type})
		}
	}
}

func (e *evaluation) mayBeDue(key []byte, places duePlaces) bool {
	if places.pending {
		if row, written := e.overlay.Lookup(key, e.applied, e.pending); written {
			return row.Due(e.now.Earliest)
		}
	}
	return places.stored && (places.index == nil || places.index.MayBeDue(e.id, key, e.now.Earliest))
}
