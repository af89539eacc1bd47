package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// After a burst, the load is normal again once it runs for calmFor with no
	// failure, and with each second's p99 under calmP99.
	calmFor            = 3 * time.Second
	calmP99     Millis = 100
	maxRecovery        = 30 * time.Second
)

// Burst is extra open-loop load, on top of the steady one.
type Burst struct {
	WriteRate float64       `json:"write_rate"`
	ReadRate  float64       `json:"read_rate"`
	For       time.Duration `json:"for_ns"`
	// At is when it begins in a run with a timeline. In any other, it follows the measured time.
	At   time.Duration `json:"at_ns,omitempty"`
	RESP bool          `json:"resp,omitempty"` // It comes from Redis clients.
	// HotShard sends it all to one shard. Lag is then measured only on the others.
	HotShard bool `json:"hot_shard"`
}

func (b Burst) wanted() bool { return b.WriteRate > 0 || b.ReadRate > 0 }

func (b Burst) check(workload Workload) error {
	switch {
	case b.wanted() && b.For <= 0:
		return errors.New("a burst must last longer than zero")
	case (b.At > 0 || b.RESP) && !b.wanted():
		return errors.New("a burst needs a rate of reads or writes")
	case b.HotShard && b.At > 0:
		return errors.New("a burst in the middle of a run cannot have a hot shard")
	case b.HotShard && !b.wanted():
		return errors.New("a hot shard needs a burst of reads or writes")
	case b.HotShard && workload != Plain:
		return errors.New("a hot shard needs the plain workload")
	}
	return nil
}

// BurstReport is what happened during a burst, and after it.
type BurstReport struct {
	Figures
	Servers    Servers `json:"servers"` // From its start until the load is normal again.
	PeakMemory uint64  `json:"peak_memory_bytes"`
	Recovered  bool    `json:"recovered"`
	Recovery   Millis  `json:"recovery_ms"` // From its end.
}

// burst offers the extra load, and then waits for the steady one to be normal again.
func (l *Load) burst(ctx context.Context) (*BurstReport, error) {
	r, began, before := new(BurstReport), time.Now(), l.Survey(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	peak := make(chan uint64, 1)
	go func() { peak <- l.peakMemory(watching) }()

	b, hot := l.opts.Burst, l.hotSlots()
	bursting, stop := context.WithCancel(ctx)
	w := l.Open(Focus{})
	l.startBurst(bursting, hot)
	err := l.watch(ctx, "burst", w, b.For)
	if stop(); err != nil {
		return nil, err
	}
	recovery, err := l.awaitCalm(ctx)
	if err != nil {
		return nil, err
	}
	r.Recovery, r.Recovered = MillisOf(recovery), recovery < maxRecovery
	stopWatching()
	r.PeakMemory, r.Servers = <-peak, ServersBetween(before, l.Survey(ctx), time.Since(began))
	r.Figures, err = w.Figures(ctx)
	return r, err
}

func (l *Load) startBurst(ctx context.Context, only []slot) {
	b, writers, readers := l.opts.Burst, l.redis, l.redis
	if b.RESP && b.WriteRate > 0 && b.ReadRate > 0 { // On one connection, reads would wait behind writes.
		writers, readers = l.redis[:len(l.redis)/2], l.redis[len(l.redis)/2:]
	}
	l.startOpenLoops(ctx, b.WriteRate, 0, aim{only: only, clients: writers})
	l.startOpenLoops(ctx, 0, b.ReadRate, aim{only: only, clients: readers})
}

// overlaps reports whether a burst in the middle of a run touches this stretch of time.
func (b Burst) overlaps(from, to time.Duration) bool {
	return b.At > 0 && from < b.At+b.For && to > b.At
}

func (f *Figures) normal() bool {
	return f.Reads.Failed+f.Writes.Failed == 0 && max(f.Reads.Latency.P99, f.WriteExcess.P99, f.Lag.Excess.P99) <= calmP99
}

// hotSlots returns the keys that a burst is confined to, or nil.
func (l *Load) hotSlots() (slots []slot) {
	if !l.opts.Burst.HotShard {
		return nil
	}
	var first, it item
	l.workload.name(&first)
	for it.slot = range slot(l.workload.slots()) {
		if l.workload.name(&it); it.shard == first.shard {
			slots = append(slots, it.slot)
		}
	}
	l.hot.Store(&first.shard)
	return slots
}

func (l *Load) isHot(id shard.ID) bool {
	hot := l.hot.Load()
	return hot != nil && *hot == id
}

func (l *Load) peakMemory(ctx context.Context) (peak uint64) {
	for clock.Sleep(ctx, upkeepGap) == nil {
		for _, status := range l.Survey(ctx).Status {
			peak = max(peak, status.Memory)
		}
	}
	return peak
}

// awaitCalm returns how long the load took to be normal again, to about a second.
func (l *Load) awaitCalm(ctx context.Context) (time.Duration, error) {
	w := l.Open(Focus{})
	l.hot.Store(nil)
	ended, calmFrom := w.opened, w.opened
	for w.opened-calmFrom < calmFor && calmFrom-ended < maxRecovery {
		if err := l.watch(ctx, "after", w, time.Second); err != nil {
			return 0, err
		}
		last := w
		w = l.Open(Focus{})
		f, err := last.Figures(ctx)
		if err != nil {
			return 0, err
		}
		if !f.normal() {
			calmFrom = w.opened
		}
	}
	return calmFrom - ended, nil
}

func (r *BurstReport) print(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-14s%s\n", label, fmt.Sprintf(format, args...))
	}
	traffic := func(label string, t Traffic) {
		if all := t.Answered + t.Failed; all > 0 {
			line(label, "%.0f/s answered of %.0f/s offered, %s within 1 s", t.PerSecond, float64(all)/r.Seconds, percent(t.Served))
		}
	}
	fmt.Fprintf(w, "\nIn the burst of %.0f s:\n", r.Seconds)
	traffic("Reads", r.Reads)
	traffic("Writes", r.Writes)
	if r.Lag.Excess.Count > 0 {
		line("Excess lag", "%v; %d refused", r.Lag.Excess, r.Lag.Refused)
	}
	if r.Failure != "" {
		line("Failures", "%v, such as: %s", r.Failures, r.Failure)
	}
	counts := r.Servers.Counts
	line("Servers", "%d MB at most; %d takeovers, %d evictions, %d reattaches, %d snapshots",
		r.PeakMemory/1e6, counts.Takeovers, counts.Evictions, counts.Reattaches, counts.Snapshots)
	if r.Recovered {
		line("Afterwards", "normal again after %v", r.Recovery)
	} else {
		line("Afterwards", "not normal within %v", maxRecovery)
	}
}
