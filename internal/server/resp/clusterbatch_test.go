//go:build compat

package resp

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestABatchKeepsItsPlaceInARedisPyClusterPipeline(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards})
	runTool(t, "", *python, "batches.py", portOf(cluster.Nodes[0].RESP))
}

func TestTheClusterClientsOfNodeKeepAKeysCommandsInOrder(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards})
	runTool(t, "", "node", "routing.js", portOf(cluster.Nodes[0].RESP))
}

func TestABatchKeepsItsPlaceInAGoRedisClusterPipeline(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards})
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cluster.Nodes[0].RESP}})
	defer client.Close()
	for i := range 50 {
		ctx, key := t.Context(), fmt.Sprint("k", i)
		behind, ahead := client.Pipeline(), client.Pipeline()
		behind.Set(ctx, key, "first", 0)
		behind.FCall(ctx, "CS.BATCH", []string{key}, "SET", key, "second")
		ahead.Do(ctx, "CS.BATCH", "ID", key, "SET", key, "first")
		ahead.Do(ctx, "CS.SET", key, "second")
		for _, pipeline := range []redis.Pipeliner{behind, ahead} {
			if _, err := pipeline.Exec(ctx); err != nil {
				t.Fatal(err)
			}
			if got := client.Get(ctx, key).Val(); got != "second" {
				t.Fatalf("the key ends at %q", got)
			}
		}
	}
}
