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
	// The bug makes a step late. One that takes two minutes more fails the test.
	within := func(limit time.Duration, what string, step func(context.Context) error) {
		t.Helper()
		try := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			return step(ctx)
		}
		outerLimit := time.Now().Add(limit + 2*time.Minute)
		for err := try(); err != nil; err = try() {
			if bug.Errorf("%s: %v", what, err); t.Failed() || time.Now().After(outerLimit) {
				t.Fatalf("%s did not end: %v", what, err)
			}
			time.Sleep(time.Second)
		}
	}
	within(30*time.Second, "the start", cluster.WaitReady)
	time.Sleep(2 * shard.MaxAge) // The unread answers take a while to pile up.
	var client *cascade.Client
	within(time.Minute, "the dial", func(context.Context) error {
		client, err = cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
		return err
	})
	defer client.Close()
	write := func(ctx context.Context) error {
		var writes errgroup.Group
		for key := range 50 {
			writes.Go(func() error { _, err := client.Put(ctx, strconv.Itoa(key), nil); return err })
		}
		return writes.Wait()
	}
	within(shard.MaxAge, "the first writes", write)
	cluster.Nodes[0].Kill()
	within(10*time.Second, "the failover", write)
}
