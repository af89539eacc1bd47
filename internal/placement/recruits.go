package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// InOneRegion reports that some nodes are all in the same region. One that the layout
// lacks, such as a member that has been removed, is no proof of a second region.
func (l *Layout) InOneRegion(nodes []shard.NodeID) bool {
	home := l.firstRegion(nodes)
	return !slices.ContainsFunc(nodes, func(id shard.NodeID) bool {
		n, known := l.Node(id)
		return known && n.Region != home
	})
}

// firstRegion returns that of the first of these nodes that the layout has.
func (l *Layout) firstRegion(nodes []shard.NodeID) shard.Region {
	for _, id := range nodes {
		if n, known := l.Node(id); known {
			return n.Region
		}
	}
	return ""
}

// Hosts returns how many hosts some nodes run on.
func (l *Layout) Hosts(nodes []shard.NodeID) (count int) {
	for i, node := range nodes {
		if !slices.ContainsFunc(nodes[:i], func(n shard.NodeID) bool { return l.SameHost(n, node) }) {
			count++
		}
	}
	return count
}

// future returns the nodes that a group has or is being given, but for those that are to leave it.
// The dead may come back, so they count.
func (l *Layout) future(group GroupID) []shard.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(l.Groups[group].Nodes), func(n shard.NodeID) bool { return !l.remains(n) })
	for n, to := range l.Transfers {
		if to == group {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// spreadGroups returns the groups that hold shards, and will have nodes in several regions.
func (l *Layout) spreadGroups() (groups []GroupID) {
	for i := range l.EachGroup {
		if !l.InOneRegion(l.future(i)) && len(l.shardsIn(i)) > 0 {
			groups = append(groups, i)
		}
	}
	return groups
}

// checkSpread refuses a layout in which one of these groups is left within one region (S12). A group
// that is left too few hosts is filled up or closed, so it may count on the other groups' regions.
// So may one for which another group has a far node to spare.
func (l *Layout) checkSpread(groups []GroupID) error {
	if l.LocalSync || l.Policy.OneRegion {
		return nil
	}
	for _, group := range groups {
		if left := l.future(group); l.InOneRegion(left) && (countHosts(l.staying(group)) >= shard.FullSet || sameRegion(l.inService())) && !l.hasSpareFor(group) {
			return fmt.Errorf("that would leave group %d in one region, whose loss would lose confirmed writes; first add a node in another region "+
				"and let it join that group, or run \"cascade one-region allow\"", group)
		}
	}
	return nil
}

// hasSpareFor reports that the planner can give a group a node in another region.
func (l *Layout) hasSpareFor(group GroupID) bool {
	r := newRoster(l, nil)
	to := r.teams[group]
	return !to.cramped() && slices.ContainsFunc(r.open(), func(from *team) bool {
		return slices.ContainsFunc(from.nodes, func(n Node) bool { return to.widenedBy(n) && r.mayTransfer(n, from, to) })
	})
}

// Confined reports that a sync set is all in one region, although the shard
// should survive that region's loss.
func (l *Layout) Confined(id shard.ID, members []shard.NodeID) bool {
	return l.InOneRegion(members) && l.spansRegions(id)
}

// Recruits returns the nodes that could join these members, given primary first.
// The best come first: in the nearest other region if the members are confined,
// and otherwise nearest to the primary. Among equals, contended hosts come last, and zones take turns, with those
// that have no member first. Then the lowest rank is best, since it feeds the fewest followers.
// Those that would soon have to go are a last
// resort, and then those that have yet to get a copy. None shares a host with a member.
func (l *Layout) Recruits(id shard.ID, members []shard.NodeID) []shard.NodeID {
	seated := make([]Node, len(members))
	for i, m := range members {
		seated[i], _ = l.Node(m)
	}
	home, confined := l.firstRegion(members), l.Confined(id, members)
	var recruits []Node
	costs := map[shard.NodeID]time.Duration{}
	for _, holder := range slices.Backward(l.Keepers(id)) {
		n, _ := l.Node(holder)
		cost := l.Distances.Between(home, n.Region)
		if confined && n.Region == home {
			cost = time.Hour
		}
		if l.Unwanted(id, holder) {
			cost += time.Minute
		}
		if l.Newcomers[holder] && (!confined || !l.NeedsTwoRegions(id)) {
			cost += 2 * time.Hour
		} else if l.Filling(id, holder) { // It still comes before the near nodes of a confined set.
			cost += 2 * time.Minute
		}
		if !slices.ContainsFunc(seated, func(m Node) bool { return m.Host == n.Host }) {
			recruits, costs[holder] = append(recruits, n), cost
		}
	}
	slices.SortStableFunc(recruits, func(a, b Node) int { return First(!sharesZone(a, seated), !sharesZone(b, seated)) })
	zonesInTurn(recruits) // The zone that has no member may be the one that has just been lost.
	slices.SortStableFunc(recruits, func(a, b Node) int {
		return cmp.Or(cmp.Compare(costs[a.ID], costs[b.ID]), First(!l.ContendedHosts[a.Host], !l.ContendedHosts[b.Host]))
	})
	nodes := make([]shard.NodeID, len(recruits))
	for i, n := range recruits {
		nodes[i] = n.ID
	}
	return nodes
}
