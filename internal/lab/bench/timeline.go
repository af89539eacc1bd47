package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// RunTimeline measures the cluster at addr as a lone generator, and reports each
// interval as a merge of parts does.
func RunTimeline(ctx context.Context, addr string, opts Options, interval time.Duration) (*Merged, error) {
	share := Share{Stages: []float64{1}, Interval: interval}
	if err := share.CheckTimeline(opts); err != nil {
		return nil, err
	}
	l, err := dial(ctx, addr, opts)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	l.gaps = make([]gapMeter, l.layout.Shards())
	if err := l.getReady(ctx); err != nil {
		return nil, err
	}
	share.Start = time.Now().Add(opts.Warmup)
	var records bytes.Buffer
	r := &recorder{load: l, share: share, out: json.NewEncoder(&records)}
	if err := r.out.Encode(record{Head: &head{Format: recordFormat, Setup: l.Setup(), Share: share, Portion: 1}}); err != nil {
		return nil, err
	}
	if _, err := r.complete(ctx); err != nil {
		return nil, err
	}
	m := newMerger(Selection{})
	if err := m.read("this run", &records); err != nil {
		return nil, err
	}
	return m.merged()
}

// startEvents schedules what happens in the middle of a run that is measured from start.
func (l *Load) startEvents(ctx context.Context, start time.Time) {
	at := func(after time.Duration, event func()) {
		l.running.Go(func() {
			if after > 0 && clock.Sleep(ctx, time.Until(start.Add(after))) == nil {
				event()
			}
		})
	}
	at(l.opts.ReconnectAt, func() { l.reconnect(ctx) })
	b := l.opts.Burst
	at(b.At, func() {
		bursting, stop := context.WithDeadline(ctx, start.Add(b.At+b.For))
		defer stop()
		l.startBurst(bursting, nil)
		<-bursting.Done()
	})
}

// Health says how a load fared in one interval.
type Health string

// The kinds of Health, from best to worst.
const (
	Held     Health = "held"
	Slow     Health = "slow"     // A limit on speed was missed, but the load was normal.
	Troubled Health = "troubled" // A request failed, or a p99 was above calmP99.
)

func (f *Figures) health(regions int) Health {
	switch {
	case !f.normal():
		return Troubled
	case len(f.misses(regions)) > 0:
		return Slow
	}
	return Held
}

const rowHeading = "  from health    reads/s  served% p99 ms  writes/s failed   shed  over ms gap ms  lag p99 p99.9 ms late" +
	"  cores: servers members machine generators  in time/s      % refusal p99    max  changed, takeovers, evictions, reattaches, snapshots"

// String gives the row under rowHeading.
func (r Row) String() string {
	s, c := r.Servers, r.Servers.Counts
	_, machine := busiest(s.MemberHosts)
	return fmt.Sprintf("%5.4gs %-8s %8.0f %8.4f %6.1f %9.0f %6d %6d %8.1f %6.0f %8.1f %8.1f %4.0f %15.1f %7.2f %7.2f %10.1f %10.0f %6.2f %11.0f %6.0f  %d, %d, %d, %d, %d; %d silent, %d wrong",
		r.From, r.Health, r.Reads.PerSecond, 100*r.Reads.Served, r.Reads.Latency.P99, r.Writes.PerSecond, r.Writes.Failed, r.Writes.Shed,
		r.WriteExcess.P99, r.WriteGap, r.Lag.Excess.P99, r.Lag.Excess.P999, r.Lag.Late*float64(r.Lag.Excess.Count),
		s.Cores, s.MemberCores, machine, r.GeneratorCores,
		r.Writes.InTime, 100*r.Writes.Served, r.Writes.Refusal.P99, r.Writes.Refusal.Max,
		len(s.Changed), c.Takeovers, c.Evictions, c.Reattaches, c.Snapshots, s.Silent, r.Wrong)
}

// stretches lists the times in which every row was bad.
func (m *Merged) stretches(bad func(Health) bool) string {
	var found []string
	for i := 0; i < len(m.Timeline); i++ {
		if first := m.Timeline[i]; bad(first.Health) {
			for i+1 < len(m.Timeline) && bad(m.Timeline[i+1].Health) {
				i++
			}
			found = append(found, fmt.Sprintf("%.6g-%.6g s", first.From, m.Timeline[i].From+m.Timeline[i].Seconds))
		}
	}
	if len(found) == 0 {
		return "never"
	}
	return strings.Join(found, ", ")
}

// Print writes the timeline, and a report for each stage.
func (m *Merged) Print(w io.Writer) {
	fmt.Fprintf(w, "%d generators, from %s (Unix time %d)\n\n%s\n", m.Generators, m.Start.UTC().Format(time.RFC3339), m.Start.Unix(), rowHeading)
	for _, row := range m.Timeline {
		fmt.Fprintln(w, row)
	}
	fmt.Fprintf(w, "\nNot held: %s\n", m.stretches(func(h Health) bool { return h != Held }))
	fmt.Fprintf(w, "Troubled: %s\n", m.stretches(func(h Health) bool { return h == Troubled }))
	for _, r := range m.Stages {
		fmt.Fprintf(w, "\nOffered %.0f writes/s and %.0f reads/s:", m.Portion*r.Options.WriteRate, m.Portion*r.Options.ReadRate)
		r.Print(w)
	}
}
