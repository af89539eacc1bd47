package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	servedWithin = time.Second
	readLanes    = 64 // So that connections do not contend to record their reads.
	slowLag      = 250 * time.Millisecond
	drainPoll    = 2 * time.Millisecond
)

// Focus says which followers a fault concerns.
type Focus struct {
	Excused  []shard.NodeID // Hit by the fault itself. Their lag is not measured.
	Affected []shard.NodeID // Their lag is also reported apart.
}

// Period gathers the figures of the requests that start while it is open,
// however late they end.
type Period struct {
	focus          Focus
	opened, closed time.Duration
	framesBefore   uint64 // That the stand-ins had sent when it opened.
	inFlight       atomic.Int64
	lanes          [readLanes]readLane
	gaps           []gapMeter
	placeOf        func(shard.NodeID) place // If set, slow lag samples are kept apart by place.

	mu          sync.Mutex
	rest        Sums // All but the reads and the gaps.
	affectedLag lagTally
}

// tally counts reads or writes that have ended.
type tally struct {
	Answered uint64    `json:"answered"`
	Failed   uint64    `json:"failed"`
	Shed     uint64    `json:"shed,omitempty"` // The part of Failed that was refused as overload.
	Slow     uint64    `json:"slow"`
	Latency  histogram `json:"latency"`
	Refusal  histogram `json:"refusal,omitzero"` // How long those that were shed took to be refused.
}

// record counts a failure as lasting its whole timeout, so that a quick refusal
// cannot improve a percentile.
func (t *tally) record(err *route.Error, taken, timeout time.Duration, n int) time.Duration {
	if err != nil {
		if t.Failed += uint64(n); err.Code == wire.Overloaded {
			t.Shed += uint64(n)
			t.Refusal.record(taken, n)
		}
		taken = max(taken, timeout)
	} else if t.Answered += uint64(n); taken > servedWithin {
		t.Slow += uint64(n)
	}
	t.Latency.record(taken, n)
	return taken
}

func (t *tally) ended() uint64 { return t.Answered + t.Failed }

type readLane struct {
	mu sync.Mutex
	tally
	byNode map[shard.NodeID]uint64
}

type lagTally struct {
	Excess  histogram `json:"excess"`
	Whole   histogram `json:"whole"`
	Late    uint64    `json:"late"`
	Refused uint64    `json:"refused"`
}

func (t *lagTally) record(excess, oneWay time.Duration, refused bool) {
	t.Excess.record(excess, 1)
	t.Whole.record(excess+oneWay, 1)
	if refused {
		t.Refused++
	}
	if refused || excess+oneWay > lateAfter {
		t.Late++
	}
}

// gapMeter finds the longest time in which a shard was asked to write, and
// acknowledged nothing. Time in which nobody asked is not a gap.
type gapMeter struct {
	mu      sync.Mutex
	waiting int
	starved bool // A write failed, and none was acknowledged since.
	since   time.Duration
	longest time.Duration
}

func (g *gapMeter) sent(due time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting++; g.waiting == 1 && !g.starved {
		g.since = max(g.since, due)
	}
}

func (g *gapMeter) ended(acked bool, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting, g.starved, g.longest = g.waiting-1, !acked, max(g.longest, now-g.since)
	if acked {
		g.since = max(g.since, now)
	}
}

// takeLongestGap returns the longest gap seen since the last call.
func takeLongestGap(gaps []gapMeter) (longest time.Duration) {
	for i := range gaps {
		g := &gaps[i]
		g.mu.Lock()
		longest, g.longest = max(longest, g.longest), 0
		g.mu.Unlock()
	}
	return longest
}

// Open closes the current period, and opens the next.
func (l *Load) Open(focus Focus) *Period {
	w := &Period{focus: focus, opened: l.now(), gaps: l.gaps, framesBefore: l.pool.frames()}
	if l.gaps == nil {
		w.gaps = make([]gapMeter, l.layout.Shards())
	} else {
		w.placeOf = l.placeOf
	}
	if last := l.period.Swap(w); last != nil {
		last.mu.Lock()
		defer last.mu.Unlock()
		last.closed, last.rest.Hop.Frames = w.opened, w.framesBefore-last.framesBefore
	}
	return w
}

func (l *Load) enter() *Period {
	w := l.period.Load()
	w.enter()
	return w
}

func (w *Period) enter() { w.inFlight.Add(1) }
func (w *Period) leave() { w.inFlight.Add(-1) }

// drain waits for the period's requests, which all have timeouts.
func (w *Period) drain(ctx context.Context) error {
	for w.inFlight.Load() > 0 {
		if err := clock.Sleep(ctx, drainPoll); err != nil {
			return err
		}
	}
	return nil
}

func (w *Period) recordRead(reader int, r *route.Result, taken time.Duration, keys int) {
	lane := &w.lanes[reader%readLanes]
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.record(r.Err, taken, readTimeout, keys)
	if r.Err == nil {
		if lane.byNode == nil {
			lane.byNode = map[shard.NodeID]uint64{}
		}
		lane.byNode[r.Node] += uint64(keys)
	}
}

func (w *Period) recordWrite(l *Load, id shard.ID, err *route.Error, due, now, trips time.Duration, from, to shard.Region) {
	w.gaps[id].ended(err == nil, now)
	w.mu.Lock()
	defer w.mu.Unlock()
	taken := w.rest.Writes.record(err, now-due, requestTimeout, 1)
	if w.rest.WriteExcess.record(taken-trips, 1); from == to {
		w.rest.NearExcess.record(taken-trips, 1)
	}
	region := w.rest.writesFrom(from, func() Millis { return MillisOf(nearestTrip(l.layout, from)) })
	if l.fromHome(from, id) {
		region.Home.record(taken, 1)
	} else {
		region.Other.record(taken, 1)
	}
}

func (w *Period) recordLag(follower shard.NodeID, excess, oneWay time.Duration, refused bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lag := &w.rest.Lag
	if w.placeOf != nil && (refused || excess > slowLag) {
		lag = w.rest.slowLagOf(w.placeOf(follower))
	}
	lag.record(excess, oneWay, refused)
	if slices.Contains(w.focus.Affected, follower) {
		w.affectedLag.record(excess, oneWay, refused)
	}
}

func (w *Period) recordZone(own bool, keys int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if own {
		w.rest.Zones.Own += uint64(keys)
	} else {
		w.rest.Zones.Other += uint64(keys)
	}
}

func (w *Period) recordSendDelay(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rest.SendDelay.record(d, 1)
}

func (w *Period) noteFailure(err *route.Error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	word := err.Code.String()
	if w.rest.countFailures(word, 1); w.rest.Failures[word] == 1 {
		w.rest.Failure = err.Error()
	}
}
