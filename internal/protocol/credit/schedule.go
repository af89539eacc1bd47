package credit

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Schedule holds writes to a limit, by making them wait before their step. To a Window that is a primary's queue like any other.
type Schedule struct {
	freeAt shard.Instant // When the operations that have had their turn are paid for.
}

// Wait returns for how long a batch of operations must wait.
func (s *Schedule) Wait(limit Rate, now shard.Instant) time.Duration {
	if limit == 0 {
		return 0
	}
	return max(s.freeAt.Sub(now), 0)
}

// Book gives a batch of operations the next turn.
func (s *Schedule) Book(ops int, limit Rate, now shard.Instant) {
	if limit == 0 {
		return
	}
	length := time.Duration(float64(ops) / float64(limit) * float64(time.Second))
	s.freeAt = min(max(s.freeAt, now.Add(-savedTurns)).Add(length), now.Add(longestTurnWait))
}
