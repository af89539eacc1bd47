//go:build faults

package strain

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// One follower gets a tenth of the time, so it falls behind on every shard alike.
func TestHotShardWithAStarvedFollower(t *testing.T) {
	bug := knownbug.Sometimes(t, "hot-shard-with-starved-followers", "the load did not end|reads of the neighbours were refused")
	r := start(t, devcluster.Options{Nodes: 5, Memory: floodMemory})
	ctx, stop := context.WithCancel(t.Context())
	var starving sync.WaitGroup
	defer starving.Wait()
	defer stop()
	starving.Go(func() {
		for follower := r.Nodes[4]; bench.Sleep(ctx, 5*time.Millisecond) == nil; follower.Resume() {
			follower.Pause()
			time.Sleep(45 * time.Millisecond)
		}
	})
	report, err := bench.Run(t.Context(), r.Addr(), r.heatShard())
	stop()
	starving.Wait()
	r.awaitFresh(r.Nodes...) // However the flood went, it leaves no copy behind for good.
	if err != nil {
		bug.Fatalf("the load did not end: %v", err)
	}
	for _, problem := range bench.Problems(report.Wrong, report.Burst.Servers.Counts.Alarms, nil) {
		t.Error(problem)
	}
	if refused := report.Burst.Lag.Refused; refused > 0 {
		bug.Errorf("%d reads of the neighbours were refused", refused)
	}
}
