package node

import (
	"log/slog"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// A sync of loggedSync is logged, unless a longer one lately was. One of slowSync also shows in the node's status. Both last for slowSyncLife.
	loggedSync   = 200 * time.Millisecond
	slowSync     = time.Second
	slowSyncLife = 10 * time.Second
)

// syncs times the syncs of the log. Every write of a node's sync sets waits for one, so they explain most stalls.
type syncs struct {
	all meter.Latencies

	mu        sync.Mutex
	longest   time.Duration // Lately.
	longestAt shard.Instant
}

func (s *syncs) add(took time.Duration, now shard.Instant, logger *slog.Logger) {
	s.all.Add(took)
	if took < loggedSync {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if took > s.longest || now.Sub(s.longestAt) > slowSyncLife {
		logger.Warn("a sync of the log was slow", "took", took.Round(time.Millisecond))
	} else if took < slowSync {
		return
	}
	s.longest, s.longestAt = took, now
}

// slow returns how long a recent slow sync took, or zero.
func (s *syncs) slow(now shard.Instant) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.longest < slowSync || now.Sub(s.longestAt) > slowSyncLife {
		return 0
	}
	return s.longest
}
