package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestOnlyALoneQuickCallerIsUrgent(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		others      int
		takes, rest time.Duration
		want        bool
	}{
		{"writes again at once", 0, 2 * ms, ms / 10, true},
		{"rests between writes", 0, 2 * ms, 5 * ms, false},
		{"is far from the primary", 0, 60 * ms, ms / 10, false},
		{"has company", 1, 2 * ms, ms / 10, false},
	} {
		lone, now := loneWriter{open: c.others}, shard.Instant(time.Hour)
		for range 10 {
			write := &call{began: now}
			lone.count(write, +1, nil)
			now = now.Add(c.takes)
			lone.count(write, -1, func() shard.Instant { return now })
			now = now.Add(c.rest)
		}
		if got := lone.detected.Load(); got != c.want {
			t.Errorf("a caller that %s is urgent: %v", c.name, got)
		}
	}
}
