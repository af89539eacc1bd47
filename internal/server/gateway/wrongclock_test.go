package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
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
	takesWrites := func() bool { return primary.Set(t.Context(), "other", "", 0).Err() == nil }
	cluster.Nodes[2].Kill()
	eventually(t, "two hosts took writes", takesWrites)
	wrong := cluster.Nodes[1]
	wrong.Kill()
	if err := errors.Join(wrong.SetFaults(fault.Rules{WallOffset: time.Hour}), wrong.Restart()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it was a member again", takesWrites)
	for range 8 { // Each draws the node that it asks.
		c := redis.NewClient(&redis.Options{Addr: start(t, Options{Seeds: []string{wrong.Addr}}).Addr})
		defer c.Close()
		eventually(t, "TTL was right", func() bool { return (c.TTL(t.Context(), "k").Val() - life).Abs() < 10*time.Minute })
	}
}
