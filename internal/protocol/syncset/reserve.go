package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// keepReserves keeps a member's long connections open to those that it would need if it lost
// the others, or either of them. A dial takes three round trips each way, and writes would wait for it.
// Their round trips also show what to expect of a member in the same region.
func (s *Set) keepReserves() {
	if s.host.Now.Sub(s.cohort.formedAt) < reserveAfter {
		return
	}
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
}

// keepWitnessLinks pings each node that a claim would go to (S10), once in reserveEvery. It opens the
// other lane to the deputies too. Dialling a whole group costs a member more than the rest of a failover does.
// The nodes take turns, so a new member dials only a few at a time.
func (s *Set) keepWitnessLinks() {
	const turns = int(reserveEvery / resendEvery)
	c := s.cohort
	if !s.onBeat() || c.linkedAt == s.host.Now {
		return
	}
	c.linkedAt = s.host.Now
	nodes := s.informants()
	for i := s.node.beat.count % turns; i < len(nodes); i += turns {
		if nodes[i] == s.host.Self.Node {
			continue
		}
		witness := s.host.Peers.Get(nodes[i])
		witness.Watch(reserveEvery)
		if s.isDeputy(witness.ID) {
			s.openLanes(witness)
		}
	}
}

// standBy gives a follower the links of a member, if it is the first that the loss of one would recruit.
// Otherwise the deputies of all regions would dial it just when every commit waits for it.
func (s *Set) standBy() {
	c, now := s.cohort, s.host.Now
	if !s.onBeat() || now.Sub(c.formedAt) < reserveAfter {
		return
	}
	if c.reservedAt == 0 || now.Sub(c.reservedAt) >= reserveEvery {
		c.reservedAt, c.standsBy = now, s.isFirstRecruit()
	}
	if c.standsBy {
		s.keepWitnessLinks()
	}
}

func (s *Set) isFirstRecruit() bool {
	members := s.copy.Config().Members
	for lost := range members {
		options := s.ranked(slices.Delete(slices.Clone(members), lost, lost+1)).options
		first := slices.IndexFunc(options, func(option *peer.Peer) bool { return !s.besideMember(option) })
		if first >= 0 && options[first].ID == s.host.Self.Node {
			return true
		}
	}
	return false
}

// isDeputy reports that a follower asks every member for the stream when its own source stalls (T3).
func (s *Set) isDeputy(node shard.NodeID) bool {
	neighbours := s.host.Layout.Neighbours(s.copy.ID, node)
	return slices.Contains(neighbours[:min(len(neighbours), placement.Deputies)], node)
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
