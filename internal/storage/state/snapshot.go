package state

import (
	"bytes"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Cursor is a place in a snapshot: the last stored key read. Nil is the start.
type Cursor []byte

// EndCursor is past all of a shard's snapshot.
func EndCursor(id shard.ID) Cursor { return appendSection(nil, id, progressSection) }

// Snapshot is one shard's rows and receipts at one point. It costs no memory,
// but until it is closed it keeps the files of that moment on disk.
type Snapshot struct {
	Point shard.Point
	Time  shard.LogTime

	id      shard.ID
	mu      sync.Mutex
	it      iterator // Zero once closed.
	shipper *shipper // Nil unless it is from Ship.
}

// Snapshot captures a shard at or after the point that is applied now. It waits
// for a flush of that shard.
func (s *Store) Snapshot(id shard.ID) (*Snapshot, error) {
	if err := s.flush([]*shardState{s.shard(id)}); err != nil {
		return nil, err
	}
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	return s.capture(id)
}

// capture is for a caller that holds flusher.mu, so that no install is half done.
func (s *Store) capture(id shard.ID) (*Snapshot, error) {
	// An open iterator, unlike a Pebble snapshot, is not affected by an excise.
	it, err := s.disk.iterate(appendSection(nil, id, 0), appendSection(nil, id, endSection))
	if err != nil {
		return nil, err
	}
	var p storedProgress
	if it.First() {
		p, err = it.progress(id)
	} else {
		err = it.Error()
	}
	snap := &Snapshot{Point: p.point, Time: p.time, id: id, it: it}
	if err == nil {
		err = s.disk.hold(snap)
	}
	if err != nil {
		return nil, it.finish(err)
	}
	return snap, nil
}

// Read appends to dst the chunk that follows after, for Install.Add, and returns
// the cursor at its end. The chunk ends after the record that passes maxBytes.
// At the end of the snapshot nothing is appended.
func (s *Snapshot) Read(dst []byte, after Cursor, maxBytes int) ([]byte, Cursor, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.it
	if it.Iterator == nil {
		return dst, after, ErrClosed
	}
	if s.shipper != nil {
		return s.shipper.read(dst, s.id, after, maxBytes)
	}
	start, last, end := len(dst), bytes.Clone(after), appendSection(nil, s.id, progressSection)
	ok := it.SeekGE(append(bytes.Clone(after), 0))
	for ; ok && len(dst)-start <= maxBytes && !bytes.Equal(it.Key(), end); ok = it.Next() {
		dst, last = appendPair(dst, it.Key(), it.Value()), append(last[:0], it.Key()...)
	}
	if err := it.Error(); err != nil {
		return dst[:start], after, it.disk.fail(err)
	}
	return dst, last, nil
}

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.it
	if it.Iterator == nil {
		return nil
	}
	s.it = iterator{}
	s.shipper.close()
	it.disk.release(s)
	return it.finish(nil)
}
