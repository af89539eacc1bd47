package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Released is rule S11. It reports that a copy may be freed, given the time of a
// proof from any node.
//
// A round waits for every member, and for every joiner that a swap may yet list
// (F1, S6). So a proof from after this copy's last answer shows that the primary
// waits for no run of this node. It can be proposed again only once it has answered
// a round as new as that proof, and that answer speaks of the copy that it has then.
func (s *Set) Released(proven shard.Instant) bool {
	_, listed := s.copy.Config().Listed(s.host.Self.Node)
	return proven > s.vouchedAt && !listed && s.primary == nil
}

// Close ends the copy's part in the sync set. It sends nothing more.
func (s *Set) Close() {
	s.follow(leader{})
	s.testimonies.keeping, s.closed = keeping{}, true
	s.leaveCohort()
	s.index.Forget()
	g := &s.node.gathering
	g.sets = slices.DeleteFunc(g.sets, func(other *Set) bool { return other == s })
	s.node.notices.sets = slices.DeleteFunc(s.node.notices.sets, func(other *Set) bool { return other == s })
}

// weighs reports whether an answer counts. A joiner may have freed its copy between
// two rounds (S11), so only what it says with its latest one does.
func (o *other) weighs(m *wire.Ack) bool {
	if o.stage >= proposed {
		return true
	}
	if m.Round > o.round {
		o.synced = min(o.synced, m.Synced.Position)
	}
	return m.Round >= o.round
}
