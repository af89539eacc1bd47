package syncset

import (
	"math/rand/v2"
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
		g.arrive(now, 100, 1, false)
	}
	g.arrive(now, 100, 1, true)
	if g.arrive(now, 100, 1, false); !g.due(now) {
		t.Errorf("a batch with an urgent write waits %v", g.dueAt.Sub(now))
	}
}

// batchesOf plays two seconds of writes, whose commit takes a millisecond, and returns how many writes and batches left.
// Each of the callers writes again a little after its answer, and the independent ones come at random.
func batchesOf(callers, independentPerSecond int) (writes, batches int) {
	const step, commit = 10 * time.Microsecond, time.Millisecond
	var g gathering
	random := rand.New(rand.NewPCG(1, 2))
	start := shard.Instant(time.Hour)
	arrivals, answers := map[shard.Instant]int{start: callers}, map[shard.Instant]int{}
	open := 0
	for now := start; now < start.Add(2*time.Second); now = now.Add(step) {
		if now.Sub(start)%RoundEvery == 0 {
			g.retime(now, nil)
		}
		open -= answers[now]
		for range min(callers, answers[now]) {
			arrivals[now.Add(step*time.Duration(10+random.IntN(5)))]++
		}
		if random.Float64() < float64(independentPerSecond)*step.Seconds() {
			arrivals[now]++
		}
		for range arrivals[now] {
			g.arrive(now, 100, open, false)
			open++
		}
		if g.writes > 0 && g.due(now) {
			writes, batches = writes+g.writes, batches+1
			answers[now.Add(commit)], g.sent = g.writes, true
			g.syncing(now, 1)
			g.synced(1)
		}
		g.finish(now)
	}
	return writes, batches
}

func TestIndependentWritesShareBatches(t *testing.T) {
	if writes, batches := batchesOf(0, 4200); writes < 5*batches {
		t.Errorf("%d writes left in %d batches", writes, batches)
	}
	if writes, batches := batchesOf(0, 300); batches < writes {
		t.Errorf("%d writes of a quiet primary waited for company, and left in %d batches", writes, batches)
	}
}

func TestCallersWhoWaitForEachAnswerAreNotHeld(t *testing.T) {
	const unheld = int(2 * time.Second / (1150 * time.Microsecond))
	for _, callers := range []int{1, 2, 3, 8, 16, 32, 256} {
		if writes, _ := batchesOf(callers, 0); writes < callers*unheld {
			t.Errorf("%d callers made %d writes each, and could make %d", callers, writes/callers, unheld)
		}
	}
}

func TestBatchWaitsForTheLastOnesSync(t *testing.T) {
	g, now := gathering{tempo: tempo{gap: 4 * time.Millisecond}}, shard.Instant(time.Hour)
	for range fewWrites {
		if g.arrive(now, 100, 1, false); !g.due(now) {
			t.Error("one of a few writes waits for the disk")
		}
	}
	g.syncing(now, 10)
	g.arrive(now, 100, 1, false)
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
