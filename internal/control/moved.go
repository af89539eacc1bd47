package control

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// followMove compares --members with the addresses in the folder, which are all that etcd uses.
//
// Changing one takes a quorum, which members that have moved together cannot form. So if this
// member and most others have new addresses, it writes those into its folder before etcd starts.
// A list that is merely out of date never does that, since it has this member where it was.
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
