package gateway

import (
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAThinClientTakesTheNodesOnlyOnceItNeedsOne(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: scriptedShards, GatewaysPerRegion: 1, Homes: []shard.Region{placement.AllRegions}})
	ctx, addr := t.Context(), cluster.Gateways[0].RESP
	router, err := route.Dial(ctx, []string{addr}, route.Options{Thin: true})
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	expectServed(t, router)
	eventually(t, "the client had the homes", func() bool {
		homes, failed := router.Homes(ctx, "", route.Plan{})
		return failed == nil && len(homes) > 0
	})
	if level, result := router.Level(ctx, route.Plan{}); result.Err != nil || level < shard.OldestLevel {
		t.Errorf("the level is %v, with %v", level, result.Err)
	}
	if nodes := router.Layout().Nodes; len(nodes) > 0 {
		t.Errorf("a client that has needed no node knows %d", len(nodes))
	}
	for node, known := range map[shard.NodeID]bool{cluster.Nodes[0].ID: true, "stranger": false} {
		if result := router.Do(ctx, request(wire.Get, healthy), route.Plan{Node: node}); (result.Err == nil) != known {
			t.Errorf("a read at %s got %v", node, result.Err)
		}
	}
	expectServed(t, router)
	if nodes := dialGo(t, addr, cascade.Options{}).Nodes(); len(nodes) != len(cluster.Nodes) {
		t.Errorf("a new client lists the nodes %v", nodes)
	}
}
