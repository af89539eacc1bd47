package control

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const cohortTakes = 2 * hedgeDelay

// cohortStore answers a small transaction at once, and counts the large ones. Every member's address leads to it.
type cohortStore struct {
	etcdserverpb.UnimplementedKVServer
	large atomic.Int32
}

func (s *cohortStore) Txn(ctx context.Context, t *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if len(t.Success) >= largeRead {
		s.large.Add(1)
		if err := clock.Sleep(ctx, cohortTakes); err != nil {
			return nil, err
		}
	}
	return &etcdserverpb.TxnResponse{Succeeded: true, Responses: slices.Repeat([]*etcdserverpb.ResponseOp{{}}, len(t.Success))}, nil
}

// withCohortStore runs a test in virtual time, with a client that has just had an answer.
func withCohortStore(t *testing.T, test func(*testing.T, *cohortStore, *Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, listener, server := new(cohortStore), bufconn.Listen(1<<16), grpc.NewServer()
		etcdserverpb.RegisterKVServer(server, store)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		open := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
		c := dial(t, Options{Endpoints: []string{"a:1", "b:1", "c:1"}, Cluster: "test", Dialer: open})
		synctest.Wait()
		readAll(t, c, 1)
		test(t, store, c)
	})
}

func TestACohortsCallIsNotCopiedWhileItsMemberIsOnlySlow(t *testing.T) {
	withCohortStore(t, func(t *testing.T, store *cohortStore, c *Client) {
		readAll(t, c, 86)
		if copies := store.large.Load(); copies != 1 {
			t.Errorf("the store got %d copies", copies)
		}
	})
}

func TestTheWatermarksOfALargeCohortTakeOneTrip(t *testing.T) {
	withCohortStore(t, func(t *testing.T, _ *cohortStore, c *Client) {
		var marks []Watermark
		for _, id := range firstShards(maxTxnsInFlight * maxTxnShards) {
			marks = append(marks, Watermark{Shard: id})
		}
		began := time.Now()
		held, err := c.RaiseWatermarks(t.Context(), marks)
		if took := time.Since(began); err != nil || took != cohortTakes || !slices.Equal(held, marks) {
			t.Errorf("%d watermarks took %v: %v", len(held), took, err)
		}
	})
}
