package walltime

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAfterAPauseOneWrongHostShortensNoLife(t *testing.T) {
	const start, pause, behind = shard.WallTime(1_000_000), 4000, 6000
	var c Clock
	now := shard.Instant(time.Second)
	c.Observe("other", start, now, now)
	c.Vote(now, start)

	now, wall := now.Add(time.Millisecond), start+pause
	c.Sure(now, wall)
	c.Observe("other", wall-behind, now, now)
	c.Vote(now, wall)
	if got, want := c.At(now, wall), (Span{wall - behind, wall}); got != want {
		t.Errorf("the time is %v, want %v", got, want)
	}
}

func TestASlowAnswerTakesNothingFromAPauseThatAQuickOneShowed(t *testing.T) {
	const pause = 90 * time.Millisecond
	var o observer
	o.vote(0, 0, 0, 0, 0, 0, 0)
	o.hear("0", pause, 0, 0)
	o.hear("1", pause, 0, pause/2)
	if o.Vote(o.now(), o.wall(pause)); o.At(o.now(), o.wall(pause)).Latest < o.wall(pause)-5 {
		t.Errorf("the time is %v, want %v", o.At(o.now(), o.wall(pause)), o.wall(pause))
	}
}

func TestAPauseShowsAlthoughTheHostsEarlierAnswersWereSlow(t *testing.T) {
	const pause = 90 * time.Millisecond
	var o observer
	o.vote(0, 0, 0, 0)
	o.hear("slow", 0, time.Second, time.Second)
	o.hear("slow", pause, 0, 0)
	if o.Vote(o.now(), o.wall(pause)); o.At(o.now(), o.wall(pause)).Earliest < o.wall(pause)-5 {
		t.Errorf("the time is %v, want %v", o.At(o.now(), o.wall(pause)), o.wall(pause))
	}
}

func TestAWrongClockShowsAShortPauseToo(t *testing.T) {
	const pause, behind = 90 * time.Millisecond, -time.Hour
	var o observer
	o.vote(0, 0, behind)
	now, wall := o.now(), o.wall(pause)
	if c := &o.Clock; c.Observe("1", o.wall(behind+pause), now, now) {
		c.Vote(now, wall)
	}
	if got := o.Bounds(now, wall).Latest; got < wall-5 {
		t.Errorf("a life counts from %v, want %v", got, wall)
	}
}

func TestAWrongClockThatGainsLengthensNoLife(t *testing.T) {
	var o observer
	o.vote(0, 0, -time.Hour)
	o.hear("1", 300*time.Millisecond-time.Hour, 0, 0)
	if o.Vote(o.now(), o.wall(0)); o.Bounds(o.now(), o.wall(0)).Latest > o.wall(0)+5 {
		t.Errorf("the time is %v, want %v", o.Bounds(o.now(), o.wall(0)), o.wall(0))
	}
}

func TestAPauseThatOnlyItsOwnWallClockShowsShortensNoLife(t *testing.T) {
	const before, pause, behind shard.WallTime = 1_800_000_000_000, 84, 359
	var c Clock
	now := shard.Instant(time.Hour)
	c.Observe("falls silent", before, now, now)
	c.Observe("wrong", before-behind, now, now)
	c.Vote(now, before)
	c.Vote(now, before+pause)
	if from := c.Bounds(now, before+pause).Latest; from < before+pause {
		t.Errorf("a life counts from %d ms ago", before+pause-from)
	}
}

// stop lets time pass that the node's monotonic clock does not count.
func (o *observer) stop(d time.Duration) { o.elapsed, o.lost = o.elapsed+d, o.lost+d }

func TestAnswersFromBeforeAPauseRuleOutNoLaterOne(t *testing.T) {
	const pause = 234 * time.Millisecond
	for name, c := range map[string]struct {
		skews []time.Duration // Before the pause.
		own   time.Duration   // After it.
		slow  bool            // Another host answers too, so slowly that its earlier answer narrows that one.
	}{
		"its wall clock is behind":    {skews: []time.Duration{-year, 0}, own: -year},
		"its wall clock stops too":    {skews: []time.Duration{0, 0}, own: -pause},
		"an old answer narrows a new": {skews: []time.Duration{0, 0}, own: -pause, slow: true},
	} {
		t.Run(name, func(t *testing.T) {
			var o observer
			o.vote(c.skews...)
			o.stop(pause)
			o.hear("not heard before", 0, time.Millisecond, time.Millisecond)
			o.Vote(o.now(), o.wall(c.own))
			if c.slow {
				o.hear("0", 0, 0, 2*pause)
				o.Vote(o.now(), o.wall(c.own))
			}
			o.wantNoShortLife(t, c.own, o.elapsed)
		})
	}
}

func TestAClockThatIsALittleAheadIsRuledOutByTheNextAnswer(t *testing.T) {
	const little = Tolerance * 4 / 5
	var o observer
	o.vote(0, 0, little)
	for range 3 {
		o.hear("0", 0, time.Millisecond, time.Millisecond)
		o.hear("1", little, time.Millisecond, time.Millisecond)
		o.Vote(o.now(), o.wall(0))
		if long := o.Bounds(o.now(), o.wall(0)).Latest - o.wall(0); long > 5 {
			t.Fatalf("it sets lives %d ms long", long)
		}
	}
}
