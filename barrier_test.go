package cascade_test

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
)

func TestASessionDoesNotHandOnABarrier(t *testing.T) {
	for _, shards := range []int{2, 130} {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: shards})
		router := must(route.Dial(t.Context(), cluster.Addrs(), route.Options{}))
		defer router.Close()
		var next *route.Session
		written := must(connect(t, cluster.Addr()).Put(t.Context(), "k", nil))
		for try := 0; try < 5 && (next == nil || next.BehindPlainBarrier()); try++ { // A stall of a second leaves the barrier.
			next = route.NewSession(router.Layout().Cluster, shards)
			client := connect(t, cluster.Addr())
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
