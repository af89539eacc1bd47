package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Premature reports that a joiner has heard of its own seat from the tree, ahead of its primary's
// word. Were it to take that config now, it would refuse the entries that the primary has in
// flight (S3), and commits would wait a round trip for them.
func (s *Set) Premature(from *peer.Peer, config shard.Config) bool {
	if !s.Joining() || s.copy.IsMember() || from == s.leader.peer || len(config.Members) == 0 {
		return false
	}
	own, _ := config.Listed(s.host.Self.Node)
	return own == s.host.Self && config.Primary() == shard.Member{Node: s.leader.peer.ID, Boot: s.leader.boot}
}
