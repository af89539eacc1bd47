package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// slowWayToAHotKey returns a router whose writes reach the primary late, through a forwarder. Others write their key all the time.
// Its clock is further on than the forwarder has read.
func slowWayToAHotKey(t *testing.T, misread time.Duration) *Router {
	f := newFakeCluster(t)
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		if mark := req.Write.Postmark; mark != (shard.Postmark{}) {
			if time.Sleep(4 * firstGrace); clock.Now().Add(misread) > mark.Yields {
				response.Refusal = *wire.Refuse(wire.Conflict, "overtaken")
			}
		}
		return true
	})
	return f.dial(t, Options{Region: "near"})
}

func postmarkOfNow(grace time.Duration) shard.Postmark {
	return shard.Postmark{Sent: clock.Now(), Yields: clock.Now().Add(grace)}
}

func TestAnOvertakenWriteIsPostedAnewOnlyForAClientThatWaits(t *testing.T) {
	left := postmarkOfNow(0)
	for name, test := range map[string]struct {
		wanted   bool
		postmark func(time.Duration) shard.Postmark
		lands    bool
	}{
		"it waits":         {true, postmarkOfNow, true},
		"it has left":      {false, postmarkOfNow, false},
		"it may have left": {true, func(time.Duration) shard.Postmark { return left }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := Plan{Timeout: patient, Wanted: func() bool { return test.wanted }, Postmark: test.postmark}
			if result := slowWayToAHotKey(t, 0).Do(t.Context(), put("k"), plan); (result.Err == nil) != test.lands {
				t.Errorf("got %v", result.Err)
			}
		})
	}
}

func TestAPoorReadingOfThePrimarysClockStarvesNoWrite(t *testing.T) {
	t.Parallel()
	plan := Plan{Timeout: patient, Wanted: func() bool { return true }, Postmark: postmarkOfNow}
	if result := slowWayToAHotKey(t, 2*time.Second).Do(t.Context(), put("k"), plan); result.Err != nil {
		t.Error(result.Err)
	}
}

func TestAWriteDoesNotYieldToOneThatWasSentWithIt(t *testing.T) {
	const trip = 200 * time.Millisecond
	asked := clock.Now()
	k := newNodeClock(sample{asked: asked, read: asked.Add(time.Hour), answered: asked.Add(trip)})
	k.observe(k.best)
	sent := asked.Add(sampleEvery)
	k.noteAnswer(sent.Add(-trip), sent)
	s := stamper{clock: &k, distance: trip, now: sent}
	if mark := s.translate(shard.Postmark{Sent: sent, Yields: sent.Add(firstGrace)}); mark.Yields.Sub(mark.Sent) != firstGrace {
		t.Errorf("by an old reading of a far clock, its grace is %v", mark.Yields.Sub(mark.Sent))
	}
}

func TestAReadingThatWaitedInAQueueDatesNoPostmark(t *testing.T) {
	for name, test := range map[string]struct{ queued, stopped time.Duration }{
		"the question waited":        {queued: time.Second},
		"our clock has stood still":  {stopped: 2 * firstGrace},
		"the node's has stood still": {stopped: -time.Second},
	} {
		first := clock.Now()
		quick := sample{first, first, first + 1}
		k, asked := newNodeClock(quick), first.Add(sampleEvery)
		k.observe(quick)
		sent := asked.Add(test.queued)
		k.observe(sample{asked, sent.Add(test.stopped), sent})
		s := stamper{clock: &k}
		if off := s.translate(shard.Postmark{Sent: sent}).Sent.Sub(sent.Add(test.stopped)); off != 0 {
			t.Errorf("%s: the postmark is off by %v", name, off)
		}
	}
}

func TestAnOvertakenWriteThatIsGivenUpReportsNoConflict(t *testing.T) {
	t.Parallel()
	posts := 0
	plan := Plan{Timeout: patient, AskAlways: true}
	plan.Postmark = func(grace time.Duration) shard.Postmark {
		posts++
		return postmarkOfNow(grace)
	}
	asked := 0
	plan.Wanted = func() bool { // The client leaves just as the write is posted anew.
		if posts > 1 {
			asked++
		}
		return asked < 2
	}
	if err := slowWayToAHotKey(t, time.Minute).Do(t.Context(), put("k"), plan).Err; err == nil || err.Code == wire.Conflict {
		t.Errorf("got %v", err)
	}
}

func TestTwoReadingsTellHowFarANodeIs(t *testing.T) {
	const trip = 200 * time.Millisecond
	reading := func(asked shard.Instant) sample { return sample{asked, asked.Add(trip / 2), asked.Add(trip)} }
	now := clock.Now()
	k := newNodeClock(sample{now, now, now.Add(trip / 2)}) // As over an emulated link.
	k.noteAnswer(now.Add(-time.Second), now)
	grace := func() time.Duration {
		mark := (&stamper{clock: &k, now: now}).translate(shard.Postmark{Sent: now, Yields: now.Add(firstGrace)})
		return mark.Yields.Sub(mark.Sent)
	}
	if grace() > 0 {
		t.Errorf("one slow greeting gives a grace of %v", grace())
	}
	if k.observe(reading(now.Add(time.Second))); grace() != firstGrace {
		t.Errorf("with no table of regions, the grace is %v", grace())
	}
}

