package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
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

const largeKey = keyPrefix + "large"

var largePut = clientv3.OpPut(largeKey, strings.Repeat("x", testQuota/32))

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
		_, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet(largeKey, clientv3.WithRev(2))}})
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

// Before 3.6, an etcd that is full refuses even the transactions that only read.
func TestThePlannerRelievesAnOldEtcdThatTakesNoTransaction(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	old := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
		if info.FullMethod == etcdserverpb.Maintenance_Defragment_FullMethodName {
			full.Store(false)
		} else if info.FullMethod == etcdserverpb.KV_Txn_FullMethodName && full.Load() {
			return nil, rpctypes.ErrGRPCNoSpace
		}
		return serve(ctx, request)
	}
	c, plan := smallOutside(t, grpc.ChainUnaryInterceptor(old))
	fill(t, c)
	full.Store(true)
	plan()
	eventually(t, func() error { return c.write(t.Context(), largePut) })
}

// Each write is a revision, and they are more than one look takes in.
func TestThePlannerLeavesOtherProgramsTheirHistory(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string][]clientv3.Op{
		"a key below Cascade's": {clientv3.OpPut("/apps/k", "old"), clientv3.OpPut("/apps/k", "new")},
		"a key above Cascade's": {clientv3.OpPut("other", "old"), clientv3.OpPut("other", "new")},
		"a key that is gone":    {clientv3.OpPut("other", "old"), clientv3.OpDelete("other")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := smallOutside(t)
			for _, write := range append(writes, slices.Repeat([]clientv3.Op{clientv3.OpPut(largeKey, "")}, 2*revisionsAtOnce)...) {
				eventually(t, func() error { return c.write(t.Context(), write) })
			}
			for range 18 {
				eventually(t, func() error { return c.write(t.Context(), largePut) })
			}
			said := make(logLines, 16)
			background(t, func(ctx context.Context) { c.keepWithinQuota(ctx, slog.New(slog.NewTextHandler(said, nil))) })
			for _, want := range []string{"half of its quota", "out of space"} {
				eventually(t, func() error {
					past, err := c.pool.commit(t.Context(), txn{then: []clientv3.Op{clientv3.OpGet(string(writes[0].KeyBytes()), clientv3.WithRev(2))}})
					if errors.Is(err, rpctypes.ErrCompacted) || err == nil && string(valueOf(past.Responses[0])) != "old" {
						t.Fatalf("the other program's first value gave %v, %v", past, err)
					}
					return errors.Join(err, said.next(want, errShared.Error()))
				})
				fill(t, c)
			}
		})
	}
}

func TestThePlannerCompactsAgainOnceTheOthersHistoryIsGone(t *testing.T) {
	t.Parallel()
	c, _ := smallOutside(t)
	for _, write := range []clientv3.Op{clientv3.OpPut("other", ""), clientv3.OpDelete("other"), largePut, largePut, largePut} {
		eventually(t, func() error { return c.write(t.Context(), write) })
	}
	history := ownHistory{client: c, log: quiet}
	eventually(t, func() error {
		if err := history.drop(t.Context(), 6); !errors.Is(err, errShared) {
			return fmt.Errorf("a shared history gave %w", err)
		}
		return nil
	})
	eventually(t, func() error { return c.compact(t.Context(), 4) })
	eventually(t, func() error { return history.drop(t.Context(), 6) })
	if err := history.look(t.Context(), 5, 1); !compacted(err) {
		t.Errorf("a read of the past gave %v", err)
	}
}

// logLines drops those that it has no room for.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

// next takes a line, which must have each of the parts.
func (l logLines) next(parts ...string) error {
	select {
	case line := <-l:
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
			return nil
		}
	default:
	}
	return fmt.Errorf("no line has %q", parts)
}
