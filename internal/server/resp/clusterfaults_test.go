//go:build compat

package resp

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// runBusyGoRedis is busy.js for go-redis.
func (s *service) runBusyGoRedis(ctx context.Context, addr string) {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, ReadOnly: true})
	defer cluster.Close()
	serve := func(key string, count int) error {
		if _, err := cluster.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, key, count, 0).Err() }); err != nil {
			return err
		}
		token, err := cluster.Do(ctx, "CS.TOKEN", key).Text()
		if err == nil {
			err = cluster.Do(ctx, "CS.RESUME", token).Err()
		}
		if err != nil {
			return err
		}
		got, err := cluster.Get(ctx, key).Int()
		if err == nil && got != count {
			s.end(fmt.Errorf("%s is %d after a write of %d", key, got, count))
		}
		return err
	}
	for count := 1; ctx.Err() == nil; count++ {
		var users errgroup.Group
		for i := range 24 {
			users.Go(func() error { return serve(fmt.Sprintf("{%d}:%s:%d", i*7919, s.name, count), count) })
		}
		outcome := make(chan error, 1)
		go func() { outcome <- users.Wait() }()
		select {
		case err := <-outcome:
			if err != nil {
				s.note(err.Error())
			} else {
				s.note("ok")
			}
		case <-time.After(2 * time.Second): // Users whose requests hang send others.
		}
	}
}

// wantOutliving starts a busy service on each library, and requires that all get over a fault.
func wantOutliving(t *testing.T, seed string, strike func()) {
	services := []*service{{name: "redis-py"}, {name: "ioredis"}, {name: "node-redis"}, {name: "go-redis"}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { services[0].runTool(t, *python, "busy.py", portOf(seed), services[0].name) })
	running.Go(func() { services[1].runTool(t, "node", "busy.js", portOf(seed), services[1].name) })
	running.Go(func() { services[2].runTool(t, "node", "busy.js", portOf(seed), services[2].name) })
	running.Go(func() { services[3].runBusyGoRedis(t.Context(), seed) })
	for _, s := range services {
		s.wantWorking(t, "at first", 0)
	}
	strike()
	for _, s := range services {
		s.wantWorking(t, "after the fault", math.MaxInt)
	}
}

// silenceOwner pauses a follower that owns a shard. To its clients that is a machine without
// power, which sends no answer and no reset.
func silenceOwner(t *testing.T, cluster *devcluster.Cluster) *devcluster.Node {
	owners, followers := dial(t, cluster.Nodes[0].RESP).do("CLUSTER NODES"), cluster.Nodes[3:]
	victim := followers[slices.IndexFunc(followers, func(n *devcluster.Node) bool { return ownsSlots(owners, n.Addr) })]
	victim.Pause()
	t.Cleanup(victim.Kill)
	return victim
}

func TestClusterClientsLeaveASilentOwner(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: testShards})
	wantOutliving(t, cluster.Nodes[0].RESP, func() { silenceOwner(t, cluster) })
}

func TestClusterClientsLeaveAnOwnerThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := newRegion(t, Options{})
	wantOutliving(t, r.addr, func() { r.cutOff(t, true) })
}

func TestAClusterClientThatOnlyWritesLeavesASilentOwner(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "silent-owner-keeps-cluster-clients", "has not written every key")
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Shards: testShards})
	s := &service{name: "ioredis"}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { s.runTool(t, "node", "busy.js", portOf(cluster.Nodes[0].RESP), s.name, "writes") })
	s.wantWorking(t, "at first", 0)
	victim := silenceOwner(t, cluster)
	passes := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.passes
	}
	before := passes()
	if time.Sleep(10 * time.Second); passes() < before+2 {
		bug.Error("the client has not written every key for 10 s")
	}
	victim.Kill() // As when TCP gives up.
	s.wantWorking(t, "once its connection has ended", math.MaxInt)
}
