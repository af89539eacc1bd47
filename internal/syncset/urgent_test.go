package syncset

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/pace"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestUrgentWriteEndsTheGathering(t *testing.T) {
	g, now := gathering{pacer: pace.Pacer{Gap: DefaultGather}}, shard.Instant(time.Hour)
	for arrivals := 0; g.dueAt <= now; arrivals++ {
		if arrivals == 10_000 {
			t.Fatal("steady writes were never held")
		}
		g.sent = true
		g.finish(now)
		now = now.Add(250 * time.Microsecond)
		g.arrive(now, 100, true, false)
	}
	g.arrive(now, 100, true, true)
	if g.arrive(now, 100, true, false); g.dueAt > now {
		t.Errorf("a batch with an urgent write waits %v", g.dueAt.Sub(now))
	}
}
