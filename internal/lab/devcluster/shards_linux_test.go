package devcluster_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkShards measures what should not grow with the shards of one sync set: the cost of idling, and the
// time until all take writes on three members, after a start, a restart of all nodes, and the primary's death.
func BenchmarkShards(b *testing.B) {
	for _, shards := range []int{86, 1024, 4096, shard.MaxShards} {
		b.Run(fmt.Sprint(shards), func(b *testing.B) {
			for b.Loop() {
				measureShards(b, devcluster.Options{Binary: devclustertest.Binary(b), Nodes: 4, Shards: shards})
			}
		})
	}
}

func measureShards(b *testing.B, o devcluster.Options) {
	const idleFor, limit = 5 * time.Second, 2 * time.Minute
	var c *devcluster.Cluster
	var primary *devcluster.Node
	timed := func(unit string, event func()) {
		began := time.Now()
		for event(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
			whole, most := 0, 0
			for _, n := range c.Nodes {
				led := wholeShardsOf(b, n)
				if whole += led; led > most {
					primary, most = n, led
				}
			}
			if whole == o.Shards {
				b.ReportMetric(time.Since(began).Seconds(), unit)
				return
			}
		}
		b.Fatalf("%s is over %v", unit, limit)
	}
	timed("start-s", func() { c = devclustertest.Start(b, o) })
	defer killAll(c)
	time.Sleep(2 * idleFor)
	before := cpuSecondsOf(b, primary)
	time.Sleep(idleFor)
	b.ReportMetric((cpuSecondsOf(b, primary)-before)/idleFor.Seconds(), "idle-primary-cores")
	timed("restart-s", func() {
		for _, n := range c.Nodes {
			n.Pause()
		}
		for _, n := range c.Nodes {
			n.Kill()
		}
		for _, n := range c.Nodes {
			if err := n.Restart(); err != nil {
				b.Fatal(err)
			}
		}
	})
	time.Sleep(idleFor)
	timed("failover-s", primary.Kill)
}

// BenchmarkShardsUnderLoad measures the processor time that six nodes take for one load.
func BenchmarkShardsUnderLoad(b *testing.B) {
	for _, shards := range []int{16, 1024} {
		b.Run(fmt.Sprint(shards), func(b *testing.B) {
			c := devclustertest.Start(b, devcluster.Options{Nodes: 6, Shards: shards})
			used := func() (seconds float64) {
				for _, n := range c.Nodes {
					seconds += cpuSecondsOf(b, n)
				}
				return seconds
			}
			for b.Loop() {
				before := used()
				load := exec.CommandContext(b.Context(), devclustertest.Binary(b), "bench", "--addr", c.Addr(), "--keys", "20000", "--writes", "4000", "--reads", "20000", "--duration", "15s")
				if out, err := load.CombinedOutput(); err != nil {
					b.Fatalf("%v\n%s", err, out)
				}
				b.ReportMetric(used()-before, "nodes-cpu-s")
			}
		})
	}
}

// wholeShardsOf counts the shards that a node leads, if all of them take writes on three members.
func wholeShardsOf(b *testing.B, n *devcluster.Node) int {
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, n.URL+"/metrics", nil)
	if err != nil {
		b.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	gauges := map[string]int{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, value, _ := strings.Cut(lines.Text(), " ")
		gauges[name], _ = strconv.Atoi(value)
	}
	if gauges["cascade_primaries_unwritable"]+gauges["cascade_sync_sets_short"] > 0 {
		return 0
	}
	return gauges["cascade_primaries"]
}

func cpuSecondsOf(b *testing.B, n *devcluster.Node) float64 {
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		b.Fatal(err)
	}
	stat, err := process.Stat()
	if err != nil {
		b.Fatal(err)
	}
	return stat.CPUTime()
}
