//go:build faults

package strain

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

func isOverloaded(err error) bool { return errors.Is(err, cascade.ErrOverloaded) }

// steady is a modest load whose every answer is checked.
var steady = bench.Options{
	Workload: bench.Plain, Seed: 1, Duration: time.Second, Keys: 10_000, ValueBytes: 200, WriteRate: 1000, ReadRate: 1000,
}

// background is the steady load, running beside whatever a test does.
type background struct {
	*bench.Load
	rig    *rig
	focus  bench.Focus
	period *bench.Period
}

func (r *rig) startLoad(excused ...shard.NodeID) *background { return r.offer(steady, excused...) }

func (r *rig) offer(opts bench.Options, excused ...shard.NodeID) *background {
	var err error
	opts.Credentials, err = auth.Load(r.ClientCredentials())
	r.must(err)
	load, err := bench.Start(r.t.Context(), r.Addr(), opts)
	r.must(err)
	r.t.Cleanup(load.Close)
	focus := bench.Focus{Excused: excused}
	return &background{Load: load, rig: r, focus: focus, period: load.Open(focus)}
}

// lap returns the figures since the last lap, or the start.
func (b *background) lap() bench.Figures {
	last := b.period
	b.period = b.Open(b.focus)
	figures, err := last.Figures(b.rig.t.Context())
	b.rig.must(err)
	return figures
}

// finish reads every changed key back, and fails the test on any wrong answer.
func (b *background) finish() {
	b.rig.t.Helper()
	unfinished := b.Finish(b.rig.t.Context())
	for _, problem := range bench.Problems(b.Wrong(), 0, unfinished) {
		b.rig.t.Error(problem)
	}
}

// watchMemory returns a function that ends the watch, and gives the most that any of the nodes has had resident.
// The kernel keeps each run's peak, so a node that is too busy to answer does not pass for small. It is sampled for the sake of runs that end.
func (r *rig) watchMemory(nodes ...*devcluster.Node) func() uint64 {
	ctx, stop := context.WithCancel(r.t.Context())
	peak := make(chan uint64, 1)
	go func() {
		var most uint64
		for last := false; !last; {
			last = bench.Sleep(ctx, 5*poll) != nil
			for _, n := range nodes {
				bytes, _ := peakOf(n.Process) // It may be down.
				most = max(most, bytes)
			}
		}
		peak <- most
	}()
	return func() uint64 {
		stop()
		most := <-peak
		if most == 0 {
			r.t.Error("no node's memory could be read")
		}
		return most
	}
}

func peakOf(p *devcluster.Process) (uint64, error) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}
