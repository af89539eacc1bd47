package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

const asRedisPy = "CLIENT SETINFO LIB-NAME redis-py"

// namedNodes returns the addresses in the map of one shard that a connection gets after some commands.
func namedNodes(t *testing.T, addr string, commands ...string) (addrs []string) {
	t.Helper()
	client := redis.NewClient(&redis.Options{Addr: addr, PoolSize: 1, ReadTimeout: time.Minute})
	defer client.Close()
	for _, command := range commands {
		var words []any
		for word := range strings.FieldsSeq(command) {
			words = append(words, word)
		}
		if err := client.Do(t.Context(), words...).Err(); err != nil {
			t.Fatal(err)
		}
	}
	ranges, err := client.ClusterSlots(t.Context()).Result() //nolint:staticcheck // It is what redis-py sends.
	if err != nil || len(ranges) != 1 {
		t.Fatalf("the map is %v: %v", ranges, err)
	}
	for _, node := range ranges[0].Nodes {
		addrs = append(addrs, node.Addr)
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

// redis-py keeps only the addresses in its map, so it needs two to outlive one.
func TestRedisPyIsToldOfMoreThanTheOnlyOwner(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	for _, n := range cluster.Nodes {
		// A node that is slow to answer its probe is left out.
		for deadline := time.Now().Add(30 * time.Second); len(namedNodes(t, n.RESP, asRedisPy)) != 3; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s names %v", n.ID, namedNodes(t, n.RESP, asRedisPy))
			}
		}
		for _, mayReadReplicas := range [][]string{{asRedisPy, "READONLY"}, {"CLIENT SETINFO LIB-NAME ioredis"}} {
			if got := namedNodes(t, n.RESP, mayReadReplicas...); len(got) != 1 {
				t.Errorf("after %q, %s names %v", mayReadReplicas, n.ID, got)
			}
		}
	}
}

func TestRedisPyIsToldOfASecondNodeInARegionOfOne(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "only-owner-strands-cluster-client", "names only")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Regions: 3, Shards: 1})
	if named := namedNodes(t, cluster.Nodes[0].RESP, asRedisPy); len(named) == 1 {
		bug.Errorf("the map names only %s", named[0])
	}
}
