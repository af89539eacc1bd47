//go:build compat

package resp

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestABatchKeepsItsPlaceInARedisPyClusterPipeline(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards})
	runTool(t, "", *python, "batches.py", portOf(cluster.Nodes[0].RESP))
}

func TestABatchKeepsItsPlaceInAGoRedisClusterPipeline(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "cluster-batch-leaves-its-pipeline")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: testShards})
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cluster.Nodes[0].RESP}})
	defer client.Close()
	for keyAt, report := range map[int8]testing.TB{0: bug, 2: t} {
		for i := range 50 {
			ctx, key, pipeline := t.Context(), fmt.Sprint("k", keyAt, i), client.Pipeline()
			pipeline.Set(ctx, key, "first", 0)
			pipeline.Do(ctx, "CS.BATCH", "SET", key, "second").SetFirstKeyPos(keyAt)
			if _, err := pipeline.Exec(ctx); err != nil {
				t.Fatal(err)
			}
			if got := client.Get(ctx, key).Val(); got != "second" {
				report.Errorf("with the key at word %d, it ends at %q", keyAt, got)
				break
			}
		}
	}
}
