package control

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

var errNotAlone = errors.New("members of a running control store call this one's peer address, so it founds no store of its own; " +
	"list them all in --members, or stop them")

// refuseSecondStore is for a member that has just founded a store by itself. If its command line
// dates from before other members were added, those still dial it ten times a second. It then
// gives the new store up, unless shards have been placed in that. It returns nil once ctx ends.
func (m Member) refuseSecondStore(ctx context.Context, server *etcdserver.EtcdServer) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.strangers:
	}
	var placed bool
	untilDone(ctx, server, callTimeout, func(call context.Context) bool {
		found, err := server.Range(call, &etcdserverpb.RangeRequest{Key: []byte(layoutKey), CountOnly: true})
		placed = found.GetCount() > 0
		return err == nil
	})
	if placed || ctx.Err() != nil {
		<-ctx.Done()
		return nil
	}
	return errors.Join(errNotAlone, m.distrust())
}
