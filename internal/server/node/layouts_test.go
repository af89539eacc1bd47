package node

import (
	"encoding/json"
	"fmt"
	"runtime"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// fleet returns a node that has decoded and saved a layout.
func fleet(t testing.TB, encoded []byte) *node {
	n, layout := new(node), new(placement.Layout)
	if err := json.Unmarshal(encoded, layout); err != nil {
		t.Fatal(err)
	}
	n.layout.Store(layout)
	n.router.connect = func() *route.Router { return n.informedRouter(route.Options{}) }
	n.reads.init(n, layout.Shards())
	if _, err := n.encodeLayout(); err != nil {
		t.Fatal(err)
	}
	return n
}

func planned(t testing.TB, count, shards int) []byte {
	nodes := make([]placement.Node, count)
	for i := range nodes {
		addr := func(port int) string { return fmt.Sprintf("10.0.%d.%d:%d", i/250, i/25, 7016+i%25*4+port) }
		nodes[i] = placement.Node{
			ID: shard.NodeID(fmt.Sprintf("host%d-%d", i/25, i%25)), Region: shard.Region(fmt.Sprint("region", i%6)),
			Host: fmt.Sprint("host", i), Addr: addr(0), RESP: addr(1), HTTP: addr(2),
		}
	}
	layout, err := placement.Plan(placement.Spec{Shards: shards, Nodes: count, Followers: 60}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(layout)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestARouterThatStartsLateHasTheNewestLayout(t *testing.T) {
	n := fleet(t, planned(t, 63, 4))
	defer n.router.Close()
	for version := shard.LayoutVersion(2); version < 4; version++ {
		next := *n.layout.Load()
		next.Version = version
		n.layout.Store(&next)
		n.router.SetLayout(&next)
		var served placement.Layout
		encoded, _ := n.encodeLayout()
		if err := json.Unmarshal(encoded, &served); err != nil || served.Version != version || n.router.open().Layout() != &next {
			t.Fatalf("version %d: served %d, routed by %d: %v", version, served.Version, n.router.open().Layout().Version, err)
		}
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkFleet reports the memory that a node keeps because of the fleet's size, and
// times the part of a shard's move in another group that depends on it.
func BenchmarkFleet(b *testing.B) {
	for _, size := range []struct{ nodes, shards int }{{63, 86}, {3000, 4096}} {
		for _, forwards := range []bool{false, true} {
			b.Run(fmt.Sprintf("%d/forwards=%v", size.nodes, forwards), func(b *testing.B) {
				encoded := planned(b, size.nodes, size.shards)
				before, n := liveHeap(), fleet(b, encoded)
				defer n.router.Close()
				if forwards {
					n.router.open()
				}
				kept := liveHeap() - before
				for b.Loop() {
					old := n.layout.Load()
					next, _ := old.Apply(placement.Change{From: old.Version, Version: old.Version + 1, Homes: map[shard.ID]placement.Home{0: old.Homes[1]}})
					placement.Diff(old, next)
					n.layout.Store(next)
					n.router.SetLayout(next)
				}
				b.ReportMetric(kept/1e6, "MB-kept")
				b.ReportMetric(float64(len(encoded))/1e6, "MB-encoded")
			})
		}
	}
}
