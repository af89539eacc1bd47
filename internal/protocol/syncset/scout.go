package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// scouting is the search that a member starts before its takeover, since it will need a
// joiner before it can commit. After a region's loss the control store takes about as long
// to elect a leader as a far joiner does to find and connect to, and so does a recovery's grace.
type scouting struct {
	search search
	warmed *peer.Peer // The option whose lanes it has opened.
}

func (s *Set) scout() { s.scoutFor([]shard.Member{s.host.Self}) }

// scoutFor looks for a node to join these members.
func (s *Set) scoutFor(members []shard.Member) {
	if s.scouting == nil || !slices.Equal(s.scouting.search.members, members) {
		s.scouting = &scouting{search: s.newSearch(members)}
	}
	for _, m := range s.copy.Config().Members {
		if m.Node != s.host.Self.Node {
			s.host.Peers.Get(m.Node).Watch(pingEvery)
		}
	}
	var best *peer.Peer
	s.scouting.search.watch(s.node, func(option *peer.Peer) bool {
		if best == nil && option.Lively() {
			best = option
		}
		return !unreachable(option)
	})
	if best != nil && best != s.scouting.warmed {
		s.scouting.warmed = best
		s.openLanes(best)
	}
}

// resume goes on from what the scouting found, so that a new primary waits for nothing twice.
func (p *primary) resume(scouted search) {
	p.search = scouted
	for _, o := range p.others {
		if o.faultAt = scouted.since; o.peer.Replaced(o.Boot, scouted.since) {
			o.fault = restarted
		}
	}
}

// openLanes makes a node in another region ready for entries. Each direction takes three
// round trips to dial, and the answer to a probe takes the Live lane too.
func (s *Set) openLanes(to *peer.Peer) {
	if layout := s.host.Layout; layout.RegionOf(to.ID) != layout.RegionOf(s.host.Self.Node) {
		to.Send(wire.Live, s.copy.ID, &wire.Probe{Known: s.copy.Config().Epoch})
	}
}
