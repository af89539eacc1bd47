package control

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

type pausableStore struct {
	etcdserverpb.UnimplementedKVServer
	paused atomic.Bool
}

func (s *pausableStore) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if s.paused.Load() {
		<-ctx.Done()
	}
	return &etcdserverpb.TxnResponse{}, ctx.Err()
}

func TestCallsGoToTheNearestMemberThatAnswers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const far, near = "far:1", "near:1"
		stores, listeners := map[string]*pausableStore{far: {}, near: {}}, map[string]*bufconn.Listener{}
		for addr, store := range stores {
			listener, server := bufconn.Listen(1<<16), grpc.NewServer()
			listeners[addr] = listener
			etcdserverpb.RegisterKVServer(server, store)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
		}
		nearStarts := time.Now().Add(time.Second)
		p, err := newPool(Options{Endpoints: []string{far, near}, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == far {
				time.Sleep(3 * nearerBy)
			} else if time.Now().Before(nearStarts) {
				return nil, net.ErrClosed
			}
			return listeners[addr].DialContext(ctx)
		}})
		must(t, err)
		defer p.close()
		for _, step := range []struct {
			after  time.Duration
			paused bool
			want   string
		}{{0, false, far}, {2 * passedOverFor, false, near}, {0, true, far}, {0, false, far}, {passedOverFor, false, near}} {
			time.Sleep(step.after)
			stores[near].paused.Store(step.paused)
			if _, err := p.commit(t.Context(), txn{}); err != nil || p.current().addr() != step.want {
				t.Fatalf("%+v: calls go to %s: %v", step, p.current().addr(), err)
			}
		}
	})
}
