package syncset

import "github.com/cascade-kv/cascade/internal/sys/prefetch"

// Warm is a hint that the set is about to be used.
func (s *Set) Warm() {
	prefetch.Object(s.primary)
	s.index.Warm()
	prefetch.Room(s.disk.waiting, 1)
}
