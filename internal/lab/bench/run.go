package bench

import (
	"context"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Run measures the cluster at addr under one steady load.
func Run(ctx context.Context, addr string, opts Options) (*Report, error) {
	l, err := Start(ctx, addr, opts)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	return l.measure(ctx)
}

func (l *Load) measure(ctx context.Context) (*Report, error) {
	if err := l.WarmUp(ctx); err != nil {
		return nil, err
	}
	// The surveys lie outside the period, so that their cost delays no counted request.
	began, cpu := time.Now(), ownCPU()
	before := l.Survey(ctx)
	w := l.Open(Focus{})
	if err := l.watch(ctx, "run", w, l.opts.Duration); err != nil {
		return nil, err
	}
	l.Open(Focus{})
	taken, cpu := time.Since(began), ownCPU()-cpu
	after := l.Survey(ctx)

	figures, err := w.Figures(ctx)
	if err != nil {
		return nil, err
	}
	r := &Report{Setup: l.Setup(), Figures: figures, Servers: ServersBetween(before, after, taken), GeneratorCores: cpu.Seconds() / taken.Seconds()}
	spread := evenness{}
	spread.add(l.followersReads(w, figures.readsByNode, before, after), figures.Reads.Answered)
	r.LeastShare, r.MostShare = spread.shares()
	if l.opts.Burst.wanted() {
		if r.Burst, err = l.burst(ctx); err != nil {
			return nil, err
		}
	}
	unfinished := l.Finish(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.Wrong = l.Wrong()
	r.judge(unfinished)
	return r, nil
}

// WarmUp lets the load run for the warm-up's time.
func (l *Load) WarmUp(ctx context.Context) error {
	return l.watch(ctx, "warm-up", l.Open(Focus{}), l.opts.Warmup)
}

// watch prints a line a second about a period that has just opened.
func (l *Load) watch(ctx context.Context, phase string, w *Period, d time.Duration) error {
	for last, elapsed := (glance{at: w.opened}), time.Duration(0); elapsed < d; {
		elapsed = min(elapsed+time.Second, d)
		if err := clock.Sleep(ctx, w.opened+elapsed-l.now()); err != nil {
			return err
		}
		g := w.glance(l.now())
		seconds := (g.at - last.at).Seconds()
		l.opts.Say("%-7s %4.0f s  %7.0f writes/s  %8.0f reads/s  excess lag p99 %-8v  %d failed  %d wrong",
			phase, elapsed.Seconds(), float64(g.writes-last.writes)/seconds, float64(g.reads-last.reads)/seconds,
			g.excessLag.P99, g.failed, l.Wrong().Count)
		last = g
	}
	return nil
}
