package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// plannedSet is a planned sync set, and the shards that share it.
type plannedSet struct {
	Home
	shards []shard.ID
}

// plannedSets returns the sync sets of each group.
func (l *Layout) plannedSets() [][]plannedSet {
	groups := make([][]plannedSet, len(l.Groups))
	for id, home := range l.Homes {
		sets := groups[home.Group]
		i := slices.IndexFunc(sets, func(s plannedSet) bool { return s.sameSet(home) })
		if i < 0 {
			i, sets = len(sets), append(sets, plannedSet{Home: home})
		}
		sets[i].shards = append(sets[i].shards, shard.ID(id))
		groups[home.Group] = sets
	}
	return groups
}

// chooser returns one that knows of these sync sets.
func (l *Layout) chooser(groups [][]plannedSet, facts Facts) *chooser {
	c := newChooser(Spec{LocalSync: l.LocalSync, Distances: l.Distances}, l.Nodes)
	c.nearHead, c.contended, c.contention = l.nearHeads(), l.ContendedHosts, facts.Contention
	for group, sets := range groups {
		for _, set := range sets {
			c.count(l.staying(GroupID(group)), set.Members)
		}
	}
	return c
}

// eligible returns the nodes of a group that may have a seat in some shards, with the lowest follower first.
// They are the seated, and those that serve them all. No copy serves a shard that takes no writes, so there it is enough to answer.
func (l *Layout) eligible(facts Facts, group GroupID, ids []shard.ID, seated []shard.NodeID) []Node {
	down := map[shard.ID]bool{}
	lacks := func(node shard.NodeID, id shard.ID) bool {
		if facts.Serves(node, id) {
			return false
		}
		if _, known := down[id]; !known {
			down[id] = facts.SyncSet(id) == nil
		}
		return !down[id] || l.Newcomers[node]
	}
	nodes := slices.DeleteFunc(l.staying(group), func(n Node) bool {
		return !slices.Contains(seated, n.ID) && (!facts.Answered(n.ID) || slices.ContainsFunc(ids, func(id shard.ID) bool { return lacks(n.ID, id) }))
	})
	slices.Reverse(nodes)
	return nodes
}

// withStandIns adds as few of a group's outgoing nodes as make hosts enough for a sync set, the seated first.
func (l *Layout) withStandIns(facts Facts, group GroupID, nodes []Node, seated []shard.NodeID) []Node {
	for _, id := range slices.Concat(seated, l.Groups[group].Nodes) {
		n, _ := l.Node(id)
		if hosts := countHosts(nodes); hosts < shard.FullSet && l.outgoing(id) && facts.Answered(id) && countHosts(append(nodes, n)) > hosts {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// reseat gives the seats of outgoing nodes to others, and brings each planned
// sync set back to the regions, zones and hosts where it belongs.
func (l *Layout) reseat(facts Facts) {
	groups, homes := l.plannedSets(), l.homeOfEach()
	c := l.chooser(groups, facts)
	gone := func(n shard.NodeID) bool { return absent(facts, n) }
	for _, set := range slices.Concat(groups...) {
		seated := set.Members
		pressed := func(id shard.ID) bool {
			members := facts.Members(id)
			return l.pressed(id, members) || slices.ContainsFunc(members, l.Contended)
		}
		// A node that has to go, or whose host is contended, cannot wait for an absent one to take its seat.
		urgent := slices.ContainsFunc(seated, gone) && slices.ContainsFunc(set.shards, pressed)
		if urgent {
			seated = slices.DeleteFunc(slices.Clone(seated), gone)
		}
		wanted := l.wantedRegion(set.Home)
		hasHome := func(s plannedSet) bool {
			return slices.ContainsFunc(s.shards, func(id shard.ID) bool { return homes[id].Region == wanted })
		}
		// A set that has none of the home's shards may be given one in the next round.
		homed := hasHome(set) || slices.ContainsFunc(groups[set.Group], hasHome)
		choose := func(ids []shard.ID) (nodes []Node, region shard.Region, members []shard.NodeID) {
			if nodes = l.eligible(facts, set.Group, ids, seated); urgent {
				nodes = l.withStandIns(facts, set.Group, nodes, seated)
			}
			if countHosts(nodes) < shard.FullSet {
				return nil, "", set.Members
			}
			// One host is enough for a home, whose writers would otherwise cross between regions twice.
			if region = wanted; !homed || c.hostsIn(nodes, wanted) == 0 {
				region = c.refuge(nodes, wanted, l.RegionOf(set.Members[0]))
			}
			region = c.awayFromStarved(nodes, region, l.RegionOf(set.Members[0]))
			return nodes, region, c.seat(nodes, region, set.Members)
		}
		// One shard is enough to see that nothing is to change, and far cheaper.
		if _, _, members := choose(set.shards[:1]); slices.Equal(members, set.Members) {
			continue
		}
		nodes, region, members := choose(set.shards)
		if slices.Equal(members, set.Members) {
			continue
		}
		if c.count(nodes, members); region == wanted {
			wanted = ""
		}
		for _, id := range set.shards {
			l.Homes[id].Members, l.Homes[id].Region = members, wanted
		}
	}
}

// refuge returns the region with enough hosts for a primary, or else with the most.
// Of equals it prefers the wanted one, then the present one, then the nearest.
func (c *chooser) refuge(group []Node, wanted, present shard.Region) shard.Region {
	hosts := map[shard.Region]int{}
	for _, region := range c.regions {
		hosts[region] = c.hostsIn(group, region)
	}
	return slices.MinFunc(c.regions, func(a, b shard.Region) int {
		return cmp.Or(
			cmp.Compare(hosts[b], hosts[a]), First(a == wanted, b == wanted), First(a == present, b == present),
			cmp.Compare(c.spec.Distances.Between(wanted, a), c.spec.Distances.Between(wanted, b)),
		)
	})
}

// pressed reports that one of a shard's members has to go.
func (l *Layout) pressed(id shard.ID, members []shard.NodeID) bool {
	return slices.ContainsFunc(members, func(n shard.NodeID) bool { return l.Unwanted(id, n) })
}

// settleIn makes a group a shard's home, in the sync set with the fewest shards or
// in a new one. It does nothing if too few of the group's copies serve.
func (l *Layout) settleIn(facts Facts, id shard.ID, group GroupID, groups [][]plannedSet, c *chooser) {
	nodes := l.withStandIns(facts, group, l.eligible(facts, group, []shard.ID{id}, nil), nil)
	if len(groups[group]) < l.Policy.SyncSets && countHosts(nodes) >= shard.FullSet {
		groups[group] = append(groups[group], plannedSet{Home: Home{Members: c.syncSet(nodes)}})
	}
	if len(groups[group]) == 0 {
		return
	}
	set := &groups[group][0]
	for i := range groups[group] {
		if other := &groups[group][i]; len(other.shards) < len(set.shards) {
			set = other
		}
	}
	if countHosts(nodes) < shard.FullSet && slices.ContainsFunc(set.Members, func(n shard.NodeID) bool { return !facts.Serves(n, id) }) {
		return
	}
	set.shards = append(set.shards, id)
	l.Homes[id] = Home{Group: group, Members: set.Members, Region: set.Region, Move: Move{Stage: Switching, Other: l.Homes[id].Group}}
}
