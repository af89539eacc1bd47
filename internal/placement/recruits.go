package placement

import (
	"cmp"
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

// spansRegions reports that a shard should survive the loss of a region. Only an
// operator ends that: a node still counts after the planner has given it up for dead.
func (l *Layout) spansRegions(id shard.ID) bool {
	planned := l.Homes[id].Members
	home := l.RegionOf(planned[0])
	return !l.LocalSync && (!l.InOneRegion(planned) || slices.ContainsFunc(l.Holders(id), func(n shard.NodeID) bool {
		return l.RegionOf(n) != home && !l.Newcomers[n] && (!l.outgoing(n) || l.States[n] == Dead && !l.Policy.OneRegion)
	}))
}

// NeedsTwoRegions reports that a shard may commit only with members in two regions (S12).
func (l *Layout) NeedsTwoRegions(id shard.ID) bool { return !l.Policy.OneRegion && l.spansRegions(id) }

// Confined reports that a sync set is all in one region, although the shard
// should survive that region's loss.
func (l *Layout) Confined(id shard.ID, members []shard.NodeID) bool {
	return l.InOneRegion(members) && l.spansRegions(id)
}

// Recruits returns the nodes that could join these members, given primary first.
// The best come first: in the nearest other region if the members are confined,
// and otherwise nearest to the primary. Among equals the lowest rank is best,
// since it feeds the fewest followers. Those that would soon have to go are a last
// resort, and then newcomers. None shares a host with a member.
func (l *Layout) Recruits(id shard.ID, members []shard.NodeID) []shard.NodeID {
	type recruit struct {
		node shard.NodeID
		cost time.Duration
	}
	var hosts []string
	for _, m := range members {
		n, _ := l.Node(m)
		hosts = append(hosts, n.Host)
	}
	home, confined := l.firstRegion(members), l.Confined(id, members)
	var recruits []recruit
	for _, holder := range slices.Backward(l.Keepers(id)) {
		n, _ := l.Node(holder)
		cost := l.Distances.Between(home, n.Region)
		if confined && n.Region == home {
			cost = time.Hour
		}
		if l.Unwanted(id, holder) {
			cost += time.Minute
		}
		if l.Newcomers[holder] {
			cost += 2 * time.Hour
		}
		if !slices.Contains(hosts, n.Host) {
			recruits = append(recruits, recruit{holder, cost})
		}
	}
	slices.SortStableFunc(recruits, func(a, b recruit) int { return cmp.Compare(a.cost, b.cost) })
	nodes := make([]shard.NodeID, len(recruits))
	for i, r := range recruits {
		nodes[i] = r.node
	}
	return nodes
}
