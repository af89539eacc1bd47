package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A restore may have replaced them meanwhile.
func TestAGatewayThatHearsNoNodeVouchesForNoHomes(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, GatewaysPerRegion: 1, Homes: []shard.Region{placement.AllRegions}})
	client := dialGo(t, cluster.Gateways[0].RESP, cascade.Options{})
	if homes, err := client.Homes(t.Context()); err != nil || len(homes) == 0 {
		t.Fatalf("got %v, %v", homes, err)
	}
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if homes, err := client.Homes(ctx); err == nil {
		t.Errorf("the gateway alone gave %v", homes)
	}
}
