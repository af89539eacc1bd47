package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/cascade-kv/cascade/internal/placement"
)

const testQuota = 16 << 20

var largePut = clientv3.OpPut("other", strings.Repeat("x", testQuota/32))

func smallOutside(t *testing.T, options ...grpc.ServerOption) (c *Client, plan func()) {
	config := plainConfig(t)
	config.QuotaBackendBytes, config.GRPCAdditionalServerOptions = testQuota, options
	_, addr := startPlain(t, config)
	o := Options{Endpoints: []string{addr}}
	return dialLone(t, o), func() {
		background(t, func(ctx context.Context) {
			if err := RunPlanner(ctx, o, &placement.Spec{Nodes: 3, Shards: 1}, quiet); err != nil {
				t.Error(err)
			}
		})
	}
}

// fill fills the store with history.
func fill(t *testing.T, c *Client) {
	eventually(t, func() error {
		if err := c.write(t.Context(), largePut); !errors.Is(err, rpctypes.ErrNoSpace) {
			return fmt.Errorf("a write gave %w", err)
		}
		return nil
	})
}

func TestAnEtcdThatTellsNoQuotaIsAskedForItsMetrics(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "# TYPE etcd_server_quota_backend_bytes gauge\netcd_server_quota_backend_bytes %g\n", float64(testQuota))
	}))
	defer old.Close()
	member := dial(t, Options{Endpoints: []string{old.Listener.Addr().String()}}).pool.current()
	if quota := member.quota(t.Context(), new(etcdserverpb.StatusResponse)); quota != testQuota {
		t.Errorf("the quota is taken for %d", quota)
	}
}

func TestThePlannerDropsAnOutsideEtcdsHistoryAtHalfItsQuota(t *testing.T) {
	t.Parallel()
	c, plan := smallOutside(t)
	plan()
	join(t, c, 0, 1)
	for range 18 {
		eventually(t, func() error { return c.write(t.Context(), largePut) })
	}
	eventually(t, func() error {
		_, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet("other", clientv3.WithRev(2))}})
		if !errors.Is(err, rpctypes.ErrCompacted) {
			return fmt.Errorf("a read of the past gave %w", err)
		}
		return nil
	})
}

func TestThePlannerRelievesAnOutsideEtcdThatIsFull(t *testing.T) {
	t.Parallel()
	var failed atomic.Bool
	failOnce := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
		if info.FullMethod == etcdserverpb.KV_Compact_FullMethodName && !failed.Swap(true) {
			return nil, rpctypes.ErrGRPCTimeout
		}
		return serve(ctx, request)
	}
	c, plan := smallOutside(t, grpc.ChainUnaryInterceptor(failOnce))
	fill(t, c)
	plan()
	register(t, c, 0, 0)
	join(t, c, 0, 3)
	watch(t, c)(3)
}
