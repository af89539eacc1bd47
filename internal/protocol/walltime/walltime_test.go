package walltime

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const year = 365 * 24 * time.Hour

// observer is a node whose own monotonic clock is right.
type observer struct {
	Clock
	elapsed time.Duration
}

func (o *observer) now() shard.Instant { return shard.Instant(time.Hour + o.elapsed) }

func (o *observer) wall(skew time.Duration) shard.WallTime {
	return 1_800_000_000_000 + shard.WallTime((o.elapsed + skew).Milliseconds())
}

// hear takes an answer that is out and back on its way.
func (o *observer) hear(host string, skew, out, back time.Duration) {
	sent := o.now()
	o.elapsed += out
	wall := o.wall(skew)
	o.elapsed += back
	o.Observe(host, wall, sent, o.now())
}

// vote returns the errors of the bounds, once hosts with these skews have answered. The first is its own.
func (o *observer) vote(skews ...time.Duration) [2]time.Duration {
	o.elapsed += sampleLife + time.Second
	o.Vote(o.now(), o.wall(skews[0]))
	for i, skew := range skews[1:] {
		o.hear(fmt.Sprint(i), skew, time.Millisecond, time.Millisecond)
	}
	o.Vote(o.now(), o.wall(skews[0]))
	span := o.At(o.now(), o.wall(skews[0]))
	return [2]time.Duration{time.Duration(span.Earliest-o.wall(0)) * time.Millisecond, time.Duration(span.Latest-o.wall(0)) * time.Millisecond}
}

func TestNoOneClockDecides(t *testing.T) {
	for _, wrong := range []time.Duration{year, -year, 2 * time.Second, -2 * time.Second} {
		for hosts := 1; hosts <= 6; hosts++ {
			for at := range hosts {
				var o observer
				if hosts < 3 {
					o.vote(0, 0) // Without a majority, it takes an earlier agreement.
				}
				skews := make([]time.Duration, hosts)
				skews[at] = wrong
				if got := o.vote(skews...); got != [2]time.Duration{} {
					t.Errorf("with the skews %v, the time is off by %v", skews, got)
				}
			}
		}
	}
}

func TestTwoClocksThatNeverAgreedGiveBothTimes(t *testing.T) {
	var o observer
	if got := o.vote(year, 0); got != [2]time.Duration{0, year} || o.Agreed || o.Skew(o.now(), o.wall(year)) != year {
		t.Errorf("the time is off by %v", got)
	}
}

func TestAMajorityThatIsSetRightIsFollowed(t *testing.T) {
	var o observer
	o.vote(year, year, year)
	if got := o.vote(year, 0, 0); got != [2]time.Duration{} || o.Skew(o.now(), o.wall(year)) != year {
		t.Errorf("the time is off by %v", got)
	}
}

func TestSlowAnswersMoveNothing(t *testing.T) {
	for _, own := range []time.Duration{0, time.Second, year} {
		var o observer
		o.vote(0, 0, 0)
		o.hear("0", 0, 0, 2*time.Second)
		o.hear("1", 0, 0, 2*time.Second)
		o.Vote(o.now(), o.wall(own))
		if off := o.At(o.now(), o.wall(own)).Latest - o.wall(0); off < -10 || off > 10 {
			t.Errorf("with its own clock %v ahead, the time is off by %d ms", own, off)
		}
	}
}

func TestItAsksOtherHostsAndPassesOverSilentOnes(t *testing.T) {
	layout := new(placement.Layout)
	for _, id := range []string{"a1", "a2", "b1", "b2", "c1", "d1"} {
		layout.Nodes = append(layout.Nodes, placement.Node{ID: shard.NodeID(id), Host: id[:1]})
	}
	var o observer
	for _, want := range [][]shard.NodeID{nil, {"b1", "c1"}, {"d1"}, nil} {
		var got []shard.NodeID
		for _, node := range o.Missing(layout, "a1", o.now(), func(id shard.NodeID) bool { return id != "c1" }) {
			if got = append(got, node.ID); node.ID != "c1" {
				o.hear(node.Host, 0, 0, 0)
			}
		}
		if o.elapsed += AskEvery; !slices.Equal(got, want) {
			t.Fatalf("it asked %v, want %v", got, want)
		}
	}
}

