package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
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
		eventually(t, "TTL was right", func() bool { return (c.TTL(t.Context(), "k").Val() - life).Abs() < 10*time.Minute })
	}
}

func TestAGatewayThatSharesAWrongClockDistortsNoLifetime(t *testing.T) {
	bug := knownbug.Sometimes(t, "gateway-shares-a-wrong-clock", "an hour short")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Faults: true})
	// The cluster's clocks go back, so that this process's is the wrong one.
	const life, behind = 3 * time.Hour, time.Hour
	for _, n := range cluster.Nodes {
		if err := n.SetFaults(fault.Rules{WallOffset: -behind}); err != nil {
			t.Fatal(err)
		}
	}
	primary := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP})
	defer primary.Close()
	near := func(got, want time.Duration) bool { return (got - want).Abs() < 10*time.Minute }
	eventually(t, "a key got its life by those clocks", func() bool {
		err := primary.Set(t.Context(), "k", "v", life).Err()
		end := time.Unix(0, int64(primary.ExpireTime(t.Context(), "k").Val()))
		return err == nil && near(time.Until(end), life-behind)
	})
	wrong := restartBesideOneHost(t, cluster, fault.Rules{})
	for range 8 { // Each draws the node that it asks.
		c := redis.NewClient(&redis.Options{Addr: start(t, Options{Seeds: []string{wrong.Addr}}).Addr})
		defer c.Close()
		var left time.Duration
		eventually(t, "TTL was answered", func() bool {
			answer := c.TTL(t.Context(), "k")
			left = answer.Val()
			return answer.Err() == nil
		})
		if near(left, life-behind) {
			bug.Errorf("TTL gave %v, which is an hour short", left)
		} else if !near(left, life) {
			t.Errorf("TTL gave %v", left)
		}
	}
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
