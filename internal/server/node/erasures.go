package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The log keeps a deleted tag's values until it is trimmed, and the tag's feed must not show them (R7).
// A deletion that erases an entry comes later in the same log. So the log alone tells what to leave out,
// on any copy and after any restart, and nothing has to be stored.

const (
	// searchStep is how many entries are searched between two looks at the deadline.
	searchStep = 256
	// searchKeptFor is how many sweeps a search outlasts, about a minute, so that a slow reader needs only one.
	searchKeptFor = 40
)

// erasures is what is known of a tag's deletions.
type erasures struct {
	knownAfter shard.Position // The entries after this have been seen.
	erased     shard.Position // The last of them that deletes the tag, or zero.
}

// cover reports whether it is known which deletion is the last after a position, or that there is none.
func (e erasures) cover(after shard.Position) bool { return e.erased != 0 || e.knownAfter <= after }

// searchErasures searches the log backward until a tag's record covers a position, and reports whether it does.
// One reader searches while the tag's others wait, and the next call goes on with a search that the deadline has cut short.
func (r *reads) searchErasures(id shard.ID, tag []byte, after shard.Position, deadline shard.Instant) (done bool, refusal *wire.Refusal) {
	watches := &r.copyViews[id].watches
	for refusal == nil && clock.Now() < deadline {
		record, seen := watches.erasuresOf(tag)
		if seen.cover(after) {
			return true, nil
		}
		if other := watches.beginSearch(record); other != nil {
			waitFor(context.Background(), other.fired, deadline)
			continue
		}
		seen, refusal = r.searchBefore(id, tag, seen, after)
		watches.endSearch(record, seen)
	}
	return false, refusal
}

// searchBefore takes one step of a search, and returns what is known after it.
func (r *reads) searchBefore(id shard.ID, tag []byte, seen erasures, after shard.Position) (erasures, *wire.Refusal) {
	found := erasures{knownAfter: seen.knownAfter - min(searchStep, seen.knownAfter-after)}
	for at := found.knownAfter; at < seen.knownAfter; {
		entries, refusal := r.changes(id, at, seen.knownAfter)
		if len(entries) == 0 {
			return seen, refusal
		}
		found.erased = max(found.erased, lastDeletion(entries, tag))
		at += shard.Position(len(entries))
	}
	return found, nil
}

func lastDeletion(entries []shard.Entry, tag []byte) (last shard.Position) {
	for _, e := range entries {
		for effect := range e.Effects() {
			if effect.Kind == shard.DeleteTag && effect.Under(tag) {
				last = e.Position
			}
		}
	}
	return last
}

// erasuresOf returns a tag's record, and what it says now.
func (w *watches) erasuresOf(tag []byte) (*watchedTag, erasures) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.use(tag)
	return t, t.erasures
}

// beginSearch returns nil if the caller may take a step of a record's search, or else the end of another reader's.
func (w *watches) beginSearch(t *watchedTag) (other *signal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if other = t.searching; other == nil {
		t.searching = newSignal()
	}
	return other
}

// endSearch takes what was found in the entries just before those that a record has seen.
func (w *watches) endSearch(t *watchedTag, found erasures) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t.knownAfter, t.erased, t.keep = min(t.knownAfter, found.knownAfter), max(t.erased, found.erased), searchKeptFor
	t.searching.fire()
	t.searching = nil
}
