package clock

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCountsSuspendsAndIgnoresTheWallClock(t *testing.T) {
	var awake, wall, boot time.Duration
	calls := 0
	c := newClock(func() (time.Duration, time.Duration) { return awake, wall }, func() time.Duration { calls++; return boot })
	for _, step := range []struct {
		name              string
		awake, wall, boot time.Duration
		calls             int
	}{
		{"running", time.Millisecond, time.Millisecond, time.Millisecond, 0},
		{"suspend", 0, time.Hour, time.Hour, 1},
		{"wall clock set back", 0, -24 * time.Hour, 0, 1},
		{"wall clock set forward", 0, time.Minute, 0, 1},
		{"suspend hidden from the wall clock", 2 * recheckAfter, 2 * recheckAfter, time.Hour, 1},
	} {
		before, lead := c.now(), c.wallLead()
		awake, wall, boot, calls = awake+step.awake, wall+step.wall, boot+step.boot, 0
		if got := c.now().Sub(before); got != step.boot || calls != step.calls {
			t.Errorf("%s: advanced %v with %d system calls, want %v with %d", step.name, got, calls, step.boot, step.calls)
		}
		if got := c.wallLead() - lead; got != step.wall-step.boot {
			t.Errorf("%s: the wall clock gained %v", step.name, got)
		}
	}
}

func TestAClockThatStopsInPausesLeavesThemOut(t *testing.T) {
	var now time.Duration
	c := newClock(func() (time.Duration, time.Duration) { return now, now }, func() time.Duration { return now })
	c.stopsInPauses.Store(true)
	for _, step := range []struct{ real, counted time.Duration }{
		{time.Minute, recheckAfter}, {recheckAfter / 2, recheckAfter / 2}, {recheckAfter, recheckAfter},
	} {
		before := c.now()
		now += step.real
		if got := c.now().Sub(before); got != step.counted {
			t.Errorf("counted %v of %v, want %v", got, step.real, step.counted)
		}
	}
}

func TestNowIsFarAboveZeroAndNeverFalls(t *testing.T) {
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			start := Now()
			for last := start; last.Sub(start) < 3*recheckAfter; {
				now := Now()
				if now < last || now.Sub(0) < origin {
					t.Errorf("read %d after %d", now, last)
					return
				}
				last = now
			}
		})
	}
	readers.Wait()
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}

func BenchmarkSystemCall(b *testing.B) {
	for b.Loop() {
		sinceBoot()
	}
}

func TestNowFollowsVirtualTimeAndLeavesRealTimeAlone(t *testing.T) {
	const slept = 1000 * time.Hour
	before := Now()
	synctest.Test(t, func(t *testing.T) {
		began := Now()
		time.Sleep(slept)
		if passed := Now().Sub(began); passed != slept {
			t.Errorf("%v passed", passed)
		}
	})
	if passed := Now().Sub(before); passed < 0 || passed >= slept {
		t.Errorf("%v of real time passed", passed)
	}
}
