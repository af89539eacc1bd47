package node

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// watches knows which of a shard's tags are being watched, and where each last changed.
// So a write wakes only the watchers of its own tag, and the others read no log.
type watches struct {
	mu       sync.Mutex
	seen     shard.Position          // Every entry up to here is reflected.
	tags     map[tagHash]*watchedTag // The empty tag stands for the whole shard.
	sweepDue bool
}

// tagHash stands for a tag, whose record outlives the requests that are charged for its bytes.
// It is so long that no two tags share one, since a feed skips by its tag's record.
type tagHash [2]uint64

var tagSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashTag(tag []byte) tagHash {
	return tagHash{maphash.Bytes(tagSeeds[0], tag), maphash.Bytes(tagSeeds[1], tag)}
}

type watchedTag struct {
	last shard.Position // The tag has not changed after this.
	lull *lull          // Nil unless somebody has waited since.
	keep int            // How many more sweeps it outlasts.
	erasures
	searching *signal // Nil unless a reader is adding to those.
}

// lull is a stretch of the log that leaves a tag alone.
type lull struct {
	ended *signal
	end   shard.Position // Its last position. It is zero until ended has fired.
}

func (t *watchedTag) endLull(end shard.Position) {
	if t.lull != nil {
		t.lull.end = end
		t.lull.ended.fire()
		t.lull = nil
	}
}

func (t *watchedTag) change(at shard.Position) {
	if t != nil {
		t.endLull(at - 1)
		t.last = at
	}
}

func (t *watchedTag) erase(at shard.Position) {
	if t != nil {
		t.change(at)
		t.erased = at
	}
}

// applied takes entries that the state now reflects.
func (w *watches) applied(entries []shard.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.skipTo(entries[0].Position - 1)
	w.seen = entries[len(entries)-1].Position
	if len(w.tags) == 0 {
		return
	}
	whole, messages := w.tags[hashTag(nil)], w.tags[hashTag(anyChannel)]
	for _, e := range entries {
		if whole.change(e.Position); messages != nil && hasMessage(e) {
			messages.change(e.Position)
		}
		for effect := range e.Effects() {
			if effect.Kind == shard.DeleteTag {
				w.tags[hashTag(effect.Key)].erase(e.Position)
			} else if !effect.Kind.OfElements() {
				w.tags[hashTag(shard.Tag(effect.Key))].change(e.Position)
			}
		}
	}
}

// published takes the copy's position, which a snapshot moves without any entries.
func (w *watches) published(applied shard.Position, proven shard.Instant) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if proven == 0 { // The copy may be replaced by another history, at the same position.
		w.forget()
	}
	w.skipTo(applied)
}

// sweep forgets the tags that nobody asks about any more. It comes again for as long as any are left.
func (w *watches) sweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.sweepLater()
	w.sweepDue = false
	for tag, t := range w.tags {
		if t.keep--; t.keep < 0 {
			t.endLull(w.seen)
			delete(w.tags, tag)
		}
	}
}

func (w *watches) sweepLater() {
	if len(w.tags) > 0 && !w.sweepDue {
		w.sweepDue = true
		time.AfterFunc(2*maxReadWait, w.sweep)
	}
}

// skipTo forgets every tag, unless position is the one last seen.
func (w *watches) skipTo(position shard.Position) {
	if position != w.seen {
		w.forget()
		w.seen = position
	}
}

func (w *watches) forget() {
	for _, t := range w.tags {
		t.endLull(w.seen)
	}
	w.tags = nil
}

// use returns a tag's record, which may be new.
func (w *watches) use(tag []byte) *watchedTag {
	hash := hashTag(tag)
	t := w.tags[hash]
	if t == nil {
		if w.tags == nil {
			w.tags = make(map[tagHash]*watchedTag)
		}
		t = &watchedTag{last: w.seen, erasures: erasures{knownAfter: w.seen}}
		w.tags[hash] = t
		w.sweepLater()
	}
	t.keep = max(t.keep, 1)
	return t
}

// next returns the lull that a tag is in, if it has not changed after a position.
// Otherwise it returns how far the log must be read.
func (w *watches) next(tag []byte, after shard.Position) (*lull, shard.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.use(tag)
	if after < t.last {
		return nil, t.last
	}
	if t.lull == nil {
		t.lull = &lull{ended: newSignal()}
	}
	return t.lull, 0
}

// rouse has those who wait for a tag look again.
func (w *watches) rouse(tag []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if t := w.tags[hashTag(tag)]; t != nil {
		t.endLull(w.seen)
	}
}

// reach returns how far a lull has lasted.
func (w *watches) reach(l *lull) shard.Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.ended.hasFired() {
		return l.end
	}
	return w.seen
}
