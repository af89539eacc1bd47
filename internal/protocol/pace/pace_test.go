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
	p := Pacer{Gap: frameGap}
	var held time.Duration
	for now := simulatedZero; now.Sub(simulatedZero) < simulatedRun; now = now.Add(simulatedTrip) {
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
