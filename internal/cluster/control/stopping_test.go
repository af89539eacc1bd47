package control

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Each node opens its silent stream again as soon as it ends.
func TestASecureMemberStopsWhileStreamsKeepComing(t *testing.T) {
	t.Parallel()
	master, m := authtest.Init(t), newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	m.Credentials = master.Server(auth.Control)
	stop := serve(t, m)
	o := Options{Endpoints: []string{m.Listen}, Credentials: authtest.Load(t, master.Server(auth.Node))}
	const clients, streams = 8, 1000
	var opened atomic.Int32
	for range clients {
		c := dialLone(t, o)
		clusterOf(t, c)
		health := grpc_health_v1.NewHealthClient(c.pool.current().conn)
		for range streams / clients {
			background(t, func(ctx context.Context) {
				for first := true; ctx.Err() == nil; first = false {
					stream, err := health.Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
					if err != nil {
						_ = clock.Sleep(ctx, maxRetry)
					}
					for err == nil {
						if _, err = stream.Recv(); first {
							opened.Add(1)
						}
					}
				}
			})
		}
	}
	eventually(t, func() error {
		if opened.Load() < streams {
			return errors.New("the streams are not open")
		}
		return nil
	})
	stopped := make(chan struct{})
	go func() { stop(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(patience):
		t.Error("the member has not stopped")
	}
}
