package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// keepReserves keeps a member's long connections open to those that it would need if it lost
// the others, or either of them. A dial takes three round trips each way, and writes would wait for it.
// Their round trips also show what to expect of a member in the same region.
func (s *Set) keepReserves() {
	s.keepWitnessLinks()
	if at := s.cohort.reservedAt; at != 0 && s.host.Now.Sub(at) < reserveEvery {
		return
	}
	s.cohort.reservedAt = s.host.Now
	members := s.copy.Config().Members
	self := s.host.Self
	for _, m := range members {
		if m == self {
			continue
		}
		s.openLanes(s.host.Peers.Get(m.Node)) // Secondaries send each other no entries until one takes over.
		s.reserveFor(nil, self, m)
	}
	// With the primary's region lost, it needs two.
	lost := []shard.NodeID{members[0].Node}
	if s.host.Layout.InOneRegion(append(lost, self.Node)) {
		return
	}
	if first, found := s.reserveFor(lost, self); found {
		s.reserveFor(lost, self, first)
	}
	s.reserveOutside()
}

// keepWitnessLinks pings each node that a claim would go to (S10), once in reserveEvery. Dialling a whole group
// costs a member more than the rest of a failover does. The nodes take turns, so a new member dials only a few at a time.
func (s *Set) keepWitnessLinks() {
	const turns = int(reserveEvery / resendEvery)
	c := s.cohort
	if !s.onBeat() || c.linkedAt == s.host.Now {
		return
	}
	c.linkedAt = s.host.Now
	nodes := s.informants()
	for i := s.node.beat.count % turns; i < len(nodes); i += turns {
		if nodes[i] != s.host.Self.Node {
			s.host.Peers.Get(nodes[i]).Watch(reserveEvery)
		}
	}
}

// reserveOutside keeps in touch with the heads that the loss of the primary's region would leave, since they would need a source.
func (s *Set) reserveOutside() {
	for _, f := range s.roll().checkers.followers {
		if !s.withPrimary(f.node) && slices.Index(s.host.Layout.Neighbours(s.copy.ID, f.node), f.node) == 0 {
			head := s.host.Peers.Get(f.node)
			head.Ping()
			s.openLanes(head)
		}
	}
}

// reserveFor opens the lanes to the node that a search for these members would choose,
// outside the region of any lost node.
func (s *Set) reserveFor(lost []shard.NodeID, members ...shard.Member) (shard.Member, bool) {
	layout, tried := s.host.Layout, 0
	for _, option := range s.newSearch(members).options {
		if _, listed := s.copy.Config().Listed(option.ID); listed || len(lost) > 0 && layout.InOneRegion(append(lost, option.ID)) {
			continue
		}
		option.Ping()
		s.openLanes(option)
		if tried++; option.Answers(2*reserveEvery) || tried == firstOptions {
			return option.Member(), true
		}
	}
	return shard.Member{}, false
}
