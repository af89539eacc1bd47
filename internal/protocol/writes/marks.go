package writes

import (
	"github.com/cascade-kv/cascade/internal/shard"
)

// openWatchBytes is about the memory that a subject takes in openWatches.
const openWatchBytes = 256

// openWatches has the Redis watches whose beginning is among a bucket's receipts, and whose end is in none.
type openWatches map[shard.Subject]map[shard.WatchID]struct{}

// noteMark takes a mark whose receipt is in the last bucket.
func (r *receipts) noteMark(m shard.Mark) {
	switch last := &r.buckets[len(r.buckets)-1]; {
	case m.Kind == shard.WatchEnded:
		for _, b := range r.buckets {
			if delete(b.watches[m.Subject], m.Watch); len(b.watches[m.Subject]) == 0 {
				delete(b.watches, m.Subject)
			}
		}
	case m.Kind == shard.WatchBegun && r.find(m.As(shard.WatchEnded).ID()).Position == 0:
		if last.watches == nil {
			last.watches = openWatches{}
		}
		if last.watches[m.Subject] == nil {
			last.watches[m.Subject] = map[shard.WatchID]struct{}{}
		}
		last.watches[m.Subject][m.Watch] = struct{}{}
	}
}

// findMarks answers a shard.Inquiry as of the end of the log.
func (t *Term) findMarks(asked []shard.Mark) (found []shard.Mark) {
	subjects := map[shard.Subject]bool{}
	for _, m := range asked {
		if subjects[m.Subject] = true; m.Kind != shard.WatchBegun {
			if t.index.receipts.find(m.ID()).Position != 0 {
				found = append(found, m)
			}
			continue
		}
		for _, b := range t.index.receipts.buckets {
			for m.Watch = range b.watches[m.Subject] {
				if found = append(found, m); len(found) >= shard.MaxMarks {
					return found
				}
			}
		}
	}
	for id := range t.unapplied.all(t.copy.Applied()) {
		if m, ok := id.Mark(); ok && subjects[m.Subject] {
			found = append(found, m)
		}
	}
	return found
}
