package syncset

import (
	"fmt"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S12 says which configs may commit: those with members in two regions, and on
// three hosts unless the shard has only three. It is the only rule that counts disks.

// commitLimit returns how far the config's members are enough for a commit.
func (p *primary) commitLimit() shard.Position {
	switch {
	case p.confined && p.needsFar || p.hosts < shard.MinSet:
	case p.hosts == shard.FullSet || p.search.conceded == forWrites:
		return math.MaxUint64
	case p.search.conceded == forReads && !p.inheritedWrite:
		return p.start.Position
	}
	return 0
}

// noteSpread follows a change of the config or the layout.
func (p *primary) noteSpread() {
	layout, id, members := p.host.Layout, p.copy.ID, shard.Nodes(p.copy.Config().Members)
	p.hosts, p.confined, p.needsFar = layout.Hosts(members), layout.Confined(id, members), layout.NeedsTwoRegions(id)
	if p.needsThird = layout.NeedsThreeDisks(id); p.needsThird {
		p.search.conceded = min(p.search.conceded, forReads) // The shard may have gained a fourth host.
	}
}

// lacksRegion reports that these members could commit nothing, since they are all in one region.
func (s *Set) lacksRegion(members []shard.NodeID) bool {
	if layout := s.host.Layout; !layout.Homes[s.copy.ID].Plain() { // It may differ from its cohort.
		return layout.NeedsTwoRegions(s.copy.ID) && layout.InOneRegion(members)
	}
	if c := s.cohort; c.spreadIn != s.host.Layout {
		c.spreadIn, c.needsTwoRegions = s.host.Layout, s.host.Layout.NeedsTwoRegions(s.copy.ID)
	}
	return s.cohort.needsTwoRegions && s.host.Layout.InOneRegion(members)
}

// sharesHost reports that a node is one of these members, or on the host of one.
func (s *Set) sharesHost(node shard.NodeID, members []shard.Member) bool {
	return slices.ContainsFunc(members, func(m shard.Member) bool { return s.host.Layout.SameHost(m.Node, node) })
}

// conform returns the set nearest to the wanted one that S1 and S12 allow. Every proposal passes
// through it. It drops each member whose host an earlier one has, and fills up from the old
// members, best first, until there are two regions and two members.
func (s *Set) conform(wanted, old []shard.Member) []shard.Member {
	members := make([]shard.Member, 0, shard.FullSet)
	for _, m := range wanted {
		if !s.sharesHost(m.Node, members) {
			members = append(members, m)
		}
	}
	// However lost the far one seems, it holds every committed entry, and only a member can
	// take over if their own region is the one that is cut off or destroyed.
	for _, m := range old {
		if nodes := shard.Nodes(members); s.lacksRegion(nodes) && !s.lacksRegion(append(nodes, m.Node)) && !s.sharesHost(m.Node, members) {
			members = append(members[:min(len(members), shard.FullSet-1)], m)
		}
	}
	if len(members) >= shard.MinSet {
		return members
	}
	second := slices.IndexFunc(old, func(m shard.Member) bool { return !s.sharesHost(m.Node, members) })
	if second < 0 { // The old members were all on one host. Such a set can only recruit.
		second = slices.IndexFunc(old, func(m shard.Member) bool { return m.Node != members[0].Node })
	}
	if second >= 0 {
		members = append(members, old[second])
	}
	return members
}

// with returns sound members with a joiner among them, or false if it would make them no better.
// A full set gives up the secondary that the joiner was invited to replace, or its last for a second region.
func (p *primary) with(members []shard.Member, joiner shard.Member) ([]shard.Member, bool) {
	layout, id, step, full := p.host.Layout, p.copy.ID, p.course.joining, len(members) == shard.FullSet
	next := slices.DeleteFunc(slices.Clone(members), func(m shard.Member) bool {
		return step.Node == joiner.Node && step.Replaces == m.Node && (full || layout.SameHost(m.Node, joiner.Node))
	})
	confined, displaces := layout.Confined(id, shard.Nodes(members)), len(next) == shard.FullSet
	next = next[:min(len(next), shard.FullSet-1)]
	if p.sharesHost(joiner.Node, next) {
		return members, false
	}
	next = append(next, joiner)
	nodes := shard.Nodes(next)
	narrow := layout.Confined(id, nodes)
	if displaces && (!confined || narrow) || narrow && !confined || len(next) == shard.FullSet && p.lacksRegion(nodes) {
		return members, false
	}
	return next, true
}

// crowded reports that a member is on the host of the primary, or of an earlier member that is sound.
// An earlier release may have stored such a set, or the layout may have changed under it.
func (p *primary) crowded(o *other) bool {
	if o.stage != listed || p.hosts == len(p.copy.Config().Members) {
		return false
	}
	earlier := p.others[:slices.Index(p.others, o)]
	return p.host.Layout.SameHost(p.host.Self.Node, o.Node) || slices.ContainsFunc(earlier, func(x *other) bool {
		return x.stage == listed && x.fault == sound && p.host.Layout.SameHost(x.Node, o.Node)
	})
}

// canCommit reports that the members which still acknowledge could commit without waiting for a joiner.
func (p *primary) canCommit() bool {
	return slices.ContainsFunc(p.others, func(o *other) bool {
		return (o.stage == listed || p.ready(o)) && o.fault < silent && (!o.near || !p.needsFar)
	})
}

// hindrance says why a secondary that has lost its primary has not taken over.
func (s *Set) hindrance() string {
	if s.lacksRegion([]shard.NodeID{s.host.Self.Node}) && !s.hearsAnotherRegion() {
		return s.regionProblem("it has lost the primary, hears no node")
	}
	return "it has lost the primary, and no takeover has been stored yet"
}

func (s *Set) regionProblem(lack string) string {
	return fmt.Sprintf("%s outside %s, and a write needs two regions; if no other will return soon, "+
		"`cascade one-region allow` accepts the risk", lack, s.host.Layout.RegionOf(s.host.Self.Node))
}

// shortfall says what the primary lacks for a commit, or returns "".
func (p *primary) shortfall() string {
	empty := slices.IndexFunc(p.others, func(o *other) bool { return o.lag == needsCopy })
	switch {
	case empty >= 0 && !p.canSpareLaggards():
		return fmt.Sprintf("it waits for %s to copy the whole shard; starting a node that still has its copy would end the wait", p.others[empty].Node)
	case p.ownDiskHangs():
		return "its disk hangs, and no secondary has taken over yet"
	case p.needsFar && !p.canCommit():
		return p.regionProblem("it has no working member")
	case p.search.failed && p.search.conceded < forWrites && p.acknowledging() == shard.MinSet:
		return NoThirdDisk
	case p.commitLimit() <= p.start.Position:
		return "its members are on too few hosts, and it is recruiting another before it commits"
	}
	return ""
}
