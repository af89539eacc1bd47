package control

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/placement"
)

// The client is as "members add" and then "members remove" leave it. The member that it was given is gone, and it has learned the new one.
func TestAStoreThatHasMovedIsNotCalledLost(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "moved-control-store-is-called-lost", "counts as cut off")
	m, c, _ := placed(t, 1)
	const removed = "127.0.0.1:1"
	l := dialLearner(t, clusterOf(t, c), Learned{Given: []string{removed}, Added: []string{m.Listen}}, removed)
	eventually(t, func() error { return l.write(t.Context(), clientv3.OpPut("k", "")) })
	if addrs, cut := l.Unreached(); cut {
		bug.Errorf("a client that can write counts as cut off, for lack of %v", addrs)
	}
}

func TestARebuiltStoreKeepsTheClustersNumberOfShards(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "rebuilt-store-remembers-the-default-shards", "remembers 256 shards")
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 16, AnyShards: true})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 3)
	watch(t, c)(3)
	guess := placement.Spec{Nodes: 3, Shards: 256}.WithDefaults() // What a planner without --shards puts in an emptied store.
	must(t, c.write(t.Context(), clientv3.OpPut(specKey, marshal(guess))))
	layout, rebuilt := rebuild(t, c)
	reply, err := c.at(rebuilt).guarded(t.Context(), clientv3.OpGet(specKey))
	must(t, err)
	var stored placement.Spec
	must(t, json.Unmarshal(valueOf(reply.Responses[0]), &stored))
	if stored.Shards != layout.Shards() {
		bug.Errorf("the store remembers %d shards for a cluster of %d", stored.Shards, layout.Shards())
	}
}

// After a loss of all power, thousands of followers do this at once.
func TestAFollowerConnectsOnceToAStoreThatHasRestarted(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "followers-swamp-the-restarted-store", `opened \d+ connections`)
	var opened atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		etcdserverpb.RegisterKVServer(server, new(pausableStore))
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		started := time.Now().Add(5 * time.Second)
		open := func(ctx context.Context, _ string) (net.Conn, error) {
			if time.Now().Before(started) {
				return nil, errors.New("the store is down")
			}
			opened.Add(1)
			return listener.DialContext(ctx)
		}
		c := dial(t, Options{Endpoints: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}, Dialer: open, Frugal: true})
		if _, err := c.pool.queue(t.Context(), txn{}); err == nil {
			t.Fatal("the store answered before its start")
		}
		time.Sleep(time.Minute)
		_, err := c.pool.queue(t.Context(), txn{})
		must(t, err)
	})
	if n := opened.Load(); n > 1 {
		bug.Errorf("one follower opened %d connections", n)
	}
}
