package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestAPostmarkFromBeforeAStopIsNotSent(t *testing.T) {
	for name, test := range map[string]struct{ stops, wanted, seenAgain, hungUp, lands bool }{
		"its client waits":         {stops: true, wanted: true, seenAgain: true, lands: true},
		"its client has left":      {stops: true, seenAgain: true},
		"its client may have left": {stops: true, wanted: true},
		"its client has hung up":   {stops: true, wanted: true, seenAgain: true, hungUp: true},
		"the clock has run":        {wanted: true, hungUp: true, lands: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFakeCluster(t)
			r := New(f.layout.Load(), Options{Region: "near"})
			t.Cleanup(r.Close)
			r.groups[0].forwarders = new(forwarders)
			mark, posts := postmarkOfNow(firstGrace), 0
			if test.stops { // Only the greeting of a new connection shows it.
				f.ahead.Store(time.Hour.Milliseconds())
			} else { // So not even a step of this machine's clock looks like one.
				f.ahead.Store(-time.Hour.Milliseconds())
			}
			plan := Plan{Timeout: patient, Wanted: func() bool { return test.wanted }, Stopped: func() { test.wanted = test.wanted && !test.hungUp }}
			plan.Postmark = func(grace time.Duration) shard.Postmark {
				if posts++; posts > 1 && test.seenAgain {
					return postmarkOfNow(grace)
				}
				return mark
			}
			err := r.Do(t.Context(), put("k"), plan).Err
			if sent := len(f.nodes[0].seen()) > 0; sent != test.lands || (err == nil) != test.lands {
				t.Errorf("sent: %v, error: %v", sent, err)
			}
		})
	}
}

func TestOnlyAStopOfOurClockVoidsPostmarks(t *testing.T) {
	const long = 10 * time.Second
	for name, test := range map[string]struct {
		questionWaits, answerWaits, stopped, skew time.Duration
		sameConnection                            bool
	}{
		"the question waited":            {questionWaits: long},
		"the answer waited":              {answerWaits: long},
		"two nodes differ a little":      {skew: stopSlack / 2},
		"a node's time of day is behind": {skew: -long},
		"a stop":                         {stopped: 2 * stopSlack},
		"a short stop":                   {stopped: stopSlack / 2, sameConnection: true},
	} {
		start, wall := clock.Now(), shard.WallTime(1e12)
		r := Router{stops: stops{most: lead{wall, start}}}
		read := func(asked shard.Instant, questionWaits, answerWaits, gained time.Duration) (sample, shard.WallTime) {
			at := asked.Add(questionWaits)
			return sample{asked, at.Add(gained), at.Add(answerWaits)}, lead{wall, start}.at(at.Add(gained))
		}
		k := newNodeClock(sample{start, start, start})
		s, told := read(start.Add(time.Millisecond), test.questionWaits, test.answerWaits, test.stopped+test.skew)
		if test.sameConnection {
			r.takeSample(&k, s, told)
		} else {
			r.stops.observe(s, told)
		}
		if test.skew == 0 { // A quick reading after a slow one is no news.
			r.stops.observe(read(s.answered, 0, 0, test.stopped))
		}
		markAt := func(at shard.Instant) shard.Postmark { return shard.Postmark{Sent: at, Yields: at.Add(firstGrace)} }
		if void := r.stops.follow(markAt(start)); void != (test.stopped > 0) {
			t.Errorf("%s: an earlier postmark is void: %v", name, void)
		}
		if r.stops.follow(markAt(s.answered)) {
			t.Errorf("%s: a later postmark is void", name)
		}
	}
}
