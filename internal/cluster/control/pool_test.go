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
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/test/bufconn"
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
	synctest.Test(t, func(t *testing.T) {
		store, listener, server := new(slowStore), bufconn.Listen(1<<16), grpc.NewServer()
		etcdserverpb.RegisterKVServer(server, store)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		open := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		p, err := newPool(Options{Endpoints: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}, Dialer: open})
		must(t, err)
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
	})
}

func TestAnAbsentStoreIsDialledSeldomUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dials := make(chan string, 1000)
		members := []string{"a:1", "b:1", "c:1", "d:1", "e:1"}
		p, err := newPool(Options{Endpoints: members, Dialer: func(_ context.Context, addr string) (net.Conn, error) {
			dials <- addr
			return nil, errors.New("refused")
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.close()
		want := func(within time.Duration, count, distinct int) {
			t.Helper()
			time.Sleep(within)
			synctest.Wait()
			got, seen := len(dials), map[string]bool{}
			for range got {
				seen[<-dials] = true
			}
			if got > count || len(seen) < distinct {
				t.Fatalf("%d dials of %d members in %v, want at most %d of at least %d", got, len(seen), within, count, distinct)
			}
		}
		want(0, len(members), len(members))
		for range 10 {
			want(VouchGrace, 4, len(members)/2+1)
		}
		if _, err := p.commit(t.Context(), txn{}); err == nil {
			t.Fatal("an absent store answered")
		}
		want(minRedial, len(members), len(members))
		want(eagerFor+maxRedial, cap(dials), len(members))
		want(time.Minute, int(time.Minute/idleRedial)+1, len(members))
	})
}

func TestAMemberThatNeverGreetsIsLeftLaterEachTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		dialled := make(chan time.Time)
		p, err := newPool(Options{Endpoints: []string{"a:1"}, Dialer: func(context.Context, string) (net.Conn, error) {
			socket, _ := net.Pipe()
			dialled <- time.Now()
			return socket, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer p.close()
		last := <-dialled
		for _, strain := range []int{0, 1, 2, 2} {
			next, patience := <-dialled, connectTimeout<<strain
			if waited := next.Sub(last); waited < patience || waited > patience+idleRedial {
				t.Fatalf("dialled again after %v, want %v", waited, patience)
			}
			if last = next; p.current().conn.GetState() != connectivity.TransientFailure {
				t.Fatal("the member does not count as failing")
			}
		}
	})
}

// mutedConn drops what it is given once muted is set.
type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutedConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAStockEtcdThatHangsIsNoticedAsSoonAfterAnIdleHour(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		server := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}))
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		var dials atomic.Int32
		var muted atomic.Bool
		p, err := newPool(Options{Endpoints: []string{"a:1"}, Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			socket, err := listener.DialContext(ctx)
			return mutedConn{socket, &muted}, err
		}})
		must(t, err)
		defer p.close()
		if time.Sleep(time.Hour); dials.Load() != 1 {
			t.Errorf("the member hung up %d times", dials.Load()-1)
		}
		before := dials.Load()
		muted.Store(true)
		if time.Sleep(keepaliveEvery + keepaliveTimeout + time.Second); dials.Load() == before {
			t.Error("the silent member was not noticed")
		}
	})
}
