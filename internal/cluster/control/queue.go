package control

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// largeRead is more gets than any call has but one for a node's configs.
const largeRead = 16

// readQueue serves large reads in turn, and lets all else pass them. etcd starts every read at once, so
// in a fleet's start all would finish late, and pings and swaps with them. One whose caller has left costs nothing.
type readQueue struct {
	server atomic.Pointer[etcdserver.EtcdServer]
	turns  chan struct{}
}

func newReadQueue() *readQueue { return &readQueue{turns: make(chan struct{}, runtime.GOMAXPROCS(0))} }

func (q *readQueue) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	t, _ := request.(*etcdserverpb.TxnRequest)
	ops, server := slices.Concat(t.GetSuccess(), t.GetFailure()), q.server.Load()
	writes := func(op *etcdserverpb.RequestOp) bool { return op.GetRequestRange() == nil }
	if server == nil || len(ops) < largeRead || slices.ContainsFunc(ops, writes) {
		return serve(ctx, request)
	}
	// This is how etcd makes a read linearizable. It waits for the leader, so it takes no turn.
	if err := server.LinearizableReadNotify(ctx); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	for _, op := range ops {
		op.GetRequestRange().Serializable = true
	}
	select {
	case q.turns <- struct{}{}:
		defer func() { <-q.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	runtime.Gosched() // Its predecessor has woken it ahead of all that waits for the processor.
	return serve(ctx, request)
}
