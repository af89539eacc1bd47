package gateway

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// A node that starts with a wrong clock, and hears only one other, has no agreed time to tell.
func TestOneNodesWrongClockDistortsNoLifetime(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	primary := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP})
	defer primary.Close()
	const life = 3 * time.Hour
	if err := primary.Set(t.Context(), "k", "v", life).Err(); err != nil {
		t.Fatal(err)
	}
	wrong := restartBesideOneHost(t, cluster, fault.Rules{WallOffset: time.Hour})
	for range 8 { // Each draws the node that it asks.
		c := redis.NewClient(&redis.Options{Addr: start(t, Options{Seeds: []string{wrong.Addr}}).Addr})
		defer c.Close()
		eventually(t, "TTL was right", func() bool { return near(c.TTL(t.Context(), "k").Val(), life) })
	}
}

// The life of the key in shareAWrongClock, and how far the wrong clocks are ahead.
const sharedLife, sharedError = 3 * time.Hour, time.Hour

func near(got, want time.Duration) bool { return (got - want).Abs() < 10*time.Minute }

// shareAWrongClock returns the primary, and clients of gateways whose clock is as wrong as that of the only other node.
func shareAWrongClock(t *testing.T) (_ *devcluster.Node, clients []*redis.Client) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	for _, n := range cluster.Nodes { // So that this process's clock is the wrong one.
		if err := n.SetFaults(fault.Rules{WallOffset: -sharedError}); err != nil {
			t.Fatal(err)
		}
	}
	primary := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP})
	defer primary.Close()
	eventually(t, "a key got its life by those clocks", func() bool {
		err := primary.Set(t.Context(), "k", "v", sharedLife).Err()
		end := time.Unix(0, int64(primary.ExpireTime(t.Context(), "k").Val()))
		return err == nil && near(time.Until(end), sharedLife-sharedError)
	})
	wrong := restartBesideOneHost(t, cluster, fault.Rules{})
	for range 8 { // Each draws the node that it asks.
		c := redis.NewClient(&redis.Options{Addr: start(t, Options{Seeds: []string{wrong.Addr}, MaxAge: shard.MaxAge}).Addr})
		t.Cleanup(func() { c.Close() })
		clients = append(clients, c)
	}
	return cluster.Nodes[0], clients
}

func TestAGatewayThatSharesAWrongClockDistortsNoLifetime(t *testing.T) {
	_, clients := shareAWrongClock(t)
	for _, c := range clients {
		var left time.Duration
		eventually(t, "TTL was answered", func() bool {
			answer := c.TTL(t.Context(), "k")
			left = answer.Val()
			return answer.Err() == nil
		})
		if !near(left, sharedLife) {
			t.Errorf("TTL gave %v", left)
		}
	}
}

func TestAGatewayDoubtsATimeThatOnlyItsOwnMachineHasShown(t *testing.T) {
	c, now := new(clusterClock), clock.Now()
	c.last.Store(c.last.Load().next(now, clock.Wall(), now))
	if !c.disputed() {
		t.Error("it trusted its own machine's clock")
	}
}

func TestAGatewayInDoubtDistortsNoLifetimeWhileThePrimaryIsSilent(t *testing.T) {
	primary, clients := shareAWrongClock(t)
	for _, c := range clients {
		eventually(t, "the key was read", func() bool { return c.Get(t.Context(), "k").Err() == nil })
	}
	primary.Pause()
	defer primary.Resume()
	var asking sync.WaitGroup
	for _, c := range clients {
		asking.Go(func() {
			if left, err := c.TTL(t.Context(), "k").Result(); err == nil && !near(left, sharedLife) {
				t.Errorf("TTL gave %v", left)
			}
		})
	}
	asking.Wait()
}

// restartBesideOneHost kills the third node, and returns the second once it is a member again under the given rules.
func restartBesideOneHost(t *testing.T, cluster *devcluster.Cluster, rules fault.Rules) *devcluster.Node {
	primary := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP})
	defer primary.Close()
	takesWrites := func() bool { return primary.Set(t.Context(), "other", "", 0).Err() == nil }
	cluster.Nodes[2].Kill()
	eventually(t, "two hosts took writes", takesWrites)
	second := cluster.Nodes[1]
	second.Kill()
	if err := errors.Join(second.SetFaults(rules), second.Restart()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it was a member again", takesWrites)
	return second
}
