package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// These tests run the pacer in simulated time.
const (
	frameGap      = 900 * time.Microsecond
	simulatedTrip = 80 * time.Microsecond
	simulatedRun  = 20 * time.Second
	simulatedZero = shard.Instant(time.Hour)
)

// closedLoop returns the share of time that callers in lockstep spent held.
func closedLoop(callers int) float64 {
	return closedLoopOf(Pacer{Gap: frameGap}, callers, simulatedTrip)
}

func closedLoopOf(p Pacer, callers int, trip time.Duration) float64 {
	var held time.Duration
	for now := simulatedZero; now.Sub(simulatedZero) < simulatedRun; now = now.Add(trip) {
		due := now
		for i := range callers {
			due = p.Arrive(now, i > 0)
		}
		held, now = held+due.Sub(now), due
		p.Sent(now)
	}
	return held.Seconds() / simulatedRun.Seconds()
}

func TestPacerLeavesClosedLoopsAlone(t *testing.T) {
	if share := closedLoop(1); share != 0 {
		t.Errorf("a single caller was held %.4f of the time", share)
	}
	for _, callers := range []int{2, 4, 7, 32} {
		if share := closedLoop(callers); share > 0.01 {
			t.Errorf("%d callers were held %.4f of the time", callers, share)
		}
	}
}

func TestPacerPacksAnOpenLoop(t *testing.T) {
	p := Pacer{Gap: frameGap}
	var leaves shard.Instant // Of the frame being filled, or zero.
	random, frames := rand.New(rand.NewPCG(1, 2)), 0
	for now := simulatedZero; now.Sub(simulatedZero) < simulatedRun; {
		now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 5000))
		if leaves != 0 && leaves <= now {
			p.Sent(leaves)
			leaves, frames = 0, frames+1
		}
		if leaves = p.Arrive(now, leaves != 0 || now.Sub(p.lastBatch) < simulatedTrip); leaves.Sub(now) > frameGap {
			t.Fatalf("a read waits %v", leaves.Sub(now))
		}
	}
	if rate := float64(frames) / simulatedRun.Seconds(); rate > 1300 {
		t.Fatalf("5,000 reads a second took %.0f frames", rate)
	}
}

// Callers whose rate was low before the trial, as just after a start, keep that rate when held.
func TestPacerFreesAClosedLoopThatPassedItsTrial(t *testing.T) {
	const callers = 6
	p, now := Pacer{Gap: frameGap}, simulatedZero
	for ; !p.holding; now = now.Add(frameGap / callers) {
		p.Arrive(now, true)
		p.Sent(now)
	}
	for start := now; p.holding; now = now.Add(simulatedTrip) {
		if now.Sub(start) > 100*frameGap {
			t.Fatal("callers that wait for each answer are still held")
		}
		due := now
		for range callers {
			due = p.Arrive(now, true)
		}
		now = due
		p.Sent(now)
	}
}

// The callers wake every half millisecond, now and then stall for 40 ms, and make some multi-gets.
func TestDearFramesAreHeldHoweverFullAndThroughStalls(t *testing.T) {
	for _, rate := range []float64{4000, 13000, 60000} {
		p, random, frames := Pacer{Gap: mostFrameGap, Dear: true}, rand.New(rand.NewPCG(3, 4)), 0
		var leaves shard.Instant
		for now, due := simulatedZero, simulatedZero; now.Sub(simulatedZero) < simulatedRun; now = now.Add(time.Millisecond / 2) {
			if random.IntN(200) == 0 {
				now = now.Add(40 * time.Millisecond)
			}
			for ; due <= now; due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / rate)) {
				for range 1 + 25*(random.IntN(500)/499) {
					leaves = p.Arrive(now, true)
				}
			}
			if leaves != 0 && leaves <= now {
				p.Sent(now)
				leaves, frames = 0, frames+1
			}
		}
		if most := int(simulatedRun / mostFrameGap); frames > most {
			t.Errorf("%v reads a second took %d frames, want at most %d", rate, frames, most)
		}
	}
}

func TestClosedLoopsAreLeftAloneWhereFramesAreDear(t *testing.T) {
	for _, callers := range []int{2, 7, 32, 63, 500} {
		if share := closedLoopOf(Pacer{Gap: mostFrameGap, Dear: true}, callers, time.Millisecond); share > 0.01 {
			t.Errorf("%d callers were held %.4f of the time", callers, share)
		}
	}
}
