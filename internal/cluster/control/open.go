package control

import (
	"context"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
)

// A stopping etcd closes its files while it still serves calls, and a read that then begins panics.

// whileOpen keeps etcd from closing its files during a read. It returns zero if ctx ends or the member stops first.
func whileOpen[T any](ctx context.Context, server *etcdserver.EtcdServer, read func() T) (result T) {
	found := make(chan T, 1)
	server.GoAttach(func() { found <- read() })
	select {
	case result = <-found:
	case <-server.StoppingNotify():
	case <-ctx.Done():
	}
	return result
}

// openGuard serves each call that reads etcd's files through whileOpen.
type openGuard struct {
	server atomic.Pointer[etcdserver.EtcdServer]
}

func (g *openGuard) intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	server := g.server.Load()
	if server == nil || !strings.HasPrefix(info.FullMethod, kvService) && info.FullMethod != etcdserverpb.Maintenance_Status_FullMethodName {
		return serve(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // Otherwise a call that waits for Raft would hold up the stop.
	type result struct {
		reply any
		err   error
	}
	switch served := whileOpen(ctx, server, func() *result { reply, err := serve(ctx, request); return &result{reply, err} }); {
	case served != nil:
		return served.reply, served.err
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	return nil, rpctypes.ErrGRPCStopped
}
