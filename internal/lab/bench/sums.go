package bench

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Sums are the counts and histograms behind Figures. Unlike percentiles, they add up
// over time and over generators.
type Sums struct {
	Reads       tally             `json:"reads"`
	Writes      tally             `json:"writes"`
	WriteExcess histogram         `json:"write_excess"`
	NearExcess  histogram         `json:"near_excess"` // The part of WriteExcess that started in the primary's region.
	Hop         hopTally          `json:"hop,omitzero"`
	Zones       ZoneReads         `json:"zones,omitzero"`
	SendDelay   histogram         `json:"send_delay"`
	Pings       histogram         `json:"pings"`
	Lag         lagTally          `json:"lag"`
	SlowLag     []*placeLag       `json:"slow_lag,omitempty"` // Samples that are not in Lag.
	WriteGap    Millis            `json:"write_gap_ms"`
	Failures    map[string]uint64 `json:"failures,omitempty"` // By the error's first word.
	Failure     string            `json:"failure,omitempty"`  // One of them in full.

	ByRegion map[shard.Region]*regionTally `json:"writes_by_region,omitempty"`

	readsByNode map[shard.NodeID]uint64
}

// place is where a follower runs.
type place struct {
	Region shard.Region `json:"region"`
	Host   string       `json:"host"`
}

// placeLag holds the slow and refused lag samples of one machine. A generator does not
// know which machines a fault hit, so it keeps them apart for whoever does.
type placeLag struct {
	place
	lagTally
}

func (s *Sums) slowLagOf(p place) *lagTally {
	i := slices.IndexFunc(s.SlowLag, func(l *placeLag) bool { return l.place == p })
	if i < 0 {
		i, s.SlowLag = len(s.SlowLag), append(s.SlowLag, &placeLag{place: p})
		s.SlowLag[i].Excess, s.SlowLag[i].Whole = coarseHistogram(), coarseHistogram()
	}
	return &s.SlowLag[i].lagTally
}

// add leaves out the slow lag samples of the excused hosts and regions.
func (s *Sums) add(other *Sums, excused []string) {
	s.Reads.add(&other.Reads)
	s.Writes.add(&other.Writes)
	s.WriteExcess.merge(&other.WriteExcess)
	s.NearExcess.merge(&other.NearExcess)
	s.addRegions(other)
	s.Hop.add(&other.Hop)
	s.Zones.Own, s.Zones.Other = s.Zones.Own+other.Zones.Own, s.Zones.Other+other.Zones.Other
	s.SendDelay.merge(&other.SendDelay)
	s.Pings.merge(&other.Pings)
	s.Lag.add(&other.Lag)
	for _, slow := range other.SlowLag {
		if slow != nil && !slices.Contains(excused, slow.Host) && !slices.Contains(excused, string(slow.Region)) {
			s.Lag.add(&slow.lagTally)
		}
	}
	s.WriteGap, s.Failure = max(s.WriteGap, other.WriteGap), cmp.Or(s.Failure, other.Failure)
	for word, n := range other.Failures {
		s.countFailures(word, n)
	}
}

func (s *Sums) countFailures(word string, n uint64) {
	if s.Failures == nil {
		s.Failures = map[string]uint64{}
	}
	s.Failures[word] += n
}

func (t *tally) add(other *tally) {
	t.Answered, t.Failed, t.Slow = t.Answered+other.Answered, t.Failed+other.Failed, t.Slow+other.Slow
	t.Shed += other.Shed
	t.Latency.merge(&other.Latency)
	t.Refusal.merge(&other.Refusal)
}

func (t *lagTally) add(other *lagTally) {
	t.Late, t.Refused = t.Late+other.Late, t.Refused+other.Refused
	t.Excess.merge(&other.Excess)
	t.Whole.merge(&other.Whole)
}

func (s *Sums) figures(seconds float64) Figures {
	return Figures{
		Seconds: seconds, Reads: s.Reads.traffic(seconds), Writes: s.Writes.traffic(seconds),
		WriteExcess: s.WriteExcess.spread(), NearExcess: s.NearExcess.spread(), WriteGap: s.WriteGap,
		Hop: s.hop(seconds), Zones: s.Zones, Lag: s.Lag.figures(), SendDelay: s.SendDelay.spread(), Pings: s.Pings.spread(),
		Failures: s.Failures, Failure: s.Failure, ByRegion: s.regionWrites(), readsByNode: s.readsByNode,
	}
}
