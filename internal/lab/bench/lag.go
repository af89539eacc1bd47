package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	lagSampleGap = 2 * time.Millisecond // The least time between two sampled writes.
	lateAfter    = 2 * time.Second
	lagTimeout   = 10 * time.Second
	lagRetry     = 5 * time.Millisecond
	tripSamples  = 9
)

// path leads from the writer in a region to one node.
type path struct {
	from shard.Region
	to   shard.NodeID
}

// lagMeter times, on one clock, how long a follower takes to show a write.
type lagMeter struct {
	load       *Load
	nextSample atomic.Int64
	trips      sync.Map // From path to its round trip.
}

// sample decides whether to measure the lag of a write. It decides before the
// write is sent, so that slow and fast writes are equally likely.
func (m *lagMeter) sample(due time.Duration) bool {
	next := m.nextSample.Load()
	return int64(due) >= next && m.nextSample.CompareAndSwap(next, int64(due+lagSampleGap))
}

// calibrate measures the paths that t needs and that are not yet known.
func (m *lagMeter) calibrate(ctx context.Context, t topology) {
	var measuring sync.WaitGroup
	started := map[path]bool{}
	for id, view := range t {
		for _, follower := range view.followers {
			p, it := path{view.region, follower}, m.load.samples[id]
			if _, known := m.trips.Load(p); !known && !started[p] && it.key != nil {
				started[p] = true
				measuring.Go(func() { m.measureTrip(ctx, view.writer.router, p, it) })
			}
		}
	}
	measuring.Wait()
}

// measureTrip keeps the median time of a read that has nothing to wait for.
func (m *lagMeter) measureTrip(ctx context.Context, writer *route.Router, p path, it item) {
	trips := make([]time.Duration, tripSamples)
	for i := range trips {
		// The paths are measured together, and must not queue behind each other.
		if clock.Sleep(ctx, rand.N(retryBackoff)) != nil {
			return
		}
		start := time.Now()
		if writer.Do(ctx, getOne(it, 0), route.Plan{Node: p.to, Timeout: time.Second}).Err != nil {
			return
		}
		trips[i] = time.Since(start)
	}
	slices.Sort(trips)
	m.trips.Store(p, trips[tripSamples/2])
}

// trip returns a path's round trip, or the layout's figure until it is measured.
func (m *lagMeter) trip(p path) time.Duration {
	if trip, known := m.trips.Load(p); known {
		return trip.(time.Duration)
	}
	layout := m.load.current.Load()
	if len(layout.Distances.Regions) == 0 {
		return 0
	}
	return layout.Distances.Between(p.from, layout.RegionOf(p.to))
}

// probe starts to read a write, acknowledged just now, from a uniformly drawn follower.
func (m *lagMeter) probe(w *Period, it item, at shard.Position, acked time.Duration) {
	view := m.load.view(it.shard)
	if len(view.followers) == 0 {
		return
	}
	follower := view.followers[rand.IntN(len(view.followers))]
	if slices.Contains(w.focus.Excused, follower) {
		return
	}
	it.key = slices.Clone(it.key)
	w.enter()
	p := &lagProbe{meter: m, period: w, writer: view.writer.router, path: path{view.region, follower}, item: it, at: at, acked: acked}
	p.ask()
}

// lagProbe asks one follower for one position until it has it.
type lagProbe struct {
	meter   *lagMeter
	period  *Period
	writer  *route.Router
	path    path
	item    item
	at      shard.Position
	acked   time.Duration
	refused bool
}

func (p *lagProbe) ask() {
	left := p.acked + lagTimeout - p.meter.load.now()
	p.writer.Submit(getOne(p.item, p.at), route.Plan{Node: p.path.to, Timeout: max(left, lagRetry)}, p)
}

// Receive records the lag, or asks again after a refusal.
func (p *lagProbe) Receive(r *route.Result) {
	taken := p.meter.load.now() - p.acked
	if r.Err == nil {
		p.meter.load.checkGet([]item{p.item}, &r.Response, bounds{session: p.at})
	} else if p.refused = true; taken < lagTimeout && !errors.Is(r.Err, route.ErrClosed) {
		time.AfterFunc(max(lagRetry, taken/16), p.ask)
		return
	}
	trip := p.meter.trip(p.path)
	p.period.recordLag(p.path.to, max(taken-trip, 0), trip/2, p.refused)
	p.period.leave()
}
