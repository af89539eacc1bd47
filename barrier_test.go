package cascade_test

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
)

func TestASessionDoesNotHandOnABarrier(t *testing.T) { bothWays(t, testASessionDoesNotHandOnABarrier) }

func testASessionDoesNotHandOnABarrier(t *testing.T, gateways int) {
	for _, shards := range []int{2, 130} {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards, GatewaysPerRegion: gateways})
		router := must(route.Dial(t.Context(), cluster.Addrs(), route.Options{}))
		defer router.Close()
		var next *route.Session
		written := must(connect(t, entrance(cluster)).Put(t.Context(), "k", nil))
		for try := 0; try < 5 && (next == nil || next.BehindPlainBarrier()); try++ { // A stall of a second leaves the barrier.
			next = route.NewSession(router.Layout().Cluster, shards)
			client := connect(t, entrance(cluster))
			check(client.Resume(next.BarrierToken()))
			check(next.Resume(client.Token("k")))
		}
		if next.BehindPlainBarrier() {
			t.Errorf("with %d shards, the token is a barrier that never ends", shards)
		}
		if !next.BehindBarrier() && next.After(written.Shard) < written.Position {
			t.Errorf("with %d shards, the token does not cover a write from before the barrier", shards)
		}
	}
}
