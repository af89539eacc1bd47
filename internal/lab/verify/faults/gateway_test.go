//go:build faults

package faults

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

// The scenario leaves this step out on a cluster without TLS, such as that of TestFaults.
func TestTheStockClientsPoolOverGateways(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1, Secure: true, GatewaysPerRegion: 3})
	gateways, err := Gateways(cluster)
	if err == nil {
		err = cluster.WaitReady(t.Context())
	}
	if err != nil || len(gateways) < 3 {
		t.Fatalf("it has %d gateways: %v", len(gateways), err)
	}
	options := workload.Options{
		Addr: strings.Join(cluster.Addrs(), ","), Credentials: cluster.AdminCredentials(), Gateways: gateways,
		Path: filepath.Join(cluster.Dir, "history"), Seed: 1, Clients: 1,
	}
	err = workload.Record(t.Context(), options, healLimit, func(r *workload.Recorder) error {
		return Run(t.Context(), cluster, r, Scenario{play: (*nemesis).poolOverGateways}, 0, slog.New(slog.NewTextHandler(t.Output(), nil)))
	})
	if err != nil {
		t.Fatal(err)
	}
	h, err := history.Read(options.Path)
	if err != nil {
		t.Fatal(err)
	}
	pooled := false
	for _, e := range h.Events {
		if pooled = pooled || strings.HasPrefix(e.Text, "a pool over"); e.Failure != "" {
			t.Errorf("expected that %s: %s", e.Text, e.Failure)
		}
	}
	if !pooled {
		t.Error("the step was left out")
	}
}
