package control

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/test/bufconn"
)

func TestAFrugalClientKeepsOneConnectionAndStillGetsPastMembersThatFail(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		addrs := []string{"a:1", "b:1", "c:1", "d:1", "e:1"}
		stores, listeners, servers := map[string]*pausableStore{}, map[string]*bufconn.Listener{}, map[string]*grpc.Server{}
		for _, addr := range addrs {
			store, listener, server := new(pausableStore), bufconn.Listen(1<<16), grpc.NewServer()
			stores[addr], listeners[addr], servers[addr] = store, listener, server
			etcdserverpb.RegisterKVServer(server, store)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
		}
		open := func(ctx context.Context, addr string) (net.Conn, error) { return listeners[addr].DialContext(ctx) }
		c := dial(t, Options{Endpoints: addrs, Dialer: open, Frugal: true})
		callAndKeep := func(want int) {
			t.Helper()
			_, err := c.pool.queue(t.Context(), txn{})
			must(t, err)
			time.Sleep(time.Minute)
			connected := 0
			for _, e := range c.pool.all() {
				if e.conn.GetState() == connectivity.Ready {
					connected++
				}
			}
			if connected != want {
				t.Fatalf("it keeps %d connections, want %d", connected, want)
			}
		}
		callAndKeep(1)
		stores[c.pool.current().addr()].paused.Store(true)
		callAndKeep(1)
		servers[c.pool.current().addr()].Stop()
		callAndKeep(1)
		c.SetFrugal(false)
		callAndKeep(len(addrs) - 1)
		c.SetFrugal(true)
		callAndKeep(1)
	})
}

// Thousands of followers do this at once.
func TestAFollowerDialsADeadStoreSeldom(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	members := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}
	c := dial(t, Options{Endpoints: members, Frugal: true, Dialer: func(context.Context, string) (net.Conn, error) {
		dials.Add(1)
		return nil, errors.New("the store is down")
	}})
	began := time.Now()
	for range 5 {
		if _, err := c.StoreState(t.Context()); err == nil {
			t.Fatal("the store answered")
		}
		time.Sleep(time.Second)
	}
	if rate := float64(dials.Load()) / time.Since(began).Seconds(); rate > 3 {
		t.Errorf("it made %.0f dials a second", rate)
	}
}
