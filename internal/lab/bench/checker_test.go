package bench

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A read may be checked before or after the acknowledgement that contradicts it.
func TestVerdictDoesNotDependOnOrder(t *testing.T) {
	truth := []span{{10, 10, 1}, {10, 19, 1}, {20, 20, 2}, {20, 25, 2}, {30, 30, 3}, {0, 9, 0}}
	for name, c := range map[string]struct {
		extra span
		wrong bool
	}{
		"longer read":             {span{20, 29, 2}, false},
		"unacknowledged write":    {span{27, 28, 4}, false},
		"read hides a write":      {span{20, 30, 2}, true},
		"write inside a read":     {span{15, 15, 4}, true},
		"two values":              {span{20, 20, 4}, true},
		"applied twice":           {span{40, 40, 2}, true},
		"absent after a write":    {span{0, 10, 0}, true},
		"version from the future": {span{41, 40, 4}, true},
	} {
		rng := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			facts := append([]span{c.extra}, truth...)
			rng.Shuffle(len(facts), func(i, j int) { facts[i], facts[j] = facts[j], facts[i] })
			check := newChecker(1, 1)
			for _, s := range facts {
				check.learn(item{}, s)
			}
			if got := check.verdict(); (got.Count > 0) != c.wrong {
				t.Fatalf("%s, in the order %v: got %+v", name, facts, got)
			}
		}
	}
}

func TestReadOlderThanMaxAgeIsWrong(t *testing.T) {
	check := newChecker(1, 1)
	check.ackedAt(0, 7, 0)
	for _, c := range []struct {
		now   time.Duration
		wrong uint64
	}{{0, 0}, {shard.MaxAge - 1, 0}, {shard.MaxAge, 1}} {
		check.tick(func() time.Duration { return c.now })
		check.readAt(0, 6, bounds{overdue: check.shards[0].overdue.get()})
		if got := check.verdict().Count; got != c.wrong {
			t.Fatalf("%v after the write: %d wrong, want %d", c.now, got, c.wrong)
		}
	}
}

func TestHistoryOfAHotKeyStaysBounded(t *testing.T) {
	check := newChecker(1, 1)
	for at := shard.Position(1); at <= 1000; at++ {
		check.ackedAt(0, at, at-1)
		check.learn(item{}, span{at, at, digest(at)})
		check.tick(func() time.Duration { return time.Duration(at) * time.Second })
	}
	if kept := len(check.keys[0].older); kept > int(historyAge/time.Second)+1 || check.verdict().Count > 0 {
		t.Fatalf("kept %d values; %+v", kept, check.verdict())
	}
}

func TestGapCountsOnlyTimeSpentWaiting(t *testing.T) {
	var g gapMeter
	g.sent(0)
	g.ended(true, 2)
	g.sent(100) // After an idle stretch.
	g.ended(false, 110)
	g.sent(120)
	g.sent(125)
	g.ended(true, 130)
	g.ended(true, 131)
	if g.longest != 30 {
		t.Fatalf("got a gap of %d, want 30", g.longest)
	}
}

func TestZipfFollowsItsLaw(t *testing.T) {
	const ranks, draws = 50, 500_000
	z, rng := newZipf(ranks, readSkew), rand.New(rand.NewPCG(1, 2))
	var counts [ranks]float64
	for range draws {
		counts[z.draw(rng)]++
	}
	var total float64
	for i := range ranks {
		total += math.Pow(float64(i+1), -readSkew)
	}
	for i, got := range counts {
		if want := draws * math.Pow(float64(i+1), -readSkew) / total; math.Abs(got-want) > 5*math.Sqrt(want) {
			t.Errorf("rank %d was drawn %.0f times, want about %.0f", i, got, want)
		}
	}
}
