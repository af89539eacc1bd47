//go:build faults

package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTheMostShardsThatTheFlagsAllowAreServed(t *testing.T) {
	bug := knownbug.Open(t, "many-shards-never-serve")
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: devclustertest.Binary(t), Dir: t.TempDir(), Nodes: 3, Shards: shard.MaxShards})
	noError(t, err)
	defer func() {
		for _, p := range cluster.Processes() {
			p.Kill()
		}
		cluster.Stop()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := cluster.WaitReady(ctx); err != nil {
		bug.Fatal(err)
	}
	time.Sleep(2 * shard.MaxAge) // The unread answers take a while to pile up.
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{Timeout: shard.MaxAge})
	if err == nil {
		defer client.Close()
		_, err = client.Put(t.Context(), "k", nil)
	}
	if err != nil {
		bug.Fatal(err)
	}
}
