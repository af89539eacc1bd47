package backup

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/transfer"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestAShardWaitsForDonorsThatStayBusy(t *testing.T) {
	e := newEmptied(t)
	refusals := maxPasses * len(e.processes.Nodes)
	e.dial = func(ctx context.Context, donor shard.NodeID) (net.Conn, error) {
		if refusals--; refusals >= 0 {
			return nil, transfer.ErrBusy
		}
		return e.dialDonor(ctx, donor)
	}
	_, err := e.readShard(t.Context(), 0, noRows{})
	must(t, err)
}

// A restore reads its head shard once for every other shard, many at a time.
func TestABurstOfReadsWaitsForASlowShard(t *testing.T) {
	t.Parallel()
	const steady, burst, delay = 40, batchesInFlight, 150 * time.Millisecond
	processes := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	c := connect(t, processes, "")
	for _, node := range processes.Nodes {
		must(t, node.SetFaults(fault.Rules{SendDelay: delay}))
	}
	var reads errgroup.Group
	read := func(readers, times int) {
		for range readers {
			reads.Go(func() (err error) {
				for i := 0; i < times && err == nil; i++ {
					_, err = c.committed(t.Context(), 0)
				}
				return err
			})
		}
	}
	time.Sleep(2 * delay)
	read(steady, 8) // From these the router learns how much the shard answers.
	time.Sleep(10 * delay)
	read(burst, 1)
	must(t, reads.Wait())
}
