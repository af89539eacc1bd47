package node_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// The follower's clock leaves out its pause, and it wakes with nobody to tell it so.
func TestAWokenFollowerGivesARedisClientNothingStale(t *testing.T) {
	t.Parallel()
	const age = time.Second
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	ctx := t.Context()
	c, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer c.Close()
	at, err := c.Locate(ctx, 0)
	noError(t, err)
	follower := cluster.Node(at.Followers[0])
	noError(t, follower.SetFaults(fault.Rules{ClockStops: true}))
	writer := redis.NewClient(&redis.Options{Addr: cluster.Node(at.Primary).RESP})
	defer writer.Close()
	reader := redis.NewClient(&redis.Options{Addr: follower.RESP, PoolSize: 1, MaxRetries: -1, ReadTimeout: 10 * time.Second})
	defer reader.Close()
	noError(t, writer.Set(ctx, "k", "old", 0).Err())
	noError(t, reader.Get(ctx, "k").Err())
	time.Sleep(age) // A younger connection's reads are stricter.

	others := append([]shard.NodeID{at.Primary}, at.Secondaries...)
	noError(t, follower.SetFaults(fault.Rules{ClockStops: true, MuteTo: others, DeafTo: others}))
	time.Sleep(age / 4)
	follower.Pause()
	noError(t, writer.Set(ctx, "k", "new", 0).Err())
	time.Sleep(2 * age)
	follower.Resume()
	if got, err := reader.Do(ctx, "CS.GET", "k", "MAXAGE", age.Milliseconds(), "LOCAL").Slice(); err == nil && got[0] != "new" {
		t.Errorf("got %v, which was overwritten %v before", got, 2*age)
	}
}
