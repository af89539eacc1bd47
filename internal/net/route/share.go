package route

import "github.com/cascade-kv/cascade/internal/shard"

// A refusal costs a primary nearly as much as a write, and clients that are refused together fall silent together.
// So a client that writes straight to a flooded primary keeps no more in flight than that has last let it keep.
// Each answer then makes room for the next write, and the primary neither idles nor refuses many.

// shareGrowth is how many writes a share gains each time that all of them have been confirmed.
const shareGrowth = 0.5

// share is a client's part of a flooded primary's queue.
type share struct {
	open   int // Attempts at writes.
	size   float64
	endsAt shard.Instant // Only a refusal puts it off, so writes that are merely slow keep no limit alive.
}

func (s *share) full(now shard.Instant) bool { return now < s.endsAt && s.open >= int(s.size) }

// refused follows an attempt that the primary has shed, and that no longer counts as open.
func (s *share) refused(now shard.Instant) {
	if now >= s.endsAt {
		s.size = float64(s.open + 1)
	}
	s.size, s.endsAt = max(s.size-1, 1), now.Add(limitLife)
}

func (s *share) confirmed() { s.size += shareGrowth / max(s.size, 1) }
