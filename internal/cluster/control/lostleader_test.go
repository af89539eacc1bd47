package control

import (
	"context"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	etcdtxn "go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cascade-kv/cascade/internal/placement"
)

// A member asks this whenever a read of its own has failed, which every election brings about.
func TestAMemberThatServesReadsAgainIsNotBehind(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	server, roll := s.servers[0].Load(), new(rollCall)
	defer roll.close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for !roll.anyCurrent(ctx, server) || roll.onlyOthersCurrent(t.Context(), server) {
		if ctx.Err() != nil {
			t.Fatal("the member would end its watches")
		}
	}
}

func TestRenewingAWatchOfTheLayoutWritesNothing(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	const marked = "renewing"
	var logged atomic.Int32
	watching, adjust := make(chan struct{}, 1), m.adjust
	m.adjust = func(config *embed.Config) {
		adjust(config)
		config.GRPCAdditionalServerOptions = append(config.GRPCAdditionalServerOptions,
			grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
				if t, ok := request.(*etcdserverpb.TxnRequest); ok && metadata.ValueFromIncomingContext(ctx, marked) != nil && !etcdtxn.IsTxnReadonly(t) {
					logged.Add(1)
				}
				return serve(ctx, request)
			}),
			grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
				if metadata.ValueFromIncomingContext(stream.Context(), marked) != nil {
					signal(watching)
				}
				return serve(service, stream)
			}))
	}
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 3)
	for _, have := range []*placement.Layout{watch(t, c)(3), nil} {
		stop := background(t, func(ctx context.Context) {
			c.WatchLayout(metadata.AppendToOutgoingContext(ctx, marked, "yes"), have, func(*placement.Layout) {})
		})
		<-watching
		stop()
	}
	if logged.Load() > 0 {
		t.Errorf("two watches put %d entries into the store's log", logged.Load())
	}
}
