package syncset

import (
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S12 says which configs may commit: those with members in two regions, and on
// three hosts unless no third can be had. It is the only rule that counts disks.

// spread reports that the config's members are enough for a commit.
func (p *primary) spread() bool {
	return (!p.confined || !p.needsFar) && (len(p.copy.Config().Members) == shard.FullSet || p.search.failed)
}

// noteRegions follows a change of the config or the layout.
func (p *primary) noteRegions() {
	layout, id := p.host.Layout, p.copy.ID
	p.confined, p.needsFar = layout.Confined(id, shard.Nodes(p.copy.Config().Members)), layout.NeedsTwoRegions(id)
}

// lacksRegion reports that these members could commit nothing, since they are all in one region.
func (s *Set) lacksRegion(members []shard.NodeID) bool {
	return s.host.Layout.InOneRegion(members) && s.host.Layout.NeedsTwoRegions(s.copy.ID)
}

// keepFar adds the first of the old members that gives the new ones a second region, if they
// need one. However lost it seems, it holds every committed entry, and only a member can
// take over if their own region is the one that is cut off or destroyed.
func (s *Set) keepFar(members, old []shard.Member) []shard.Member {
	if !s.lacksRegion(shard.Nodes(members)) {
		return members
	}
	for _, m := range old {
		if !s.host.Layout.InOneRegion([]shard.NodeID{members[0].Node, m.Node}) {
			return append(members[:min(len(members), shard.FullSet-1)], m)
		}
	}
	return members
}

// canCommit reports that the members which still acknowledge could commit without waiting for a joiner.
func (p *primary) canCommit() bool {
	return slices.ContainsFunc(p.others, func(o *other) bool {
		return (o.standing == listed || p.ready(o)) && o.fault < silent && (!o.near || !p.needsFar)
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
	switch {
	case p.ownDiskHangs():
		return "its disk hangs, and no secondary has taken over yet"
	case p.needsFar && !p.canCommit():
		return p.regionProblem("it has no working member")
	case !p.spread():
		return "it has two members, and is recruiting a third before it commits"
	}
	return ""
}
