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

// openingStore answers once it is open.
type openingStore struct {
	etcdserverpb.UnimplementedKVServer
	opensAt time.Time
}

func (s *openingStore) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	select {
	case <-time.After(max(time.Until(s.opensAt), hedgeDelay/2)):
		return &etcdserverpb.TxnResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// nearAndFar returns a pool of two members. The nearer one opens a little later than the other.
func nearAndFar(t *testing.T, opensIn time.Duration) *pool {
	near, far := &openingStore{opensAt: time.Now().Add(opensIn + hedgeDelay/2)}, &openingStore{opensAt: time.Now().Add(opensIn)}
	listeners := map[string]*bufconn.Listener{"near:1": serveStore(t, near), "far:1": serveStore(t, far)}
	p, err := newPool(Options{Endpoints: []string{"near:1", "far:1"}, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		if time.Sleep(time.Millisecond); addr == "far:1" {
			time.Sleep(2 * nearerBy)
		}
		return listeners[addr].DialContext(ctx)
	}})
	must(t, err)
	t.Cleanup(p.close)
	return p
}

func TestCallsReturnToTheNearestMemberOnceTheStoreHasOpened(t *testing.T) {
	t.Parallel()
	for _, opensIn := range []time.Duration{callTimeout / 2, 2 * callTimeout} {
		synctest.Test(t, func(t *testing.T) {
			p := nearAndFar(t, opensIn)
			for err := errNoAnswer; err != nil; {
				_, err = p.queue(t.Context(), txn{})
			}
			if next := p.preferNearest().addr(); next != "near:1" || !p.mayAwait() {
				t.Errorf("after an election of %v, calls go to %s, with strain %d", opensIn, next, p.strain.Load())
			}
		})
	}
}

func TestACallThatItsCallerEndsCountsAgainstNoMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := nearAndFar(t, 0)
		_, err := p.commit(t.Context(), txn{})
		must(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(hedgeDelay/4, cancel)
		if _, err := p.commit(ctx, txn{}); err == nil {
			t.Fatal("the call outlasted its caller")
		}
		if next := p.preferNearest().addr(); next != "near:1" {
			t.Errorf("calls go to %s", next)
		}
	})
}

// queuedStore answers each call after the same time, and counts them.
type queuedStore struct {
	etcdserverpb.UnimplementedKVServer
	asked atomic.Int32
}

func (s *queuedStore) Txn(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	s.asked.Add(1)
	time.Sleep(callTimeout + hedgeDelay/2)
	return &etcdserverpb.TxnResponse{}, nil
}

func TestAStoreThatHasJustAnsweredSlowlyGetsAsLongForTheNextCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := new(queuedStore)
		listener := serveStore(t, store)
		p, err := newPool(Options{Endpoints: []string{"a:1", "b:1", "c:1"}, Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
			return listener.DialContext(ctx)
		}})
		must(t, err)
		defer p.close()
		copies := func() int32 {
			store.asked.Store(0)
			_, err := p.await(t.Context(), txn{})
			must(t, err)
			return store.asked.Load()
		}
		if first, next := copies(), copies(); first != 3 || next != 1 {
			t.Errorf("the first call went to %d members, and the next to %d", first, next)
		}
		if patience := (&Client{pool: p}).SwapPatience(); patience <= SwapRepeat {
			t.Errorf("a swap would be repeated after %v", patience)
		}
		time.Sleep(callTimeout)
		if later := copies(); later != 3 {
			t.Errorf("after a pause, a call went to %d members", later)
		}
		time.Sleep(2 * callTimeout) // For the copies that have lost.
	})
}

func serveStore(t *testing.T, store etcdserverpb.KVServer) *bufconn.Listener {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, store)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener
}
