package control

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// Sound asks each member for a sign of life, and does not wait. A frozen member keeps its connections, so without
// this Unreached learns of it only from the keepalive. A frugal client asks nothing, so the load follows the groups.
func (c *Client) Sound() {
	for _, e := range c.pool.endpoints {
		if !c.pool.frugal.Load() && e.soundedAt.CompareAndSwap(nil, new(time.Now())) {
			go e.sound()
		}
	}
}

// sound returns on any answer, a refusal too, or when the client is closed. It avoids Check, which is a greeting.
func (e *endpoint) sound() {
	defer e.soundedAt.Store(nil)
	ctx, answered := context.WithCancel(context.Background())
	defer answered()
	retry(ctx, func() {
		_, err := grpc_health_v1.NewHealthClient(e.conn).List(ctx, &grpc_health_v1.HealthListRequest{}, grpc.WaitForReady(true))
		if status.Code(err) != codes.Unavailable {
			answered()
		}
	})
}

func (e *endpoint) silent() bool {
	at := e.soundedAt.Load()
	return at != nil && time.Since(*at) > silentAfter
}
