package pace

import (
	"testing"
	"time"
)

func TestFrameGapGrowsWithTheSendersStreams(t *testing.T) {
	var quick Trip
	if few, some, many := quick.FrameGap(4), quick.FrameGap(10), quick.FrameGap(47); few != leastFrameGap || some <= few || many != mostFrameGap {
		t.Errorf("4, 10 and 47 streams have gaps of %v, %v and %v", few, some, many)
	}
}

func TestFrameGapFollowsTheUsualTripAndNotStalls(t *testing.T) {
	var trip Trip
	for _, c := range []struct{ usual, least, most time.Duration }{
		{100 * time.Microsecond, leastFrameGap, leastFrameGap},
		{500 * time.Microsecond, 2 * time.Millisecond, 2300 * time.Microsecond},
		{70 * time.Millisecond, mostFrameGap, mostFrameGap},
		{100 * time.Microsecond, leastFrameGap, leastFrameGap},
	} {
		for i := range 1000 {
			if trip.Observe(c.usual); i%50 == 49 {
				trip.Observe(time.Second)
			}
		}
		if gap := trip.FrameGap(1); gap < c.least || gap > c.most {
			t.Errorf("trips of %v gave a gap of %v, want %v to %v", c.usual, gap, c.least, c.most)
		}
	}
}

func TestStallsOfTheCallersDoNotEndALongHold(t *testing.T) {
	p, free := Pacer{Gap: frameGap}, 0
	for now := simulatedZero; now.Sub(simulatedZero) < simulatedRun; now = now.Add(frameGap / 10) {
		since := now.Sub(simulatedZero)
		if since > time.Second && since%(200*time.Millisecond) < 10*time.Millisecond {
			continue
		}
		if p.Arrive(now, true) <= now {
			p.Sent(now)
		}
		if since > time.Second && !p.holding {
			free++
		}
	}
	if free > 0 {
		t.Fatalf("%d requests were not held", free)
	}
}
