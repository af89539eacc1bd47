package syncset

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestUrgentWriteEndsTheGathering(t *testing.T) {
	g, now := gathering{tempo: tempo{gap: 4 * time.Millisecond}}, shard.Instant(time.Hour)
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
	if g.arrive(now, 100, true, false); !g.due(now) {
		t.Errorf("a batch with an urgent write waits %v", g.dueAt.Sub(now))
	}
}

func TestBatchWaitsForTheLastOnesSync(t *testing.T) {
	g, now := gathering{tempo: tempo{gap: 4 * time.Millisecond}}, shard.Instant(time.Hour)
	for range fewWrites {
		if g.arrive(now, 100, true, false); !g.due(now) {
			t.Error("one of a few writes waits for the disk")
		}
	}
	g.syncing(now, 10)
	g.arrive(now, 100, true, false)
	if g.synced(9); g.due(now) {
		t.Error("a batch left while the last was being synced")
	}
	if !g.due(now.Add(maxSyncWait)) {
		t.Error("a stalled disk holds a batch back for good")
	}
	if g.synced(10); !g.due(now) {
		t.Error("a batch waits for an idle disk")
	}
}

func TestOnlyCommitsThatAreUsuallyLateKeepBatchesApart(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ farthest, worst, usual, want time.Duration }{
		{0, 2 * ms, ms, 0}, {0, 80 * ms, ms, ms / 2}, {0, 80 * ms, 50 * ms, 10 * ms}, {24 * ms, ms, 25 * ms, 2 * ms}, {200 * ms, ms, 201 * ms, 3 * ms},
	} {
		got := tempo{sample: tempoSample{farthest: c.farthest}}
		got.committed(c.usual)
		if got.retime(shard.Instant(RoundEvery), map[shard.NodeID]*delay{"b": {current: true, smooth: c.worst}}); got.gap != c.want {
			t.Errorf("%+v: the gap is %v", c, got.gap)
		}
	}
}
