package control

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
)

// Raft keeps a leader for as long as its heartbeats arrive, and they take another connection than its entries.
// Here, as in rule S16, only progress renews the role.

// stallWatch is signalled by each slow write.
type stallWatch chan struct{}

func newStallWatch() stallWatch { return make(stallWatch, 1) }

func (w stallWatch) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if t, isTxn := request.(*etcdserverpb.TxnRequest); isTxn && slices.ContainsFunc(t.Success, countsSwap) {
		defer w.timeWrite().Stop()
	}
	return serve(ctx, request)
}

// timeWrite returns a timer to stop when the write ends.
func (w stallWatch) timeWrite() *time.Timer { return time.AfterFunc(slowWrite, func() { signal(w) }) }

// run stands for election whenever the leader has stalled, until ctx ends.
func (w stallWatch) run(ctx context.Context, server *etcdserver.EtcdServer, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w:
		}
		self, leader, term := uint64(server.MemberID()), server.Lead(), server.Term()
		if leader == 0 || leader == self || server.IsLearner() || !onlyHeartbeatsPass(ctx, server) || server.Term() != term {
			continue
		}
		// The leader would send this in a handover, but only once its entries had arrived.
		handover := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &leader, To: &self, Term: &term}
		if server.Process(ctx, handover) == nil {
			log.Warn("the leader of the control store answers, and commits nothing, so this member stands for election; check the leader's network")
		}
	}
}

// onlyHeartbeatsPass reports that nothing commits, while reads work. Slow disks, or a fault
// of this member's own, would hold up the read too.
func onlyHeartbeatsPass(ctx context.Context, server *etcdserver.EtcdServer) bool {
	committed := server.CommittedIndex()
	write, cancel := context.WithTimeout(ctx, leaderTurn+rand.N(leaderTurn)) // Two at once would split the vote.
	defer cancel()
	_, err := server.DeleteRange(write, &etcdserverpb.DeleteRangeRequest{Key: []byte(invitePrefix)})
	if err == nil || write.Err() == nil {
		return false
	}
	read, cancel := context.WithTimeout(ctx, slowWrite)
	defer cancel()
	return isCurrent(read, server) && server.CommittedIndex() == committed
}
