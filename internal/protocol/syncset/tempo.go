package syncset

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/pace"
	"github.com/cascade-kv/cascade/internal/shard"
)

// tempo is how far apart a primary keeps its batches. Each round works it out from the last.
type tempo struct {
	gap    time.Duration
	busy   bool
	sample tempoSample
}

type tempoSample struct {
	since           shard.Instant
	farthest        time.Duration // The longest round trip to a far secondary.
	nearest         time.Duration // The shortest to one in this region, or zero.
	writes, commits int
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
	t.busy, t.sample = time.Duration(s.writes)*busyWriteGap >= now.Sub(s.since), tempoSample{since: now}
}