func TestATableThatOverstatesADistanceAddsNoGrace(t *testing.T) {
	now := clock.Now()
	near := sample{now, now, now.Add(time.Millisecond)}
	k := newNodeClock(sample{now.Add(-time.Second), now, now}) // The greeting met a pause.
	k.noteAnswer(now.Add(-time.Second), now)
	for range 2 {
		mark := (&stamper{clock: &k, distance: time.Second, now: now}).translate(shard.Postmark{Sent: now, Yields: now})
		if added := mark.Yields.Sub(now); added > near.trip() {
			t.Errorf("the write yields %v too late", added)
		}
		k.observe(near)
	}
}

// queuedReading is of a clock that agrees with ours, on a node that takes a time to come to the question.
func queuedReading(answered shard.Instant, queue time.Duration) sample {
	return sample{answered.Add(-queue), answered, answered}
}

// addedGrace returns how much later a write yields for having been translated.
func addedGrace(k *nodeClock, now shard.Instant, grace time.Duration) time.Duration {
	mark := shard.Postmark{Sent: now, Yields: now.Add(grace)}
	return (&stamper{clock: k, now: now}).translate(mark).Yields.Sub(mark.Yields)
}

func TestAQueueAtAConnectionsStartAddsNoLastingGrace(t *testing.T) {
	const queue, quick = 300 * time.Millisecond, time.Millisecond
	start := clock.Now()
	for name, test := range map[string]struct{ wroteIn, readAgainAfter, idle, want time.Duration }{
		"its first write":                  {},
		"right behind a slow one":          {wroteIn: 2 * queue, want: queue},
		"a while after a slow one":         {wroteIn: 2 * queue, idle: 2 * queue},
		"right behind a quick one":         {wroteIn: quick, want: quick},
		"a third reading in the queue":     {readAgainAfter: time.Second, idle: time.Second},
		"the node is as far a while later": {readAgainAfter: 2 * sampleEvery, idle: 3 * sampleEvery, want: queue},
	} {
		k := newNodeClock(queuedReading(start.Add(-queue), queue))
		k.observe(queuedReading(start, queue))
		if test.wroteIn > 0 {
			k.noteAnswer(start.Add(-test.wroteIn), start)
		}
		if test.readAgainAfter > 0 {
			k.observe(queuedReading(start.Add(test.readAgainAfter), queue))
		}
		if got := addedGrace(&k, start.Add(test.idle), firstGrace); got != test.want {
			t.Errorf("%s: it allows for a trip of %v, want %v", name, got, test.want)
		}
	}
}

// A TLS client that may have timed out has such a grace, which ends at its hang-up.
func TestATripAddsNothingToAGraceThatCoversIt(t *testing.T) {
	const grace = 5 * firstGrace
	now := clock.Now()
	for trip, want := range map[time.Duration]time.Duration{grace - firstGrace: 0, 2 * grace: grace + firstGrace} {
		k := newNodeClock(queuedReading(now, trip))
		k.observe(queuedReading(now.Add(2*sampleEvery), trip))
		if got := addedGrace(&k, now.Add(2*sampleEvery), grace); got != want {
			t.Errorf("a trip of %v adds %v, want %v", trip, got, want)
		}
	}
}

func TestEveryAnswerToAWriteMeasuresTheTrip(t *testing.T) {
	left := postmarkOfNow(0)
	for name, plan := range map[string]Plan{
		"confirmed": {Timeout: patient},
		"overtaken": {Timeout: patient, Wanted: func() bool { return true }, Postmark: func(time.Duration) shard.Postmark { return left }},
	} {
		r, began := slowWayToAHotKey(t, 0), clock.Now()
		r.Do(t.Context(), put("k"), plan)
		var trip time.Duration
		r.mu.Lock()
		for _, p := range r.peers {
			if p.conn != nil {
				k := p.conn.clock
				k.trip, k.seasoned = time.Hour, false
				trip = max(trip, k.usualTrip(0, began))
			}
		}
		r.unlock()
		if took := clock.Now().Sub(began); trip <= 0 || trip > took {
			t.Errorf("after a write that was %s within %v, the usual trip is %v", name, took, trip)
		}
	}
}

// A script whose hang-up is unclear sends all its writes with one postmark, and they must not bar each other.
func TestAPostmarkMeansTheSameAfterALull(t *testing.T) {
	const trip = 200 * time.Millisecond
	now := clock.Now()
	k := newNodeClock(queuedReading(now.Add(-trip), trip))
	k.observe(queuedReading(now, trip))
	k.noteAnswer(now.Add(-trip), now)
	mark := shard.Postmark{Sent: now, Yields: now.Add(firstGrace)}
	first, next := (&stamper{clock: &k, now: now}).translate(mark), (&stamper{clock: &k, now: now.Add(time.Second)}).translate(mark)
	if next != first {
		t.Errorf("it was %v, and then %v", first, next)
	}
}
