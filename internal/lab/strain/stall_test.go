//go:build faults

package strain

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// Members that share a disk stall together, as when a large folder is deleted from it.
func TestShortDiskStallFailsNoRequest(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		r := start(t, devcluster.Options{Nodes: 4, Shards: 4})
		load := r.startLoad()
		for _, delay := range []time.Duration{0, 150 * time.Millisecond, 0} {
			for _, n := range r.Nodes[:shard.FullSet] {
				r.inject(n, fault.Rules{DiskDelay: delay})
			}
			time.Sleep(2 * time.Second)
		}
		f := load.lap()
		if t.Logf("writes %v", f.Writes.Latency); f.Writes.Failed+f.Reads.Failed > 0 {
			fair.Timed(t).Errorf("requests failed: %v, such as %s", f.Failures, f.Failure)
		}
		load.finish()
	})
}
