package devcluster_test

import (
	"context"
	"flag"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/server/dashboard"
)

var fleetNodes = flag.Int("fleet-nodes", 126, "nodes of BenchmarkFleet, each of which needs 35 MB of memory and 20 MB of disk")

// BenchmarkFleet measures what must not grow with a fleet: the control members' load, the time to
// start and to get over a loss of power, and the time of a look at all nodes.
func BenchmarkFleet(b *testing.B) {
	const groupNodes, groupShards, idleFor = 63, 86, 10 * time.Second
	b.Setenv("GOMAXPROCS", "2") // Each process then has the threads of a small machine.
	o := devcluster.Options{Binary: devclustertest.Binary(b), Nodes: *fleetNodes, Shards: *fleetNodes * groupShards / groupNodes, Regions: 6, Controls: 5, Secure: true, BasePort: 7000}
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
	defer cancel()
	must := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	timed := func(unit string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	for b.Loop() {
		var c *devcluster.Cluster
		var err error
		o.Dir = b.TempDir()
		timed("start-s", func() {
			c, err = devcluster.Start(ctx, o)
			must(err)
			b.Cleanup(c.Stop)
			must(c.WaitReady(ctx))
		})
		b.ReportMetric(controlLoadOf(b, c).cpu, "start-control-cpu-s")
		time.Sleep(2 * idleFor)
		before := controlLoadOf(b, c)
		time.Sleep(idleFor)
		idle := controlLoadOf(b, c)
		b.ReportMetric((idle.cpu-before.cpu)/idleFor.Seconds(), "idle-control-cores")
		b.ReportMetric(float64(idle.mostFiles), "member-files")
		b.ReportMetric(float64(idle.mostMemory>>20), "member-MiB")
		timed("status-s", func() {
			must(exec.CommandContext(ctx, o.Binary, "status", "--addr", c.Addr(), "--credentials", c.ClientCredentials()).Run())
		})
		router, err := route.Dial(ctx, []string{c.Addr()}, route.Options{Credentials: c.Credentials, Operator: true})
		must(err)
		var watcher dashboard.Watcher
		timed("first-dashboard-s", func() { watcher.Look(ctx, router) })
		timed("next-dashboard-s", func() { watcher.Look(ctx, router) })
		router.Close()

		killAll(c)
		timed("restart-s", func() {
			for _, p := range c.Processes() {
				must(p.Restart())
			}
			must(c.WaitReady(ctx))
		})
		b.ReportMetric(controlLoadOf(b, c).cpu, "restart-control-cpu-s")
		killAll(c)
	}
}

func killAll(c *devcluster.Cluster) {
	devcluster.PauseTogether(c.Processes()...)
	for _, p := range c.Processes() {
		p.Kill()
	}
}

type controlLoad struct {
	cpu                   float64 // Seconds, of all members.
	mostFiles, mostMemory int
}

func controlLoadOf(b *testing.B, c *devcluster.Cluster) (load controlLoad) {
	for _, member := range c.Manifest().Control {
		process, err := procfs.NewProc(member.PID)
		if err != nil {
			b.Fatal(err)
		}
		stat, _ := process.Stat()
		files, _ := process.FileDescriptorsLen()
		load = controlLoad{load.cpu + stat.CPUTime(), max(load.mostFiles, files), max(load.mostMemory, stat.ResidentMemory())}
	}
	return load
}
