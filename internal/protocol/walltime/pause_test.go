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
