package script

import "sync"

// Owner is whom a source is kept for, such as a token.
type Owner string

// Sources keeps those of scripts by their digests, for each owner apart. It is safe for concurrent use.
// All owners share some bytes. When those are used up, the owner with the most loses its oldest, so none can push out a smaller one's.
type Sources struct {
	mu        sync.RWMutex
	byOwner   map[Owner]*cache[[]byte]
	mostBytes int
}

// NewSources returns an empty one.
func NewSources(bytes int) *Sources {
	return &Sources{byOwner: map[Owner]*cache[[]byte]{}, mostBytes: bytes}
}

// Find returns a source that the owner has added.
func (s *Sources) Find(owner Owner, digest Digest) (source []byte, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if own := s.byOwner[owner]; own != nil {
		return own.get(digest[:])
	}
	return nil, false
}

// Add keeps a copy of a source.
func (s *Sources) Add(owner Owner, source []byte) Digest {
	digest := DigestOf(source)
	if _, known := s.Find(owner, digest); known {
		return digest
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.makeRoom(len(source))
	if s.byOwner[owner] == nil {
		s.byOwner[owner] = newCache[[]byte](s.mostBytes)
	}
	s.byOwner[owner].put(digest[:], append([]byte{}, source...), len(source))
	return digest
}

func (s *Sources) makeRoom(needed int) {
	for len(s.byOwner) > 0 {
		all, most, largest := needed, -1, Owner("")
		for owner, own := range s.byOwner {
			bytes := own.bytes()
			all += bytes
			if bytes > most {
				most, largest = bytes, owner
			}
		}
		if all <= s.mostBytes {
			return
		}
		own := s.byOwner[largest]
		own.age()
		if own.bytes() == 0 {
			delete(s.byOwner, largest)
		}
	}
}

// Flush drops an owner's sources.
func (s *Sources) Flush(owner Owner) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byOwner, owner)
}

// FlushAll drops everyone's.
func (s *Sources) FlushAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.byOwner)
}
