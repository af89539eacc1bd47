package replica

import (
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
)

// replayBytes is how much of the log is replayed at a time.
const replayBytes = 1 << 20

// Open returns the copy that the host's log and state hold of a shard. It has no
// proof and no config yet.
func Open(host *Host, id shard.ID) *Copy {
	c := &Copy{ID: id, host: host, config: shard.Config{Shard: id}}
	seen, _ := host.Epochs.Get(id) // By a copy that this run has freed.
	c.See(seen.Epoch)
	c.load()
	return c
}

// load joins the log to the state. Log entries count only if the log passes
// through the state's point; otherwise the log restarts there (T7).
func (c *Copy) load() {
	log := c.host.Log
	applied, _ := c.host.State.Applied(c.ID)
	c.startAt(applied)
	if log.Extent(c.ID).Base.Position > applied.Position {
		c.Note(Alarm, "", "the state is older than the log's start")
		c.host.Distrust()
	}
	if at, ok := c.storedPoint(applied.Position); c.host.Err == nil && (!ok || at != applied) {
		log.Reset(c.ID, applied)
	}
	for extent := log.Extent(c.ID); c.Last().Position < extent.Last.Position && c.host.Err == nil; {
		entries, err := log.Read(c.ID, c.Last().Position+1, extent.Last.Position, replayBytes)
		if c.host.Fail(err) || !c.replay(entries, extent.Committed) {
			break
		}
	}
	c.See(c.Last().Epoch)
}

// replay takes entries from the node's own log, and reports whether they chain.
func (c *Copy) replay(entries []shard.Entry, committed shard.Position) bool {
	for _, e := range entries {
		if !e.Follows(c.Last()) {
			c.Note(Alarm, "", "the log's hash chain is broken")
			// The log may restart only where the state is durable. Renaming the applied
			// point to itself makes what was replayed so far durable.
			if c.host.Distrust(); c.host.Err == nil && !c.host.Fail(c.host.State.Rebase(c.ID, nil, c.base)) {
				c.restartAt(c.base)
			}
			return false
		}
		c.tail = append(c.tail, e)
	}
	if position := min(committed, c.Last().Position); position > c.committed.Position {
		c.committed, _ = c.PointAt(position)
	}
	c.apply()
	c.Forget()
	return true
}

// restartAt empties the log. The state must be at p.
func (c *Copy) restartAt(p shard.Point) {
	c.host.Log.Reset(c.ID, p)
	c.startAt(p)
}

func (c *Copy) startAt(p shard.Point) {
	c.base, c.tail, c.committed = p, nil, p
	c.applied, c.handed = p.Position, p.Position
	c.Touch()
}

// Taint stops a copy that holds a committed entry which another contradicts. It
// serves nothing until a snapshot has replaced it.
func (c *Copy) Taint(by shard.NodeID, reason string) {
	if c.tainted {
		return
	}
	c.tainted, c.Proofs = true, freshness.Ledger{}
	c.Touch()
	c.Note(Alarm, by, reason)
	c.host.Distrust()
}

// Fetch freezes the copy, and asks a donor for a snapshot at or above a position.
func (c *Copy) Fetch(donor shard.NodeID, atLeast shard.Position, need Need) {
	if !c.fetching {
		c.apply()
		c.fetching, c.need = true, need
		c.host.Snapshots.Fetch(c.ID, donor, atLeast)
	}
}

// Fetching reports that a snapshot is on its way.
func (c *Copy) Fetching() bool { return c.fetching }

// Fetched ends a Fetch. A log that passes through the snapshot's point is kept,
// since it may hold later entries that this node acknowledged.
func (c *Copy) Fetched(donor shard.NodeID, installed bool) {
	c.fetching = false
	applied, _ := c.host.State.Applied(c.ID)
	if !installed && applied.Position == c.applied {
		return
	}
	event := Event{Kind: Installed, Shard: c.ID, Peer: donor, Reason: string(c.neededFor(applied)), From: c.committed, To: applied}
	if c.tainted {
		c.tainted = false
		c.restartAt(applied)
	}
	c.load()
	c.countProofs()
	c.note(event)
}

// neededFor says why a snapshot at a point replaces the copy. One that was too far behind to be compared may turn out to have diverged.
func (c *Copy) neededFor(snapshot shard.Point) Need {
	switch {
	case c.tainted:
		return WasDamaged
	case c.committed.Position == 0:
		return WasEmpty
	case c.committed.Position.Generation() < snapshot.Position.Generation():
		return OlderGeneration
	case c.committed.Contradicts(snapshot):
		return OtherHistory
	}
	return c.need
}

// InGeneration reports whether the log belongs to the config's generation. The
// members that an operator names hold nothing of it until they reinstall.
func (c *Copy) InGeneration() bool {
	return !c.Frozen() && c.Last().Position.Generation() == c.config.Generation
}

// MayLead reports whether the log belongs to the config's generation, or could start it (S14).
func (c *Copy) MayLead() bool { return !c.Frozen() && c.config.Generation.Continues(c.Last()) }

// origin returns the point at which this log would start the config's generation.
func (c *Copy) origin() shard.Point {
	g := c.config.Generation
	if g.Renewed() {
		return g.RenewedAt(c.Last())
	}
	return shard.Point{Position: g.Origin(), Epoch: c.config.Epoch, Hash: c.Last().Hash}
}

// Rebase makes the whole log the start of the config's generation. Every other
// copy then finds its position gone, and reinstalls.
//
// After an accepted loss, the entries that are not known to be committed may have been replaced by writes
// that are now lost. Clients may hold those writes' versions, so these entries' rows get a new one.
func (c *Copy) Rebase() {
	origin := c.origin()
	if c.config.Generation.Renewed() {
		c.Commit(c.Last().Position)
	} else {
		c.Proofs.DropQueued() // They name entries of the history that was given up, which this tail may contradict.
	}
	c.apply()
	if !c.host.Fail(c.host.State.Rebase(c.ID, c.After(c.committed.Position), origin)) {
		c.restartAt(origin)
	}
}
