package control

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestOnlyLargeReadsWaitForATurn(t *testing.T) {
	t.Parallel()
	s, q := planTrio(t), newReadQueue()
	serve(t, s.members[0])
	register(t, s.dial(0), 0, 0)
	q.server.Store(s.servers[0].Load())
	get := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{}}}
	put := &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{}}}
	large := slices.Repeat([]*etcdserverpb.RequestOp{get}, largeRead)
	served := func(within time.Duration, ops ...*etcdserverpb.RequestOp) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		_, err := q.intercept(ctx, &etcdserverpb.TxnRequest{Success: ops}, nil, func(context.Context, any) (any, error) { return nil, nil })
		return err == nil
	}
	for range cap(q.turns) {
		q.turns <- struct{}{}
	}
	if !served(patience, get) || !served(patience, append(large, put)...) {
		t.Error("a small read or a write had to wait")
	}
	if served(hedgeDelay, large...) {
		t.Error("a large read did not wait")
	}
	if <-q.turns; !served(patience, large...) {
		t.Error("a large read did not get the free turn")
	}
}

func TestALargeReadNeedsAQuorum(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.dial(0)
	register(t, c, 0, 1)
	readAll(t, c, largeRead)
	s.stop(1, 2)
	if _, err := c.ReadConfigs(t.Context(), firstShards(largeRead)); err == nil {
		t.Error("one member of three answered")
	}
}

// busyStore answers small transactions at once, and large ones after a whole fleet's.
type busyStore struct {
	etcdserverpb.UnimplementedKVServer
}

func (busyStore) Txn(ctx context.Context, t *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if len(t.Success) >= largeRead {
		if err := clock.Sleep(ctx, 8*time.Second); err != nil {
			return nil, err
		}
	}
	return &etcdserverpb.TxnResponse{Succeeded: true, Responses: slices.Repeat([]*etcdserverpb.ResponseOp{{}}, len(t.Success))}, nil
}

func TestALargeReadKeepsItsPlaceInABusyStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		etcdserverpb.RegisterKVServer(server, busyStore{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		open := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		c := dial(t, Options{Endpoints: []string{"a:1"}, Cluster: "test", Dialer: open})
		_, err := c.ReadConfigs(t.Context(), firstShards(largeRead))
		if err != nil {
			_, err = c.ReadConfigs(t.Context(), firstShards(largeRead))
		}
		must(t, err)
	})
}

func firstShards(count int) (ids []shard.ID) {
	for i := range count {
		ids = append(ids, shard.ID(i))
	}
	return ids
}
