package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// heads is how many of a region's first ranks are the two sources of the others: the head,
// and the follower that stands by for it. Where there are hosts enough, each has one without
// the other and without a member.
const heads = 2

// headsOf returns the heads of all regions, given a group in rank order.
func (l *Layout) headsOf(ranks []shard.NodeID) (found []shard.NodeID) {
	counts := map[shard.Region]int{}
	for _, id := range ranks {
		if region := l.RegionOf(id); counts[region] < heads {
			counts[region]++
			found = append(found, id)
		}
	}
	return found
}

// nearHeads returns the nodes that share a host with a head of their own group.
func (l *Layout) nearHeads() map[shard.NodeID]bool {
	near := map[shard.NodeID]bool{}
	for _, group := range l.Groups {
		hosts := map[string]bool{}
		for _, head := range l.headsOf(group.Nodes) {
			hosts[l.HostOf(head)] = true
		}
		for _, id := range group.Nodes {
			if hosts[l.HostOf(id)] {
				near[id] = true
			}
		}
	}
	return near
}

// successor returns the index of the lowest follower that can take over a rank in its region, or
// that rank's own. A head's successor is on a host with no member or other head, if any is.
func (l *Layout) successor(ranks []shard.NodeID, at int) int {
	taken := map[string]bool{}
	if tops := l.headsOf(ranks); slices.Contains(tops, ranks[at]) {
		for _, id := range ranks {
			if id != ranks[at] && (slices.Contains(tops, id) || l.seated(id)) {
				taken[l.HostOf(id)] = true
			}
		}
	}
	best := at
	for i := len(ranks) - 1; i > at; i-- {
		switch id := ranks[i]; {
		case l.RegionOf(id) != l.RegionOf(ranks[at]) || l.seated(id) || l.Newcomers[id]:
		case !taken[l.HostOf(id)]:
			return i
		case best == at:
			best = i
		}
	}
	return best
}
