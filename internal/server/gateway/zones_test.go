package gateway

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAGoClientReadsThroughItsZoneAndOutlivesIt(t *testing.T) {
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Nodes: 9, Zones: 3, Shards: 1, GatewaysPerRegion: 3}), t.Context()
	zones := map[cascade.Zone]*cascade.Client{}
	for _, g := range cluster.Gateways {
		client := dialGo(t, addrsOf(cluster.Gateways), cascade.Options{Zone: g.Zone})
		zones[g.Zone] = client
		inRow := 0
		eventually(t, "reads stay in "+string(g.Zone), func() bool {
			item, err := client.Get(ctx, "k")
			if err != nil {
				t.Fatal(err)
			}
			inRow++
			if cluster.Node(item.Node).Zone != g.Zone {
				inRow = 0
			}
			return inRow == 10
		})
	}
	if len(zones) != 3 {
		t.Fatalf("the gateways are in %d zones", len(zones))
	}
	lost := cluster.Gateways[0]
	lost.Pause()
	for _, n := range cluster.Nodes {
		if n.Zone == lost.Zone {
			n.Pause()
			defer n.Resume()
		}
	}
	defer lost.Resume()
	for zone, client := range zones {
		if _, err := client.Get(ctx, "k"); err != nil {
			t.Errorf("a client in %s got %v without %s", zone, err, lost.Zone)
		}
	}
}

func TestMergedReadsOfAHotKeyShowEveryConfirmedWrite(t *testing.T) {
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: 1, GatewaysPerRegion: 1}), t.Context()
	g, writer := cluster.Gateways[0], dialGo(t, cluster.Addr(), cascade.Options{})
	var confirmed atomic.Uint64
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	client := dialGo(t, g.RESP, cascade.Options{})
	for i := range 16 {
		session := client.NewSession()
		readers.Go(func() {
			for !done.Load() {
				least := cascade.Position(confirmed.Load())
				item, err := session.Get(ctx, "hot", []cascade.ReadOption{cascade.After(least), cascade.MaxAge(0)}[i%2])
				if err != nil || item.Version < least {
					t.Errorf("after the write at %d, a read gave version %d and %v", least, item.Version, err)
					return
				}
			}
		})
	}
	eventually(t, "reads are merged", func() bool {
		for i := range 100 {
			written, err := writer.Put(ctx, "hot", fmt.Append(nil, i))
			if err != nil {
				t.Fatal(err)
			}
			confirmed.Store(uint64(written.Position))
		}
		_, metrics := fetch(g.URL + "/metrics")
		return strings.Contains(metrics, "\ncascade_gateway_merged_reads_total ") && !strings.Contains(metrics, "_merged_reads_total 0\n")
	})
}
