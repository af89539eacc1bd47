package control

import (
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// voter is a member that has a vote.
type voter struct {
	ID   types.ID `json:"id"` // Zero if only its address is known.
	Peer string   `json:"peer"`
}

// is goes by the id where both have one, since members may have traded addresses.
func (v voter) is(other voter) bool {
	if v.ID != 0 && other.ID != 0 {
		return v.ID == other.ID
	}
	return v.Peer == other.Peer
}

// voterList is a store's voters as of one entry of its log.
type voterList struct {
	Index  uint64  `json:"index"`
	Voters []voter `json:"voters"`
}

func votersOf(index uint64, members []*membership.Member) voterList {
	list := voterList{Index: index}
	for _, member := range members {
		if !member.IsLearner {
			list.Voters = append(list.Voters, voter{ID: member.ID, Peer: hostOf(member.PeerURLs)})
		}
	}
	return list
}

// listedVoters returns the members in --members.
func listedVoters(config *embed.Config) (list voterList) {
	for member := range strings.SplitSeq(config.InitialCluster, ",") {
		_, peer, _ := strings.Cut(member, "=")
		list.Voters = append(list.Voters, voter{Peer: hostOf([]string{peer})})
	}
	return list
}

func (l voterList) isMajority(voters int) bool { return 2*voters > len(l.Voters) }

func (l voterList) peers() (peers []string) {
	for _, v := range l.Voters {
		peers = append(peers, v.Peer)
	}
	return peers
}
