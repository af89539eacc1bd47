package control

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// slowStore answers every transaction, but later than callTimeout.
type slowStore struct {
	etcdserverpb.UnimplementedKVServer
	asked atomic.Int32
}

func (s *slowStore) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	s.asked.Add(1)
	select {
	case <-time.After(callTimeout + hedgeDelay):
		return &etcdserverpb.TxnResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestQueuedCallsOutwaitABusyStoreAndSpareItCopies(t *testing.T) {
	t.Parallel()
	store, server := new(slowStore), grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, store)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	addr := listener.Addr().String()
	p, err := newPool(Options{Endpoints: []string{addr, addr, addr, addr, addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for tries := 0; ; tries++ {
		store.asked.Store(0)
		if _, err := p.queue(t.Context(), txn{}); err == nil {
			break
		} else if tries == maxStrain {
			t.Fatal(err)
		}
	}
	if copies := store.asked.Load(); copies > 2 {
		t.Errorf("the call that was answered went to %d members", copies)
	}
}
