package walltime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// wantNoShortLife fails if the bounds would end a life early, or count one from before arrival.
func (o *observer) wantNoShortLife(t *testing.T, own, arrival time.Duration) {
	t.Helper()
	span := o.Bounds(o.now(), o.wall(own))
	if early := span.Earliest - o.wall(0); early > 5 {
		t.Fatalf("it ends lives %d ms early", early)
	}
	if short := o.wall(arrival-o.elapsed) - span.Latest; short > 5 {
		t.Fatalf("it sets lives %d ms short", short)
	}
}

func TestAWrongClockEndsNoLifeWhileEveryAnswerIsSlow(t *testing.T) {
	for _, own := range []time.Duration{1500 * time.Millisecond, -1500 * time.Millisecond} {
		var o observer
		o.Vote(o.now(), o.wall(own))
		o.hear("0", 0, 2*time.Second, 0)
		arrival := o.elapsed
		o.hear("1", 0, 0, 2*time.Second)
		o.Vote(o.now(), o.wall(own))
		o.wantNoShortLife(t, own, arrival)
	}
}

func TestAClockThatIsALittleWrongEndsNoLife(t *testing.T) {
	const little = Tolerance * 4 / 5
	for _, skews := range [][]time.Duration{{little, 0}, {-little, 0}, {0, little}, {0, -little}} {
		var fresh, agreed observer
		agreed.vote(0, 0)
		for _, o := range []*observer{&fresh, &agreed} {
			o.vote(skews...)
			o.wantNoShortLife(t, skews[0], o.elapsed)
		}
	}
}

func TestAClockThatIsFarWrongMovesNoBound(t *testing.T) {
	for _, skews := range [][]time.Duration{{year, 0}, {-year, 0}, {0, year}, {0, -year}, {year, 0, 0}, {0, year, 0}, {0, -year, 0}} {
		var o observer
		o.vote(0, 0)
		o.vote(skews...)
		if span := o.Bounds(o.now(), o.wall(skews[0])); span.Earliest < o.wall(0)-10 || span.Latest > o.wall(0)+10 {
			t.Errorf("with the skews %v, the bounds are %v at %d", skews, span, o.wall(0))
		}
	}
}

// One clock is set anew now and then, and answers take any time. The bounds are judged as
// a held write meets them: just after the answer to a question that followed it.
func TestNoOneClockShortensALife(t *testing.T) {
	for seed := range uint64(2000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			upTo := func(limits ...time.Duration) time.Duration {
				return time.Duration(rng.Int64N(int64(limits[rng.IntN(len(limits))])))
			}
			var o observer
			skews := make([]time.Duration, 2+rng.IntN(3))
			wrong := rng.IntN(len(skews))
			for step := range 30 {
				if step == 0 || rng.IntN(5) == 0 {
					skews[wrong] = upTo(Tolerance, 3*time.Second, year) * time.Duration(1-2*rng.IntN(2))
				}
				o.Vote(o.now(), o.wall(skews[0]))
				host, arrival := 1+rng.IntN(len(skews)-1), o.elapsed
				o.hear(fmt.Sprint(host), skews[host], upTo(time.Millisecond, 2*time.Second), upTo(time.Millisecond, 2*time.Second))
				o.Vote(o.now(), o.wall(skews[0]))
				o.wantNoShortLife(t, skews[0], arrival)
			}
		})
	}
}

func TestATieDisputesWhatOnlyTheLaterClockShows(t *testing.T) {
	for _, skews := range [][2]time.Duration{{year, 0}, {0, year}, {-year, 0}, {0, -year}} {
		var o observer
		o.vote(0, 0)
		disputed := func() shard.WallTime { return o.Tie.DisputedUntil(o.now(), o.wall(skews[0])) }
		o.vote(skews[:]...)
		if past := disputed() - o.wall(max(skews[0], skews[1])); past < 0 || past > 5 {
			t.Errorf("with the skews %v, the dispute ends %d ms after the later clock's time", skews, past)
		}
		if o.vote(skews[0], skews[1], 0); disputed() != 0 {
			t.Errorf("with the skews %v, a third clock has not ended the tie: it %v", skews, o.Tie)
		}
	}
}
