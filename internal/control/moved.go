package control

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/clock"
)

// followMove compares --members with the addresses in the folder, which are all that etcd uses.
//
// Changing one takes a quorum, which members that have moved together cannot form. So if this
// member and most others have new addresses, it writes those into its folder before etcd starts.
// A list that is merely out of date never does that, since it has this member where it was.
// A member that stayed writes the addresses that it has heard from the others.
func (m Member) followMove(config *embed.Config) {
	db := m.data("snap", "db")
	if _, err := os.Stat(db); err != nil {
		return // etcd makes a new one, or says what is wrong.
	}
	log := zap.NewNop()
	files := backend.NewDefaultBackend(log, db)
	defer files.Close()
	records := schema.NewMembershipBackend(log, files)
	records.MustCreateBackendBuckets()
	stored, _ := records.MustReadMembersFromBackend()
	var moved []*membership.Member
	for _, member := range stored {
		if peer, heard := m.heard[member.ID]; heard {
			member.PeerURLs = []string{peer}
			records.MustSaveMemberToBackend(member)
			m.Logger.Info("a control member has moved", "member", member.Name, "to", hostOf(member.PeerURLs))
		}
		for listed := range strings.SplitSeq(config.InitialCluster, ",") {
			if name, peer, _ := strings.Cut(listed, "="); name == member.Name && !slices.Contains(member.PeerURLs, peer) {
				member.PeerURLs, moved = []string{peer}, append(moved, member)
			}
		}
	}
	together := 2*len(moved) > len(stored) && slices.ContainsFunc(moved, func(member *membership.Member) bool { return member.Name == config.Name })
	for _, member := range moved {
		name, addr := member.Name, hostOf(member.PeerURLs)
		if together {
			records.MustSaveMemberToBackend(member)
			m.Logger.Info("a control member has moved", "member", name, "to", addr)
		} else {
			m.Logger.Warn(fmt.Sprintf("the control store has %s at another address than this member was given; correct --members or, if it has moved, "+
				"run `cascade control members replace %s %s=%s` and start it with an empty folder", name, name, name, addr))
		}
	}
}

// movedError has the new peer addresses of other members. etcd takes them only at its start: a change
// through Raft would be replayed at each later one, and so undo the next move.
type movedError map[types.ID]string

func (movedError) Error() string { return "other control members have moved" }

// awaitMoves returns a movedError once most members agree on an address that this one does not have, or nil when ctx ends.
func (r *rollCall) awaitMoves(ctx context.Context, server *etcdserver.EtcdServer) error {
	for clock.Sleep(ctx, explainEvery) == nil {
		// While they have this member elsewhere, it is the one that has moved, and they are yet to follow.
		if moved := r.disputed(ctx, server); len(moved) > 0 && moved[server.MemberID()] == "" {
			return moved
		}
	}
	return nil
}

func (r *rollCall) disputed(ctx context.Context, server *etcdserver.EtcdServer) movedError {
	type address struct {
		id   types.ID
		peer string
	}
	votes, moved := map[address]int{}, movedError{}
	others, needed := r.connect(server)
	for _, other := range others {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		list, err := other.raft().MemberList(call, &etcdserverpb.MemberListRequest{})
		if cancel(); err != nil || types.ID(list.Header.ClusterId) != server.Cluster().ID() {
			continue
		}
		for _, theirs := range list.Members {
			own := server.Cluster().Member(types.ID(theirs.ID))
			if own == nil || len(theirs.PeerURLs) == 0 || slices.Equal(own.PeerURLs, theirs.PeerURLs) {
				continue
			}
			at := address{own.ID, theirs.PeerURLs[0]}
			if votes[at]++; votes[at] > needed {
				moved[at.id] = at.peer
			}
		}
	}
	return moved
}
