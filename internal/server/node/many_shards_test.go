//go:build faults

package node_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTheMostShardsThatTheFlagsAllowAreServed(t *testing.T) {
	bug := knownbug.Sometimes(t, "many-shards-never-serve", "deadline exceeded|UNAVAILABLE|UNKNOWN|OVERLOADED")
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
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	if err != nil {
		bug.Fatal(err)
	}
	defer client.Close()
	writeWithin := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		var writes errgroup.Group
		for key := range 50 {
			writes.Go(func() error { _, err := client.Put(ctx, strconv.Itoa(key), nil); return err })
		}
		return writes.Wait()
	}
	if err := writeWithin(shard.MaxAge); err != nil {
		bug.Fatal(err)
	}
	cluster.Nodes[0].Kill()
	if err := writeWithin(10 * time.Second); err != nil {
		bug.Fatalf("after the primary died: %v", err)
	}
}
