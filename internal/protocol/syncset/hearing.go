package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// selfDoubt is when a member last had cause to think that a fault is its own.
type selfDoubt struct{ at shard.Instant }

// holds reports that there is cause now, or was too lately. Links return one by one after
// a cut, since each has backed off for about as long as the cut lasted.
func (m *selfDoubt) holds(cause bool, since, now shard.Instant) bool {
	if cause {
		m.at = now
	}
	return now.Sub(m.at) <= min(m.at.Sub(since), peer.HealWait)
}

// mayBeDeaf reports that a member must not yet act on another's silence, because since it
// found that, nothing has come from as far away or from the control store, which it asks.
// Its swap could still get out, and would give the shard to those who cannot hear.
func (s *Set) mayBeDeaf(silent shard.NodeID, since shard.Instant) bool {
	noNews := s.host.StoreHeardAt < since && !s.hearsAsFarAs(silent)
	if noNews {
		s.readConfig()
	}
	return s.deafness.holds(noNews, since, s.host.Now)
}

// hearsStore reports that the control store has lately answered, and asks it if not. Commits wait
// for a joiner from its proposal until the swap is settled (S6), so none is proposed into an outage.
func (s *Set) hearsStore() bool {
	now, n := s.host.Now, s.node
	age := now.Sub(s.host.StoreHeardAt)
	if age > reportLife/2 && now.Sub(n.storeAskedAt) >= resendEvery {
		n.storeAskedAt = now // One answer serves all of a node's shards.
		s.readConfig()
	}
	return s.host.StoreHeardAt != 0 && age < reportLife+s.host.Peers.Slack()
}

// hears reports that frames still arrive from a member.
func (s *Set) hears(m shard.Member) bool {
	p := s.host.Peers.Get(m.Node)
	return p.Member() == m && s.host.Now.Sub(p.HeardAt) < answerLife
}

// hearsAsFarAs reports that frames still arrive from as far away as a node: from anyone
// if it is in this one's region, and otherwise from any other region.
func (s *Set) hearsAsFarAs(node shard.NodeID) bool {
	if s.host.Layout.InOneRegion([]shard.NodeID{s.host.Self.Node, node}) {
		return slices.ContainsFunc(s.host.Peers.All(), s.heardLately)
	}
	return s.hearsAnotherRegion()
}

func (s *Set) hearsAnotherRegion() bool {
	layout := s.host.Layout
	own := layout.RegionOf(s.host.Self.Node)
	return slices.ContainsFunc(s.host.Peers.All(), func(p *peer.Peer) bool { return s.heardLately(p) && layout.RegionOf(p.ID) != own })
}

func (s *Set) heardLately(p *peer.Peer) bool {
	return p.HeardAt != 0 && s.host.Now.Sub(p.HeardAt) < answerLife
}
