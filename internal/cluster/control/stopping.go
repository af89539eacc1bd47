package control

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// closingTime ends a member's calls. etcd's Close would wait several seconds for the nodes' watches.
// Under TLS, gRPC goes on taking calls while it stops, and waits for those too, so they are refused here.
type closingTime struct {
	server atomic.Pointer[grpc.Server]
	begun  atomic.Bool
}

func (c *closingTime) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if c.begun.Load() {
		return nil, rpctypes.ErrGRPCStopped
	}
	return serve(ctx, request)
}

func (c *closingTime) interceptStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
	if c.begun.Load() {
		return rpctypes.ErrGRPCStopped
	}
	return serve(service, stream)
}

func (c *closingTime) endCalls() {
	c.begun.Store(true)
	server, ended := c.server.Load(), make(chan struct{})
	if server == nil {
		return
	}
	go func() { server.Stop(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(callsPatience):
	}
}
