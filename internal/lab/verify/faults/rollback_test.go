//go:build faults

package faults

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

// Rolling every disk back in place is the one loss that a cluster cannot detect.
// So it shows, with no change to the server, that a real loss fails the checks.
func TestLossBeyondTheFaultModelIsCaught(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, dir := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2}), t.TempDir()
	path := filepath.Join(dir, "history")
	recorder, err := workload.Open(t.Context(), workload.Options{Addr: cluster.Addr(), Path: path, Seed: 1, Clients: 8})
	must(err)
	loadThenRestart := func(whileDown func(dir, saved string) error) {
		stop := make(chan struct{})
		time.AfterFunc(2*time.Second, func() { close(stop) })
		recorder.Load(t.Context(), stop)
		killTogether(cluster.Processes()...)
		for _, p := range cluster.Processes() {
			must(errors.Join(p.CutPower(), whileDown(p.Dir, filepath.Join(dir, p.Name)), p.Restart()))
		}
		devclustertest.WaitReady(t, cluster)
	}
	loadThenRestart(func(dir, saved string) error { return os.CopyFS(saved, os.DirFS(dir)) })
	loadThenRestart(overwrite)
	recorder.Sweep(t.Context(), 10*time.Second)
	must(recorder.Close())

	h, err := history.Read(path)
	must(err)
	checker := check.New(check.DefaultLimits())
	must(checker.Add(h))
	findings := checker.Verdict().Findings
	for _, rule := range []check.Rule{check.Durable, check.Linearizable} {
		if findings[rule].Violations == 0 {
			t.Errorf("%v did not fail: %+v", rule, findings[rule])
		}
	}
}
