package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/pace"
	"github.com/cascade-kv/cascade/internal/shard"
)

// tempo is how far apart a primary keeps its batches. Each round works it out from the last.
type tempo struct {
	gap  time.Duration
	busy bool
	// callers is the most writes that were open at once in the last round, or zero if too few came to share batches.
	callers int
	sample  tempoSample
}

type tempoSample struct {
	since           shard.Instant
	farthest        time.Duration // The longest round trip to a far secondary.
	nearest         time.Duration // The shortest to one in this region, or zero.
	writes, commits int
	mostOpen        int           // Of those writes, at one time.
	commitTime      time.Duration // Of them all.
}

// observe takes the round trip to a secondary.
func (t *tempo) observe(o *other) {
	if s, trip := &t.sample, o.peer.RoundTrip(); !o.near {
		s.farthest = max(s.farthest, o.fairTrip)
	} else if s.nearest == 0 || trip < s.nearest {
		s.nearest = trip
	}
}

// arrived takes a write, and how many are open with it.
func (t *tempo) arrived(open int) {
	t.sample.writes++
	t.sample.mostOpen = max(t.sample.mostOpen, open)
}

// expectsMoreThan reports that a wait is likely to bring more writes than those that are open. Callers who each wait
// for an answer all have a write open again soon, and nobody else can come then. Independent callers seldom
// reach their own peak. So only those are kept waiting. journal/batches.md has the measurements.
func (t *tempo) expectsMoreThan(open int) bool { return open < t.callers }

func (t *tempo) committed(took time.Duration) {
	t.sample.commits++
	t.sample.commitTime += took
}

// retime ends the sample. The members' delays are those of their worst moments. So the gap also stays within half
// of a usual commit, or a hiccup would slow the callers who wait for each answer long after it has passed.
func (t *tempo) retime(now shard.Instant, delays map[shard.NodeID]*delay) {
	var slowest time.Duration
	for _, d := range delays {
		if d.current {
			slowest = max(slowest, d.smooth)
		}
	}
	s := t.sample
	if t.gap = pace.WriteGap(s.farthest, slowest); s.nearest >= slowTrip {
		t.gap = max(t.gap, pace.SparingGap)
	}
	if s.commits > 0 {
		t.gap = min(t.gap, s.commitTime/time.Duration(2*s.commits))
	}
	writeGap := now.Sub(s.since) / time.Duration(max(s.writes, 1))
	t.busy = s.writes > 0 && writeGap <= busyWriteGap
	t.callers = 0
	if writeGap <= companyGap/2 {
		t.callers = s.mostOpen
	}
	t.sample = tempoSample{since: now}
}
