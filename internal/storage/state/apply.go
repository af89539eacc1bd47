package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Apply applies committed entries that follow Applied. It touches only memory.
func (s *Store) Apply(id shard.ID, entries []shard.Entry) error {
	sh, err := s.beginApply(id, entries)
	if sh != nil {
		s.finishApply(sh, entries)
	}
	return err
}

// ApplyAside is Apply, but leaves the work to another goroutine. That one inherits the shard's
// lock, so whoever looks at the shard after this call waits for it, and sees all the entries.
func (s *Store) ApplyAside(id shard.ID, entries []shard.Entry) error {
	sh, err := s.beginApply(id, entries)
	if sh != nil {
		own := slices.Clone(entries)
		shard.Detach(own)
		go s.finishApply(sh, own)
	}
	return err
}

// beginApply does all that can fail. It returns the shard locked, or nil if there is nothing to finish.
func (s *Store) beginApply(id shard.ID, entries []shard.Entry) (*shardState, error) {
	if err := s.disk.err(); err != nil || len(entries) == 0 {
		return nil, err
	}
	sh := s.shard(id)
	sh.mu.Lock()
	for i := range entries {
		if got, want := entries[i].Position, sh.point.Position+shard.Position(i+1); got != want {
			sh.mu.Unlock()
			return nil, fmt.Errorf("shard %d: cannot apply position %d where %d is due", id, got, want)
		}
	}
	last := entries[len(entries)-1]
	sh.advance(progress{last.Point, last.Receipt().Time})
	return sh, nil
}

// finishApply unlocks the shard.
func (s *Store) finishApply(sh *shardState, entries []shard.Entry) {
	defer sh.mu.Unlock()
	before, size := sh.active.size(), 0
	t := s.writable(sh)
	for _, e := range entries {
		size += len(e.Bytes())
		t.remember(e.Receipt())
	}
	if size >= warmAheadBytes {
		s.applyWarming(sh, entries)
	} else {
		for _, e := range entries {
			for effect := range e.Effects() {
				s.applyEffect(sh, effect, s.cacheKey(sh.rows, effect.Key), e.Position)
			}
		}
	}
	s.flusher.grew(t.size() - before)
}

// spareRowBytes lets a cached row stay in place when its version gains a digit.
const spareRowBytes = 2

// applyEffect changes the active table. It makes the cache agree, so that a read
// which finds its row there need not look at the tables. The new rows of a list are
// left out: scans do not use them, and they would push out the rows that are in use.
func (s *Store) applyEffect(sh *shardState, e shard.Effect, k cacheKey, position shard.Position) {
	if e.Kind.OfElements() {
		for _, p := range sh.pins {
			p.note(sh.active.elements, e)
		}
		sh.active.applyToElements(e, position)
		return
	}
	switch listed := sh.active.apply(e, k.hash, position); {
	case e.Kind == shard.Put && (!listed || s.cache.mayHave(k)):
		var head [3 * binary.MaxVarintLen64]byte
		s.cache.put(k, appendRowHead(head[:0], shard.Row{Version: position, ExpiresAt: e.ExpiresAt, Type: e.Type}), e.Value, spareRowBytes)
	case e.Kind == shard.Delete:
		s.cache.remove(k)
	case e.Kind == shard.DeleteTag:
		sh.erasing = true
	}
}
