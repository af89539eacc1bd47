package verify_test

import (
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/verify"
	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

func recording(seed uint64, clients int, duration time.Duration) verify.Recording {
	return verify.Recording{
		Options: workload.Options{Seed: seed, Clients: clients}, Duration: duration, Recovery: verify.DefaultRecovery,
	}
}

func judging(t *testing.T) verify.Judging {
	return verify.Judging{Limits: check.DefaultLimits(), Out: t.Output()}
}

// judgeOf returns where a run's failure is reported.
func judgeOf(t testing.TB, failure error) testing.TB {
	if errors.As(failure, new(verify.LateError)) {
		return fair.Timed(t)
	}
	return t
}

// run plays a scenario on real processes. A failure names the folder that it kept.
func run(t *testing.T, scenario string, r verify.Recording, shape devcluster.Options) {
	t.Helper()
	if err := attempt(t, scenario, r, shape); err != nil {
		judgeOf(t, err).Fatal(err)
	}
}

func attempt(t *testing.T, scenario string, r verify.Recording, shape devcluster.Options) error {
	shape.Binary = devclustertest.Binary(t)
	return verify.Run(t.Context(), verify.Options{
		Recording: r, Judging: judging(t), Scenario: scenario, Cluster: shape,
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
}

func recordAndCheck(t *testing.T, r verify.Recording) *history.History {
	t.Helper()
	if err := verify.Record(t.Context(), r); err != nil {
		t.Fatal(err)
	}
	if err := verify.Check(judging(t), r.Path); err != nil {
		t.Error(err)
	}
	checkCuts(t, r.Path)
	h, err := history.Read(r.Path)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestPromisesHoldWhileNodesRestart(t *testing.T) {
	fair.RunShared(t, func(t *testing.T) {
		run(t, "restart", recording(1, 8, 4*time.Second), devcluster.Options{Nodes: 5, Shards: 4, Regions: 1, Controls: 1})
	})
}

func TestRecordersWorkApart(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 2})
	dir := t.TempDir()
	paths := []string{filepath.Join(dir, "a"), filepath.Join(dir, "b")}
	var group errgroup.Group
	for i, path := range paths {
		// The first sweeps while the second still writes.
		r := recording(uint64(i), 8, time.Duration(2+i)*time.Second)
		r.Addr, r.Path = cluster.Addr(), path
		group.Go(func() error { return verify.Record(t.Context(), r) })
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if err := verify.Check(judging(t), paths...); err != nil {
		t.Error(err)
	}
	if err := verify.Check(judging(t), paths[0], paths[0]); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("one file given twice: got %v", err)
	}
}

func TestASampleKeepsToItsShardsAndTheirNodes(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 8, Followers: 1, Shards: 6})
	r := recording(1, 8, 2*time.Second)
	r.Addr, r.Path, r.Sample = cluster.Addr(), filepath.Join(t.TempDir(), "a"), 1
	h := recordAndCheck(t, r)
	if len(h.Covered()) != 1 || len(h.Nodes) != 4 {
		t.Errorf("the record covers shards %v on nodes %v, want one shard on its four", h.Covered(), h.Nodes)
	}
}
