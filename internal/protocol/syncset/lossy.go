package syncset

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A region that loses packets is never silent for long, since each connection stalls by itself. Its primary
// blames one far member after another, and its near secondary sees nothing wrong. So the far secondary
// compares regions, and takes the shard out of one whose links stall while those to a third do not (S7).

// regionStalls is how many it takes, on the links to both members there.
const regionStalls = 5

// comparison is what a far secondary has found of its primary's region.
type comparison struct {
	betterSince shard.Instant // Since then, a full set elsewhere has answered without a stall.
	lossy       bool
}

// compareRegions finds out whether the primary's region loses packets, and a sync set without it would do better.
// Its own region may be the lossy one, so the others must have had time to stall too.
func (s *Set) compareRegions() {
	now, stalls := s.host.Now, s.stallsAtPrimary()
	if stalls == 0 || !s.findsSetWithoutStalls() {
		s.regions = comparison{}
		return
	}
	c := &s.regions
	c.betterSince = cmp.Or(c.betterSince, now)
	hurts := c.lossy || now.Sub(s.copy.Proven()) > secondaryPatience
	c.lossy = hurts && stalls >= regionStalls && now.Sub(c.betterSince) >= peer.HealWait && s.mayEnlist() && s.hearsStore()
}

// stallsAtPrimary counts those of both other members, if they are in one far region and each has some.
func (s *Set) stallsAtPrimary() (stalls int) {
	config := s.copy.Config()
	if len(config.Members) < shard.FullSet || s.host.Peers.Get(config.Primary().Node).RecentStalls() == 0 || s.withPrimary(s.host.Self.Node) {
		return 0
	}
	for _, m := range config.Members {
		if m == s.host.Self {
			continue
		}
		busyAt, was := s.node.load.busyAt[m.Node] // A lack of processor time looks the same from here.
		own := s.host.Peers.Get(m.Node).RecentStalls()
		if own == 0 || !s.withPrimary(m.Node) || was && s.host.Now.Sub(busyAt) < peer.StallMemory {
			return 0
		}
		stalls += own
	}
	return stalls
}

func (s *Set) findsSetWithoutStalls() bool {
	members, hopeful := s.fill([]shard.Member{s.host.Self})
	unfit := func(m shard.Member) bool {
		j := s.enlisted(m)
		return s.host.Peers.Get(m.Node).RecentStalls() > 0 || j != nil && (j.unfit || !s.covers(j) && s.host.Now.Sub(j.since) > shardPatience)
	}
	return hopeful && len(members) == shard.FullSet && !slices.ContainsFunc(members[1:], unfit)
}

func (s *Set) withPrimary(node shard.NodeID) bool {
	return s.host.Layout.RegionOf(node) == s.host.Layout.RegionOf(s.copy.Config().Primary().Node)
}

func (s *Set) inLossyRegion(node shard.NodeID) bool { return s.regions.lossy && s.withPrimary(node) }

// mayLosePackets reports that the other members' silence may be this region's fault, since the links to
// every third region stall too. It pings those regions until one is sound.
func (s *Set) mayLosePackets() bool {
	if s.stallsAtPrimary() == 0 {
		return false
	}
	layout, options := s.host.Layout, s.ranked([]shard.Member{s.host.Self}).options
	var stalled []shard.Region
	for _, option := range options {
		region := layout.RegionOf(option.ID)
		if s.withPrimary(option.ID) || region == layout.RegionOf(s.host.Self.Node) || slices.Contains(stalled, region) {
			continue
		}
		if !s.mostStall(options, region) {
			return false
		}
		stalled = append(stalled, region)
	}
	return len(stalled) > 0
}

// mostStall pings the first few options in a region, and reports whether most of their links have lately stalled.
func (s *Set) mostStall(options []*peer.Peer, region shard.Region) bool {
	asked, stalled := 0, 0
	for _, option := range options {
		if asked < firstOptions && s.host.Layout.RegionOf(option.ID) == region {
			option.Watch(pingEvery)
			if asked++; option.RecentStalls() > 0 && !option.Down() {
				stalled++
			}
		}
	}
	return 2*stalled > asked
}

// besideLossyMember reports that a faulty far member is in a node's region, and that the link to it has stalled before.
func (p *primary) besideLossyMember(node shard.NodeID) bool {
	layout := p.host.Layout
	return slices.ContainsFunc(p.others, func(o *other) bool {
		lossy := o.fault != sound && o.peer.RecentStalls() > 1 && !o.peer.Busy()
		return lossy && !o.near && layout.RegionOf(o.Node) == layout.RegionOf(node)
	})
}
