package control

import (
	"context"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// leaveNoQuorum reports that half of the voters or more wait in their lobbies. They could join only through a quorum.
func (l lobbyClient) leaveNoQuorum(ctx context.Context, server *etcdserver.EtcdServer) bool {
	voters, waiting := 0, 0
	for _, member := range server.Cluster().Members() {
		if member.IsLearner {
			continue
		}
		if voters++; member.ID != server.MemberID() && l.waits(ctx, hostOf(member.PeerURLs)) {
			waiting++
		}
	}
	return waiting > 0 && 2*waiting >= voters
}

// checkMajority complains while the store can never have a quorum again, until ctx ends. To a node,
// a member in its lobby looks like one that is down, so only those that kept their data can tell it.
func (m Member) checkMajority(ctx context.Context, loss *complaint, server *etcdserver.EtcdServer, config *embed.Config) error {
	others, err := newLobbyClient(config)
	for err == nil && clock.Sleep(ctx, lossEvery) == nil {
		lost := server.Lead() == 0 && server.Term() > 1 && others.leaveNoQuorum(ctx, server)
		if !loss.failing.Swap(lost) && lost {
			m.Logger.Error("start every member with an empty folder, this one too, and run `cascade recover`", "reason", loss.text)
		}
	}
	return err
}
