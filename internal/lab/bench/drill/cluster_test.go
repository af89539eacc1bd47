package drill

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

func TestKilledPrimaryOnRealProcesses(t *testing.T) {
	fair.RunShared(t, func(t *testing.T) {
		f, err := Lookup("kill-primary")
		if err != nil {
			t.Fatal(err)
		}
		f.Hold = 0
		shape, err := f.Fit(devcluster.Options{Nodes: 5, Shards: 2})
		if err != nil {
			t.Fatal(err)
		}
		opts := bench.Options{Workload: bench.Murmur, Seed: 1, Duration: time.Second, Keys: 50, ValueBytes: 200, WriteRate: 100, ReadRate: 500, Clients: 8}
		reports, err := Run(t.Context(), devclustertest.Start(t, shape), []Fault{f}, 1, opts)
		if err != nil {
			t.Fatal(err)
		}
		r := reports[0]
		if r.gapTooLong() != "" && len(r.Problems) == 1 {
			fair.Timed(t).Error(r.Problems)
		} else if !r.Passed {
			t.Fatal(r.Problems)
		}
		if round := &r.Rounds[0]; round.Takeovers == 0 || round.Whole == nil || round.During.Writes.Answered == 0 {
			t.Fatalf("%d takeovers; %v", round.Takeovers, round)
		}
	})
}
