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
func slowWayToAHotKey(t *testing.T, level shard.Level, misread time.Duration) *Router {
	f := newFakeCluster(t)
	layout := *f.layout.Load()
	layout.Level, layout.Version = level, layout.Version+1
	f.layout.Store(&layout)
	for _, n := range f.nodes {
		n.forwarder.SetLayout(&layout)
	}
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
		level    shard.Level
		wanted   bool
		postmark func(time.Duration) shard.Postmark
		lands    bool
	}{
		"it waits":              {shard.Level4, true, postmarkOfNow, true},
		"it has left":           {shard.Level4, false, postmarkOfNow, false},
		"it may have left":      {shard.Level4, true, func(time.Duration) shard.Postmark { return left }, false},
		"an older node is left": {shard.Level3, true, func(time.Duration) shard.Postmark { return left }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := Plan{Timeout: patient, Wanted: func() bool { return test.wanted }, Postmark: test.postmark}
			if result := slowWayToAHotKey(t, test.level, 0).Do(t.Context(), put("k"), plan); (result.Err == nil) != test.lands {
				t.Errorf("got %v", result.Err)
			}
		})
	}
}

func TestAPoorReadingOfThePrimarysClockStarvesNoWrite(t *testing.T) {
	t.Parallel()
	plan := Plan{Timeout: patient, Wanted: func() bool { return true }, Postmark: postmarkOfNow}
	if result := slowWayToAHotKey(t, shard.Level4, 2*time.Second).Do(t.Context(), put("k"), plan); result.Err != nil {
		t.Error(result.Err)
	}
}

func TestAWriteDoesNotYieldToOneThatWasSentWithIt(t *testing.T) {
	const trip = 200 * time.Millisecond
	asked := clock.Now()
	k := newNodeClock(sample{asked: asked, read: asked.Add(time.Hour), answered: asked.Add(trip)})
	k.observe(k.best)
	s, sent := stamper{clock: &k, distance: trip}, asked.Add(sampleEvery)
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
	if err := slowWayToAHotKey(t, shard.Level4, time.Minute).Do(t.Context(), put("k"), plan).Err; err == nil || err.Code == wire.Conflict {
		t.Errorf("got %v", err)
	}
}

func TestTwoReadingsTellHowFarANodeIs(t *testing.T) {
	const trip = 200 * time.Millisecond
	reading := func(asked shard.Instant) sample { return sample{asked, asked.Add(trip / 2), asked.Add(trip)} }
	now := clock.Now()
	k := newNodeClock(sample{now, now, now.Add(trip / 2)}) // As over an emulated link.
	grace := func() time.Duration {
		mark := (&stamper{clock: &k}).translate(shard.Postmark{Sent: now, Yields: now.Add(firstGrace)})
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
	for range 2 {
		mark := (&stamper{clock: &k, distance: time.Second}).translate(shard.Postmark{Yields: now})
		if added := mark.Yields.Sub(now); added > near.trip() {
			t.Errorf("the write yields %v too late", added)
		}
		k.observe(near)
	}
}

func TestAQueueAtAConnectionsStartAddsNoLastingGrace(t *testing.T) {
	r := newFakeCluster(t).dial(t, Options{})
	usualTrip := func(node shard.NodeID, change func(*nodeClock)) time.Duration {
		r.mu.Lock()
		defer r.unlock()
		k := &r.peers[node].conn.clock
		change(k)
		return k.usualTrip(0)
	}
	way := through(t, r)
	usualTrip(way, func(k *nodeClock) { k.trip = time.Hour })
	began := time.Now()
	must(t, r, put("k"))
	if trip := usualTrip(way, func(*nodeClock) {}); trip > time.Since(began) {
		t.Errorf("after a quick write, the usual trip is %v", trip)
	}
}
