package drill

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const plannedCalm = 15 * time.Second

var (
	moveRate    = flag.Int64("drill.rate", placement.DefaultRate>>20, "the MiB a second at which BenchmarkDoubling copies")
	nodeReads   = flag.Int("drill.reads", bench.SliceReads/bench.SliceNodes, "the reads a second for each node, during a planned change")
	seed        = flag.String("drill.addr", "", "a node of the running cluster that BenchmarkDoublingByHand loads")
	credentials = flag.String("drill.credentials", "", "the folder of a client of that cluster")
)

// BenchmarkDoubling starts as many nodes again, and measures until half of the shards have moved.
func BenchmarkDoubling(b *testing.B) {
	measurePlanned(b, true, func(b *testing.B, c *devcluster.Cluster, load *bench.Load) {
		store, err := control.Dial(control.Options{Endpoints: c.ControlAddrs, Cluster: load.Observer().Layout().Cluster})
		must(b, err)
		defer store.Close()
		_, err = store.Order(b.Context(), func(l *placement.Layout) error { l.Policy.Rate = *moveRate << 20; return nil })
		must(b, err)
		must(b, c.Grow())
		awaitDoubled(b, load)
	})
}

// BenchmarkRegionDoubling has two groups in two regions, and doubles their followers in one.
func BenchmarkRegionDoubling(b *testing.B) {
	const nodes, doubled = 18, 6
	c := devclustertest.Start(b, devcluster.Options{Nodes: nodes, Followers: nodes/2 - shard.FullSet, Regions: 2, Shards: bench.SliceShards, Spares: 2 * doubled})
	region := c.Nodes[0].Region
	c.Spares = slices.DeleteFunc(c.Spares, func(n *devcluster.Node) bool { return n.Region != region })
	load := startPlain(b, c.Addr(), nodes, nil)
	before := load.Open(noLag(load))
	must(b, clock.Sleep(b.Context(), plannedCalm))
	measureChange(b, load, before, func() {
		store, err := control.Dial(control.Options{Endpoints: c.ControlAddrs, Cluster: load.Observer().Layout().Cluster})
		must(b, err)
		defer store.Close()
		ordered, err := store.Order(b.Context(), func(l *placement.Layout) error {
			return l.SetRegionFollowers(placement.RegionFollowers{region: doubled})
		})
		must(b, err)
		b.ReportMetric(float64(ordered.LackingFollowers()[region]), "nodes-lacking")
		must(b, c.Grow())
		awaitLayout(b, load, func(l *placement.Layout) bool {
			grouped := len(l.Groups) == 2 && len(l.Groups[0].Nodes)+len(l.Groups[1].Nodes) == len(c.Nodes)
			return grouped && len(l.LackingFollowers()) == 0 && len(l.Unsettled()) == 0
		})
	})
}

// BenchmarkDoublingByHand loads a running cluster of one group, and waits for somebody
// to start as many nodes again. So the nodes can be on machines of their own.
func BenchmarkDoublingByHand(b *testing.B) {
	if *seed == "" {
		b.Skip("it needs -drill.addr")
	}
	var keys *auth.Credentials
	if *credentials != "" {
		var err error
		keys, err = auth.Load(*credentials)
		must(b, err)
	}
	router, err := route.Dial(b.Context(), route.Seeds(*seed), route.Options{Credentials: keys})
	must(b, err)
	nodes := len(router.Layout().Nodes)
	router.Close()
	load := startPlain(b, *seed, nodes, keys)
	before := load.Open(noLag(load))
	awaitLayout(b, load, func(l *placement.Layout) bool { return len(l.Nodes) > nodes })
	measureChange(b, load, before, func() { awaitDoubled(b, load) })
}

func awaitLayout(b *testing.B, load *bench.Load, wanted func(*placement.Layout) bool) {
	for !wanted(load.Observer().Layout()) {
		must(b, clock.Sleep(b.Context(), 50*time.Millisecond))
	}
}

func awaitDoubled(b *testing.B, load *bench.Load) {
	const leeway = 4 // Shards. The planner evens out weights, not counts.
	awaitLayout(b, load, func(l *placement.Layout) bool {
		if len(l.Groups) < 2 || slices.ContainsFunc(l.Homes, func(h placement.Home) bool { return h.Move.Stage != "" }) {
			return false
		}
		moved := len(l.ShardsOf(l.Groups[1].Nodes[0]))
		b.ReportMetric(float64(moved), "shards-moved")
		return 2*(moved+leeway) >= l.Shards()
	})
}

// BenchmarkRollingRestart restarts each node as soon as the one before it is ready.
func BenchmarkRollingRestart(b *testing.B) {
	measurePlanned(b, false, func(b *testing.B, c *devcluster.Cluster, _ *bench.Load) {
		for _, n := range c.Nodes {
			n.Terminate()
			must(b, n.Restart())
			devclustertest.WaitReady(b, c)
		}
	})
}

// measurePlanned compares a change with the calm before it, on a local cluster.
func measurePlanned(b *testing.B, spares bool, change func(*testing.B, *devcluster.Cluster, *bench.Load)) {
	for _, nodes := range []int{3, 9, 21, bench.SliceNodes} {
		b.Run(fmt.Sprint("nodes=", nodes), func(b *testing.B) {
			shape := devcluster.Options{Nodes: nodes, Shards: bench.SliceShards}
			if spares {
				shape.Spares = nodes
			}
			c := devclustertest.Start(b, shape)
			load := startPlain(b, c.Addr(), nodes, nil)
			before := load.Open(noLag(load))
			must(b, clock.Sleep(b.Context(), plannedCalm))
			measureChange(b, load, before, func() { change(b, c, load) })
		})
	}
}

// startPlain starts and warms up a load with the slice's keys and writes, and by
// default its reads for each node.
func startPlain(b *testing.B, addr string, nodes int, keys *auth.Credentials) *bench.Load {
	opts := bench.Options{
		Workload: bench.Plain, Seed: rand.Uint64(), Duration: plannedCalm, Warmup: 3 * time.Second, Keys: bench.SliceKeys, ValueBytes: 200,
		WriteRate: bench.SliceWrites, ReadRate: float64(*nodeReads * nodes), Credentials: keys,
	}
	bench.TuneProcess(opts)
	load, err := bench.Start(b.Context(), addr, opts)
	must(b, err)
	b.Cleanup(load.Close)
	must(b, load.WarmUp(b.Context()))
	return load
}

// noLag excuses every node, since lag is sampled on named nodes, which may lose the shard.
func noLag(load *bench.Load) (focus bench.Focus) {
	for _, n := range load.Observer().Layout().Nodes {
		focus.Excused = append(focus.Excused, n.ID)
	}
	return focus
}

// measureChange ends the period before a change, and reports it with those during and after.
func measureChange(b *testing.B, load *bench.Load, before *bench.Period, change func()) {
	during := load.Open(noLag(load))
	change()
	after := load.Open(noLag(load))
	must(b, clock.Sleep(b.Context(), plannedCalm))
	load.Open(noLag(load))
	reportPeriod(b, "calm", before)
	reportPeriod(b, "during", during)
	reportPeriod(b, "after", after)
	if must(b, load.Finish(b.Context())); load.Wrong().Count > 0 {
		b.Errorf("wrong answers: %+v", load.Wrong())
	}
}

func reportPeriod(b *testing.B, name string, w *bench.Period) {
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
