package node

import (
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// followBytes is how much log is read at a time for the change feed.
	followBytes = 128 << 10
	// maxWatchers is how many requests may wait for changes. They always wait, so they
	// have places of their own, and take none from reads.
	maxWatchers = clientShares * wire.MaxClientFeeds
)

// pageTurner moves w over some of the entries up to last, and returns what its request wants of them.
type pageTurner func(w *wait, last shard.Position) ([]shard.Entry, *wire.Refusal)

// follow returns the next changes of a watched tag, or what to wait for. If there are none by the deadline, w
// still says how far it looked.
func (r *reads) follow(w *wait, tag []byte, turn pageTurner, hasRoom func(deadline shard.Instant) bool) (_ []shard.Entry, _ *wire.Refusal, until *signal) {
	id := w.req.Shard
	watches := &r.copyViews[id].watches
	if w.lull != nil {
		w.looked, w.lull = max(w.looked, watches.reach(w.lull)), nil
	}
	for now := clock.Now(); now < w.deadline; now = clock.Now() {
		var last shard.Position
		if w.lull, last = watches.next(tag, w.looked); w.lull != nil {
			return nil, nil, w.lull.ended
		}
		// The watches hear of an entry just after a read can show it, and before it is published.
		shown, _ := r.node.state.Applied(id)
		refusal, until := r.meets(id, freshness.Bound{After: max(last, shown.Position), MaxAge: shard.MaxAge, Arrival: now}, &w.deadline)
		if refusal != nil || until != nil || hasRoom != nil && !hasRoom(w.deadline) {
			return nil, nil, until
		}
		if entries, refusal := turn(w, last); len(entries) > 0 || refusal != nil {
			return entries, refusal, nil
		}
	}
	return nil, nil, nil
}

// turnPage moves w over some of the entries up to last, and returns their changes. A tag's feed passes over all that a
// deletion of the tag has erased, and only together with that deletion.
func (r *reads) turnPage(w *wait, last shard.Position) ([]shard.Entry, *wire.Refusal) {
	req, after := w.req, w.looked
	for {
		entries, refusal := r.changes(req.Shard, after, last)
		if refusal != nil || len(entries) == 0 {
			return nil, refusal
		}
		outdated := r.node.lastOutdated(entries)
		end, changes := after+shard.Position(len(entries)), underTag(entries, req.Tag)
		if len(req.Tag) > 0 && len(changes) > 0 {
			_, seen := r.copyViews[req.Shard].watches.erasuresOf(req.Tag)
			if !seen.cover(after) { // No budget counts the page, so it is read again after the search.
				if done, refusal := r.searchErasures(req.Shard, req.Tag, after, w.deadline); !done {
					return nil, refusal
				}
				continue
			}
			if seen.erased > changes[0].Position {
				after, last = seen.erased-1, max(last, seen.erased)
				continue
			}
		}
		if len(changes) > 0 && changes[0].Position <= outdated {
			return nil, wire.Refuse(wire.Trimmed, "position %d of shard %d is older than the --erase-within of %s", changes[0].Position, req.Shard, r.node.ID)
		}
		w.looked = end
		return changes, nil
	}
}

// changes returns entries directly after a position. They are applied at least up to last.
// It takes a step only if the log is trimmed or damaged, or the copy is being replaced.
func (r *reads) changes(id shard.ID, after, last shard.Position) ([]shard.Entry, *wire.Refusal) {
	turn := <-r.fetchers
	defer func() { r.fetchers <- turn }()
	entries, held := readChain(r.node.log, id, after, last)
	if view := &r.copyViews[id]; held && view.date().Anchor != 0 && r.Applied(id) >= last {
		return entries, nil
	}
	if !r.node.engine.step(func(c *core.Core) { entries, held = c.Changes(id, after, followBytes) }) {
		return nil, wire.Refuse(wire.Stale, "%s is stopping", r.node.ID)
	}
	if !held {
		return nil, wire.Refuse(wire.Trimmed, "the log of shard %d on %s no longer holds position %d", id, r.node.ID, after+1)
	}
	return entries, nil
}

// readChain reads some of the entries after a position, and reports whether each follows the one before.
func readChain(log replica.Log, id shard.ID, after, last shard.Position) ([]shard.Entry, bool) {
	prev := log.Extent(id).Base
	if prev.Position != after {
		before, err := log.Read(id, after, after, 1)
		if err != nil || len(before) == 0 {
			return nil, false
		}
		prev = before[0].Point
	}
	entries, err := log.Read(id, after+1, min(last, after+wire.MaxEntries), followBytes)
	for _, e := range entries {
		if !e.Follows(prev) {
			return nil, false
		}
		prev = e.Point
	}
	return wire.Sendable(entries), err == nil && len(entries) > 0
}

// underTag keeps only the changes of keys with this tag, or all for the empty tag. One
// entry may hold the writes of unrelated clients, whose keys a tag's reader must not learn.
// So the entries that it makes keep their positions, and not their hashes. Nor do they keep
// what comes before a deletion of the tag in the same entry.
func underTag(entries []shard.Entry, tag []byte) []shard.Entry {
	if len(tag) == 0 {
		return entries
	}
	kept := entries[:0]
	var effects []shard.Effect
	for _, e := range entries {
		effects = effects[:0]
		for effect := range e.Effects() {
			if effect.Under(tag) {
				if effect.Kind == shard.DeleteTag {
					effects = effects[:0]
				}
				effects = append(effects, effect)
			}
		}
		if len(effects) > 0 {
			kept = append(kept, e.Part(effects))
		}
	}
	return kept
}