func TestAfterAPauseOnlyNewAnswersCount(t *testing.T) {
	const pause = 3 * time.Second // Every right wall clock has gained that on the monotonic one.
	for name, c := range map[string]struct {
		before []time.Duration
		own    time.Duration
	}{
		"agreed":             {[]time.Duration{0, 0, 0}, pause},
		"set back meanwhile": {[]time.Duration{0, 0, 0}, -year},
		"not yet agreed":     {[]time.Duration{0}, pause},
	} {
		var o observer
		o.vote(c.before...)
		asked := o.now()
		o.elapsed += time.Millisecond
		o.Observe("0", o.wall(0), asked, o.now()) // It waited out the pause in a socket.
		o.Observe("1", o.wall(0), asked, o.now())
		if o.Vote(o.now(), o.wall(c.own)); o.Sure(o.now(), o.wall(c.own)) || o.Hears("0", o.now()) {
			t.Errorf("%s: it trusts what it heard before the pause", name)
		}
		o.hear("0", pause, 0, 0)
		o.hear("1", pause, 0, 0)
		o.Vote(o.now(), o.wall(c.own))
		if got := o.At(o.now(), o.wall(c.own)); !o.Sure(o.now(), o.wall(c.own)) || got != Exactly(o.wall(pause)) {
			t.Errorf("%s: the time is %v, want %v", name, got, o.wall(pause))
		}
	}
}

func TestShortPausesAddUp(t *testing.T) {
	var o observer
	o.vote(0, 0, 0)
	for _, paused := range []time.Duration{Tolerance * 3 / 4, Tolerance * 3 / 2} {
		o.elapsed += time.Millisecond
		o.Vote(o.now(), o.wall(paused))
	}
	if o.Hears("0", o.now()) {
		t.Error("it trusts what it heard before the pauses")
	}
}

func TestAnAnswerFromBeforeAPauseNarrowsNoLaterOne(t *testing.T) {
	const pause = 600 * time.Millisecond
	var o observer
	o.vote(0, 0)
	o.elapsed += time.Millisecond
	o.Vote(o.now(), o.wall(pause))
	o.hear("0", pause, 0, time.Second)
	if o.Vote(o.now(), o.wall(pause)); o.At(o.now(), o.wall(pause)) != Exactly(o.wall(pause)) {
		t.Errorf("the time is %v, want %v", o.At(o.now(), o.wall(pause)), o.wall(pause))
	}
}

func TestAnUnnoticedPauseCostsNoMoreThanItsLength(t *testing.T) {
	for pause := 10 * time.Millisecond; pause <= Tolerance; pause += 70 * time.Millisecond {
		var o observer
		o.hear("0", 0, 0, 2*time.Second)
		o.hear("1", 0, 0, 2*time.Second)
		o.Vote(o.now(), o.wall(0))
		o.Vote(o.now(), o.wall(pause))
		if got := o.At(o.now(), o.wall(pause)).Latest; got < o.wall(0) || got > o.wall(pause) {
			t.Errorf("after a pause of %v, the time is off by %d ms", pause, got-o.wall(pause))
		}
	}
}

func TestASlowAnswerDoesNotSideWithAWrongClock(t *testing.T) {
	for _, own := range []time.Duration{1500 * time.Millisecond, year} {
		var o observer
		o.Vote(o.now(), o.wall(own))
		o.hear("slow", 0, 4*time.Second, 0)
		o.hear("quick", 0, 0, 0)
		o.Vote(o.now(), o.wall(own))
		if early := o.At(o.now(), o.wall(own)).Earliest - o.wall(0); early > 5 {
			t.Errorf("with its own clock %v ahead, it ends lives %d ms early", own, early)
		}
	}
}
