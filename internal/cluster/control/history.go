package control

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// maxHistoryBytes is a few times what the largest cluster's current values take.
const maxHistoryBytes = 32 << 20

// trimHistory drops old values whenever they take much room, until ctx ends. etcd's
// own compaction counts revisions, and each may hold a whole layout. Past its quota of
// 2 GiB, etcd refuses every swap until someone clears its alarm.
func trimHistory(ctx context.Context, server *etcdserver.EtcdServer) {
	var trimmed int64
	for {
		// Watchers get one interval to take a revision before it goes.
		revision := server.KV().Rev()
		if clock.Sleep(ctx, historyEvery) != nil {
			return
		}
		if revision == trimmed || server.Leader() != server.MemberID() || server.Backend().SizeInUse() < maxHistoryBytes {
			continue
		}
		// After a failure, the next round tries again.
		if _, err := server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision}); err == nil {
			trimmed = revision
		}
	}
}

// pastLimit reports that etcd is full, or finds a request too large. A retry will not help.
func pastLimit(err error) bool {
	return errors.Is(err, rpctypes.ErrNoSpace) || errors.Is(err, rpctypes.ErrRequestTooLarge) ||
		status.Code(err) == codes.ResourceExhausted // gRPC's own limit, a little above etcd's.
}
