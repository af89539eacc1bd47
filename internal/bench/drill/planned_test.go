package drill

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/bench"
	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/control"
	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const plannedCalm = 15 * time.Second

var (
	moveRate  = flag.Int64("drill.rate", placement.DefaultRate>>20, "the MiB a second at which BenchmarkDoubling copies")
	nodeReads = flag.Int("drill.reads", bench.SliceReads/bench.SliceNodes, "the reads a second for each node, during a planned change")
)

// BenchmarkDoubling starts as many nodes again, and measures until half of the shards have moved.
func BenchmarkDoubling(b *testing.B) {
	measurePlanned(b, true, func(b *testing.B, c *devcluster.Cluster, cluster shard.ClusterID) {
		store, err := control.Dial(control.Options{Endpoints: c.ControlAddrs, Cluster: cluster})
		must(b, err)
		defer store.Close()
		_, err = store.Order(b.Context(), func(l *placement.Layout) error { l.Policy.Rate = *moveRate << 20; return nil })
		must(b, err)
		must(b, c.Grow())
		for {
			must(b, clock.Sleep(b.Context(), 200*time.Millisecond))
			l, err := store.Layout(b.Context())
			must(b, err)
			moving := slices.ContainsFunc(l.Homes, func(h placement.Home) bool { return h.Move.Stage != "" })
			if moved := len(l.ShardsOf(c.Nodes[len(c.Nodes)-1].ID)); len(l.Groups) == 2 && moved > 0 && !moving {
				b.ReportMetric(float64(moved), "shards-moved")
				return
			}
		}
	})
}

// BenchmarkRollingRestart restarts each node as soon as the one before it is ready.
func BenchmarkRollingRestart(b *testing.B) {
	measurePlanned(b, false, func(b *testing.B, c *devcluster.Cluster, _ shard.ClusterID) {
		for _, n := range c.Nodes {
			n.Terminate()
			must(b, n.Restart())
			devclustertest.WaitReady(b, c)
		}
	})
}

// measurePlanned compares a change with the calm before it. The load has the slice's
// keys and writes, and by default its reads for each node.
func measurePlanned(b *testing.B, spares bool, change func(*testing.B, *devcluster.Cluster, shard.ClusterID)) {
	for _, nodes := range []int{3, 9, 21, bench.SliceNodes} {
		b.Run(fmt.Sprint("nodes=", nodes), func(b *testing.B) {
			shape := devcluster.Options{Nodes: nodes, Shards: bench.SliceShards}
			if spares {
				shape.Spares = nodes
			}
			opts := bench.Options{
				Workload: bench.Plain, Seed: rand.Uint64(), Duration: plannedCalm, Warmup: 3 * time.Second, Keys: bench.SliceKeys, ValueBytes: 200,
				WriteRate: bench.SliceWrites, ReadRate: float64(*nodeReads * nodes),
			}
			bench.TuneProcess(opts)
			c := devclustertest.Start(b, shape)
			load, err := bench.Start(b.Context(), c.Addr(), opts)
			must(b, err)
			defer load.Close()
			must(b, load.WarmUp(b.Context()))
			var noLag bench.Focus // Lag is sampled on named nodes, which may lose the shard.
			for _, n := range c.Nodes {
				noLag.Excused = append(noLag.Excused, n.ID)
			}
			calm := load.Open(noLag)
			must(b, clock.Sleep(b.Context(), plannedCalm))
			during := load.Open(noLag)
			change(b, c, load.Observer().Layout().Cluster)
			after := load.Open(noLag)
			must(b, clock.Sleep(b.Context(), plannedCalm))
			load.Open(noLag)
			reportWindow(b, "calm", calm)
			reportWindow(b, "during", during)
			reportWindow(b, "after", after)
			if must(b, load.Finish(b.Context())); load.Wrong().Count > 0 {
				b.Errorf("wrong answers: %+v", load.Wrong())
			}
		})
	}
}

func reportWindow(b *testing.B, name string, w *bench.Window) {
	f, err := w.Figures(b.Context())
	must(b, err)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(f.Seconds, name+"-s")
	b.ReportMetric(float64(f.Reads.Latency.P99), name+"-read-p99-ms")
	b.ReportMetric(float64(f.Writes.Latency.P99), name+"-write-p99-ms")
	b.ReportMetric(float64(f.Reads.Failed+f.Writes.Failed), name+"-failed")
	b.Logf("%s: reads %+v, writes %+v, send delay %+v %s", name, f.Reads, f.Writes, f.SendDelay, f.Failure)
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
