package node

import (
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

// lastErasure returns the position of a tag's last applied deletion. If none follows after, it may return
// zero. It searches the log backward, and the next call goes on with a search that the deadline has cut short.
func (r *reads) lastErasure(id shard.ID, tag []byte, after shard.Position, deadline shard.Instant) (_ shard.Position, known bool, _ *wire.Refusal) {
	watches := &r.copyViews[id].watches
	for {
		record, seen := watches.erasuresOf(tag)
		if seen.erased != 0 || seen.knownAfter <= after {
			return seen.erased, true, nil
		}
		if clock.Now() >= deadline {
			return 0, false, nil
		}
		found := erasures{knownAfter: seen.knownAfter - min(searchStep, seen.knownAfter-after)}
		for at := found.knownAfter; at < seen.knownAfter; {
			entries, refusal := r.changes(id, at, seen.knownAfter)
			if len(entries) == 0 {
				return 0, false, refusal
			}
			found.erased = max(found.erased, lastDeletion(entries, tag))
			at += shard.Position(len(entries))
		}
		watches.searched(record, found)
	}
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

// searched takes what was found in the entries just before those that a record has seen.
func (w *watches) searched(t *watchedTag, found erasures) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t.knownAfter, t.erased, t.keep = min(t.knownAfter, found.knownAfter), max(t.erased, found.erased), searchKeptFor
}
