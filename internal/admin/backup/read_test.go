package backup

import (
	"context"
	"crypto/rand"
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

func TestAReadThatOutlastsTheTimeForErasureIsNotRepeated(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	for _, node := range cluster.Nodes {
		node.Argv = append(node.Argv, "--erase-within", "10s")
		must(t, node.Restart())
	}
	devclustertest.WaitReady(t, cluster)
	c := connect(t, cluster, "")
	for i := range 24 { // More than sockets hold.
		value := make([]byte, shard.MaxValueBytes)
		rand.Read(value)
		must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: []byte{byte(i)}, Value: value}))
	}
	slow := midway(c, shard.MaxValueBytes, func(shard.NodeID) { time.Sleep(7 * time.Second) })
	_, err := slow.readShard(t.Context(), 0, visitor(func(item) error { return nil }))
	wantError(t, err, "--erase-within")
}
