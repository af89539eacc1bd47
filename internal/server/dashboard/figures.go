package dashboard

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Figures describe a region, or the cluster. Only nodes that answered count
// beyond Nodes and Copies. A nil Spread means that nothing was measured.
type Figures struct {
	Region  shard.Region `json:"region,omitempty"`
	Nodes   int          `json:"nodes"`
	Up      int          `json:"up"`
	Copies  int          `json:"copies"`
	Serving int          `json:"serving"`
	Rates
	Refused      float64       `json:"refused_reads_per_s"`
	Failed       float64       `json:"failed_writes_per_s"` // Attempts, at each node that has seen one.
	Shed         float64       `json:"shed_writes_per_s"`
	ReadLatency  *Spread       `json:"read_latency"`
	WriteLatency *Spread       `json:"write_latency"`
	Lag          *Spread       `json:"lag"`             // Over a sample of each node's copies.
	OldestProof  time.Duration `json:"oldest_proof_ns"` // Bounds the staleness of the copies that serve.
	Cores        float64       `json:"cores"`
	Memory       uint64        `json:"memory_bytes"`
}

// Rates are requests a second.
type Rates struct {
	Reads  float64 `json:"reads_per_s"`
	Writes float64 `json:"writes_per_s"`
}

func (r *Rates) count(reads, writes uint64, period time.Duration) {
	if period > 0 {
		r.Reads += float64(reads) / period.Seconds()
		r.Writes += float64(writes) / period.Seconds()
	}
}

func (r Rates) load() float64 { return r.Reads + r.Writes }

// Spread is the median and the 99th percentile of some times.
type Spread struct {
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
	// Either is only a lower bound if a time that is no longer is still growing.
	P50Growing bool `json:"p50_growing,omitempty"`
	P99Growing bool `json:"p99_growing,omitempty"`
}

func spreadOf(h meter.Histogram) *Spread {
	if h.Count() == 0 {
		return nil
	}
	return &Spread{P50: h.Quantile(0.5), P99: h.Quantile(0.99)}
}

// tally is Figures in the making.
type tally struct {
	Figures
	reads, writes meter.Histogram
	lags          []meter.Lag
}

func (t *tally) add(p *wire.Pulse, lags []meter.Lag) {
	t.Up++
	t.Memory += p.Memory
	t.OldestProof = max(t.OldestProof, p.OldestProof)
	t.lags = append(t.lags, lags...)
	for _, alike := range p.Copies {
		if t.Copies += len(alike.Shards); alike.Serving {
			t.Serving += len(alike.Shards)
		}
	}
	traffic := &p.Traffic
	if traffic.Period <= 0 {
		return
	}
	for _, load := range traffic.Loads() {
		t.count(load.Reads, load.Writes, traffic.Period)
	}
	t.Refused += float64(traffic.Refused) / traffic.Period.Seconds()
	t.Failed += float64(traffic.Failed) / traffic.Period.Seconds()
	t.Shed += float64(traffic.Shed) / traffic.Period.Seconds()
	t.Cores += float64(traffic.CPU) / float64(traffic.Period)
	t.reads.Add(traffic.ReadLatency)
	t.writes.Add(traffic.WriteLatency)
}

func (t *tally) finish() Figures {
	t.ReadLatency, t.WriteLatency = spreadOf(t.reads), spreadOf(t.writes)
	if n := len(t.lags); n > 0 {
		slices.SortFunc(t.lags, func(a, b meter.Lag) int { return cmp.Compare(a.Time, b.Time) })
		growing := func(i int) bool {
			return slices.ContainsFunc(t.lags[:i+1], func(lag meter.Lag) bool { return lag.Growing })
		}
		p50, p99 := n/2, n*99/100
		t.Lag = &Spread{P50: t.lags[p50].Time, P99: t.lags[p99].Time, P50Growing: growing(p50), P99Growing: growing(p99)}
	}
	return t.Figures
}

// lagFinder holds each shard's primary, and that primary's trail.
type lagFinder struct {
	primaries []shard.NodeID
	trails    []wire.Trail
}

func newLagFinder(s *survey.Survey, pulses []*wire.Pulse) lagFinder {
	f := lagFinder{make([]shard.NodeID, s.Layout.Shards()), make([]wire.Trail, s.Layout.Shards())}
	for id := range f.primaries {
		f.primaries[id] = s.Config(shard.ID(id)).Primary().Node
	}
	for _, p := range pulses {
		for id, trail := range p.Trails {
			if int(id) < len(f.trails) && f.primaries[id] == p.Node {
				f.trails[id] = trail
			}
		}
	}
	return f
}

func (f lagFinder) of(p *wire.Pulse) (lags []meter.Lag) {
	for id, trail := range p.Trails {
		if int(id) >= len(f.trails) || f.primaries[id] == p.Node {
			continue
		}
		if lag := meter.LagOf(trail, f.trails[id], p.At); lag != nil {
			lags = append(lags, *lag)
		}
	}
	return lags
}
