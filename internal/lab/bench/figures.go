package bench

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Traffic describes reads or writes. A key of a multi-get is one read, and so is a page.
type Traffic struct {
	Answered  uint64  `json:"answered"`
	Failed    uint64  `json:"failed"`
	Shed      uint64  `json:"shed"`               // The part of Failed that was refused as overload.
	Refusal   Spread  `json:"refusal,omitzero"`   // How long those took to be refused.
	InTime    float64 `json:"in_time_per_second"` // Answered within a second.
	PerSecond float64 `json:"per_second"`
	Served    float64 `json:"served_share"` // Answered within a second.
	Latency   Spread  `json:"latency"`
}

// ZoneReads counts the reads of clients that are in a zone, by where they were served.
type ZoneReads struct {
	Own   uint64 `json:"own"`
	Other uint64 `json:"other"`
}

// Lag describes the time from a write's acknowledgement to its being readable.
type Lag struct {
	Excess  Spread  `json:"excess"`
	Whole   Spread  `json:"whole"`      // With the one-way delay from the primary's region.
	Late    float64 `json:"late_share"` // Later than two seconds, or refused.
	Refused uint64  `json:"refused"`
}

// Figures are what the clients saw during one period.
type Figures struct {
	Seconds     float64           `json:"seconds"`
	Reads       Traffic           `json:"reads"`
	Writes      Traffic           `json:"writes"`
	WriteExcess Spread            `json:"write_excess"`               // Latency less the round trips to the primary and within the sync set.
	NearExcess  Spread            `json:"near_write_excess,omitzero"` // That of the writers in the primary's region.
	ByRegion    []RegionWrites    `json:"writes_by_region,omitempty"`
	Hop         Hop               `json:"hop,omitzero"`
	Zones       ZoneReads         `json:"zones,omitzero"`
	WriteGap    Millis            `json:"write_gap_ms"`
	Lag         Lag               `json:"lag"`
	AffectedLag Lag               `json:"affected_lag,omitzero"`
	SendDelay   Spread            `json:"send_delay"` // The generator's own share of every latency.
	Pings       Spread            `json:"pings,omitzero"`
	Failures    map[string]uint64 `json:"failures,omitempty"`
	Failure     string            `json:"failure_example,omitempty"`

	readsByNode map[shard.NodeID]uint64
}

// Figures waits for the requests of a period that has been closed, and sums them up.
func (w *Period) Figures(ctx context.Context) (Figures, error) {
	if err := w.drain(ctx); err != nil {
		return Figures{}, err
	}
	w.mu.Lock()
	w.rest.WriteGap = max(w.rest.WriteGap, MillisOf(takeLongestGap(w.gaps)))
	affected := w.affectedLag.figures()
	w.mu.Unlock()
	sums := w.sums()
	f := sums.figures((w.closed - w.opened).Seconds())
	f.AffectedLag = affected
	return f, nil
}

// sums returns a copy of what the period has gathered.
func (w *Period) sums() Sums {
	s := Sums{readsByNode: map[shard.NodeID]uint64{}}
	w.eachLane(func(lane *readLane) {
		s.Reads.add(&lane.tally)
		for node, n := range lane.byNode {
			s.readsByNode[node] += n
		}
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	rest := w.rest
	rest.SlowLag = nil
	s.add(&rest, nil)
	for _, slow := range w.rest.SlowLag {
		s.slowLagOf(slow.place).add(&slow.lagTally)
	}
	return s
}

func (w *Period) eachLane(visit func(*readLane)) {
	for i := range w.lanes {
		lane := &w.lanes[i]
		lane.mu.Lock()
		visit(lane)
		lane.mu.Unlock()
	}
}

// glance is a cheap look at an open period, for a line of progress.
type glance struct {
	at                    time.Duration
	reads, writes, failed uint64
	excessLag             Spread
}

func (w *Period) glance(now time.Duration) glance {
	g := glance{at: now}
	w.eachLane(func(lane *readLane) { g.reads, g.failed = g.reads+lane.Answered, g.failed+lane.Failed })
	w.mu.Lock()
	defer w.mu.Unlock()
	g.writes, g.failed, g.excessLag = w.rest.Writes.Answered, g.failed+w.rest.Writes.Failed, w.rest.Lag.Excess.spread()
	return g
}

func (t *tally) traffic(seconds float64) Traffic {
	traffic := Traffic{Answered: t.Answered, Failed: t.Failed, Shed: t.Shed, Served: 1, Latency: t.Latency.spread(), Refusal: t.Refusal.spread()}
	if all := t.Answered + t.Failed; all > 0 {
		traffic.PerSecond, traffic.Served = float64(t.Answered)/seconds, float64(t.Answered-t.Slow)/float64(all)
		traffic.InTime = float64(t.Answered-t.Slow) / seconds
	}
	return traffic
}

func (t *lagTally) figures() Lag {
	lag := Lag{Excess: t.Excess.spread(), Whole: t.Whole.spread(), Refused: t.Refused}
	if lag.Excess.Count > 0 {
		lag.Late = float64(t.Late) / float64(lag.Excess.Count)
	}
	return lag
}
