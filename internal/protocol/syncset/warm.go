package syncset

import "github.com/cascade-kv/cascade/internal/sys/prefetch"

// Warm is a hint that the set is about to be used.
func (s *Set) Warm() {
	prefetch.Object(s.primary)
	s.index.Warm()
	prefetch.Room(s.disk.waiting, 1)
}

// WarmAsFollower fetches the few parts of a Set that a step touches on a copy which is no member. It reads nothing.
func (s *Set) WarmAsFollower() {
	if s == nil { // The compiler's own check would be a load, and wait for the memory.
		return
	}
	prefetch.Object(&s.host)
	prefetch.Object(&s.primary)
	prefetch.Object(&s.absence)
	prefetch.Object(&s.index)
}
