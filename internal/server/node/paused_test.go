package node_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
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

// Each follower's pause stops both of its clocks, and no ping passes between them until the second has woken.
func TestAFollowerThatIsPausedJustAfterItsNeighbourGivesNothingStale(t *testing.T) {
	t.Parallel()
	const age, pause = time.Second, 1500 * time.Millisecond
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1, Faults: true})
	ctx := t.Context()
	c, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer c.Close()
	at, err := c.Locate(ctx, 0)
	noError(t, err)
	follower, neighbour := cluster.Node(at.Followers[0]), cluster.Node(at.Followers[1])
	cutFrom := func(others ...shard.NodeID) fault.Rules {
		return fault.Rules{ClockStops: true, WallStops: true, MuteTo: others, DeafTo: others}
	}
	writer := redis.NewClient(&redis.Options{Addr: cluster.Node(at.Primary).RESP})
	defer writer.Close()
	reader := redis.NewClient(&redis.Options{Addr: follower.RESP, PoolSize: 1, MaxRetries: -1, ReadTimeout: 10 * time.Second})
	defer reader.Close()
	noError(t, writer.Set(ctx, "k", "old", 0).Err())
	noError(t, reader.Do(ctx, "CS.GET", "k", "MAXAGE", age.Milliseconds()).Err())
	time.Sleep(2 * age) // A younger connection's reads are stricter.

	members := append([]shard.NodeID{at.Primary}, at.Secondaries...)
	noError(t, follower.SetFaults(cutFrom(neighbour.ID)))
	noError(t, neighbour.SetFaults(cutFrom(follower.ID)))
	time.Sleep(age / 10)
	neighbour.Pause()
	time.Sleep(pause)
	neighbour.Resume()
	time.Sleep(age / 2) // It finds its stop.
	noError(t, follower.SetFaults(cutFrom(append(members, neighbour.ID)...)))
	noError(t, neighbour.SetFaults(cutFrom(append(members, follower.ID)...))) // So it has nothing newer to pass on.
	time.Sleep(age / 10)
	follower.Pause()
	wakeAt := time.Now().Add(pause + 40*time.Millisecond)
	noError(t, writer.Set(ctx, "k", "new", 0).Err())
	confirmedAt := time.Now()
	noError(t, follower.SetFaults(cutFrom(members...)))
	noError(t, neighbour.SetFaults(cutFrom(members...)))
	time.Sleep(time.Until(wakeAt))
	follower.Resume()
	time.Sleep(time.Until(confirmedAt.Add(age)))
	if got, err := reader.Do(ctx, "CS.GET", "k", "MAXAGE", age.Milliseconds(), "LOCAL").Slice(); err == nil && got[0] != "new" {
		t.Errorf("got %v, which was overwritten over %v before", got, age)
	}
}

// The secondary's clock is as it would be after both machines were paused, and only the primary's was put right.
func TestTwoClocksThatDisagreeStartNoLife(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := cascade.Dial(ctx, cluster.Addr(), cascade.Options{})
	noError(t, err)
	defer c.Close()
	at, err := c.Locate(ctx, 0)
	noError(t, err)
	lend := func(until func(error) bool) {
		t.Helper()
		for {
			if _, err := c.Put(ctx, "k", nil, cascade.TTL(time.Hour)); until(err) {
				return
			} else if clock.Sleep(ctx, 100*time.Millisecond) != nil {
				t.Fatalf("a write with a lifetime still gives %v", err)
			}
		}
	}
	refused := func(err error) bool { return err != nil && strings.Contains(err.Error(), "sets no lifetimes") }
	third := cluster.Node(at.Secondaries[1])
	third.Kill()
	noError(t, cluster.Node(at.Secondaries[0]).SetFaults(fault.Rules{WallOffset: -3 * time.Second}))
	lend(refused)
	_, err = c.Put(ctx, "plain", nil)
	noError(t, err)
	conn := redis.NewClient(&redis.Options{Addr: cluster.Node(at.Primary).RESP, MaxRetries: -1, ReadTimeout: time.Minute})
	defer conn.Close()
	if err := conn.Set(ctx, "k", "v", time.Hour).Err(); !refused(err) {
		t.Errorf("SET with EX gave %v", err)
	}
	noError(t, conn.Set(ctx, "plain", "v", 0).Err())
	noError(t, third.Restart())
	lend(func(err error) bool { return err == nil })
}
