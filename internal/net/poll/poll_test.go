package poll

import (
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Each job waits until all have begun, so the test ends only if they do.
func TestJobsThatBlockHoldUpNoOther(*testing.T) {
	const jobs = 3 * maxIdleWorkers
	var w workers
	for range 2 { // The second time, some workers are idle.
		var begun, ended sync.WaitGroup
		begun.Add(jobs)
		ended.Add(jobs)
		for range jobs {
			w.add(func() { begun.Done(); begun.Wait(); ended.Done() })
		}
		ended.Wait()
	}
}

func TestAfterTurnGoesBehindThoseWhoAreReady(t *testing.T) {
	w := workers{coming: true}
	ran := make(chan string, 3)
	w.afterTurn(func() { ran <- "alone" })
	w.add(func() {})
	if w.afterTurn(func() { ran <- "behind" }); len(ran) != 1 || <-ran != "alone" {
		t.Fatal("only the job that found no queue should have run")
	}
	go w.work()
	<-ran
}

func TestACallerWhoWaitsForEachAnswerSoonCountsAsBrisk(t *testing.T) {
	var h habit
	now := shard.Instant(time.Hour)
	hear := func(times int, gap time.Duration) (thin bool) {
		for range times {
			now = now.Add(gap)
			h.hear(now)
		}
		return h.thin
	}
	if hear(thinAfter-1, time.Second) || !hear(1, time.Second) {
		t.Fatalf("want it thin after exactly %d long gaps", thinAfter)
	}
	if !hear(1, tick) || !hear(1, time.Second) || !hear(1, tick) {
		t.Fatal("short gaps by chance made it brisk")
	}
	if hear(1, tick) {
		t.Fatal("it is still thin after two short gaps in a row")
	}
}

func TestOnlyADenseCrowdSharesTicks(t *testing.T) {
	now := shard.Instant(time.Hour)
	c := crowd{since: now}
	for _, step := range []struct {
		inputs int
		over   time.Duration
		dense  bool
	}{{leastCrowd - 1, crowdPeriod, false}, {leastCrowd, crowdPeriod, true}, {0, crowdPeriod, false}, {leastCrowd, time.Second, false}} {
		now = now.Add(step.over)
		if c.hear(step.inputs, now); c.dense != step.dense {
			t.Errorf("%d inputs in %v: dense is %v", step.inputs, step.over, c.dense)
		}
	}
}
