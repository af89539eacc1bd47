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
	if err != nil || len(ranges) == 0 {
		t.Fatalf("the map is %v: %v", ranges, err)
	}
	for _, r := range ranges {
		if len(r.Nodes) != 1 || len(addrs) > 0 && r.Start <= r.End {
			t.Fatalf("the map has a replica or a second owner: %v", ranges)
		}
		addrs = append(addrs, r.Nodes[0].Addr)
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}

// redis-py keeps only the addresses in its map, so it needs two to outlive one.
func TestRedisPyIsToldOfMoreThanTheOnlyOwner(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "only-owner-strands-cluster-client", "names only")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	if named := namedNodes(t, cluster.Nodes[0].RESP, asRedisPy); len(named) == 1 {
		bug.Errorf("the map names only %s", named[0])
	}
	// redis-py sends a scan to every master, and fails if one refuses it.
	eventually(t, "every node of the map takes a tag's scan", func() bool {
		return !slices.ContainsFunc(namedNodes(t, cluster.Nodes[0].RESP, asRedisPy), func(addr string) bool {
			_, err := scanAll(t.Context(), goRedisAt(t, addr), "{u}*", "")
			return err != nil
		})
	})
}

func TestRedisPyIsToldOfASecondNodeInARegionOfOne(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "only-owner-strands-cluster-client", "names only")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Regions: 3, Shards: 1})
	if named := namedNodes(t, cluster.Nodes[0].RESP, asRedisPy); len(named) == 1 {
		bug.Errorf("the map names only %s", named[0])
	}
}
