package placement

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// takersPerDonor is how many new copies one node builds at a time. It leaves one of a
// donor's four places for a repair.
const takersPerDonor = 3

// Donor returns the node from which an arriving copy is built, given the sync set with
// its primary first. The followers of its region share that work, so no new copy waits
// for another and no commit for any. Secondaries stand in where there is no follower.
// It returns "" if the donors are too few, and the copy must wait for its parent's.
func (l *Layout) Donor(id shard.ID, members []shard.NodeID, node shard.NodeID) shard.NodeID {
	region := l.RegionOf(node)
	unfit := func(n shard.NodeID) bool {
		return n == node || l.RegionOf(n) != region || l.Filling(id, n) || l.States[n] == Dead
	}
	donors := slices.DeleteFunc(slices.Clone(l.Holders(id)), func(n shard.NodeID) bool {
		return unfit(n) || slices.Contains(members, n) || !l.MayFeed(id, n, node)
	})
	if len(donors) == 0 {
		donors = slices.DeleteFunc(slices.Clone(members[1:]), unfit)
	}
	turn := l.turnToTake(id, node)
	if turn < 0 || turn >= takersPerDonor*len(donors) {
		return ""
	}
	return donors[len(donors)-1-turn%len(donors)] // The lowest followers feed the fewest.
}

// PastSources returns the nodes from which an arriving copy may take the log before its snapshot, cheapest first. The donor's
// may be short, and a change feed finds any copy that has its position. So the region's first few takers also try the secondaries
// there. The very first then tries the primary there, and in a move the members of regions that get no new copy.
func (l *Layout) PastSources(id shard.ID, members []shard.NodeID, donor, node shard.NodeID) []shard.NodeID {
	sources, turn := []shard.NodeID{donor}, l.turnToTake(id, node)
	var dear []shard.NodeID
	for i, member := range members {
		takesThere := func(n shard.NodeID) bool { return l.Arriving(id, n) && l.RegionOf(n) == l.RegionOf(member) }
		switch near := l.RegionOf(member) == l.RegionOf(node); {
		case member == donor || member == node:
		case near && i > 0 && turn < takersPerDonor:
			sources = append(sources, member)
		case turn == 0 && (near || l.Homes[id].Move.Stage == Copying && !slices.ContainsFunc(l.Guests(id), takesThere)):
			dear = append(dear, member)
		}
	}
	return append(sources, dear...)
}

// turnToTake returns a node's place among its neighbours whose copies are arriving, or -1.
func (l *Layout) turnToTake(id shard.ID, node shard.NodeID) int {
	return slices.Index(slices.DeleteFunc(l.Neighbours(id, node), func(n shard.NodeID) bool { return !l.Arriving(id, n) }), node)
}

// PaceOf returns the bytes a second at which a node takes a snapshot of a shard. It is
// zero, for no limit, unless the planner has caused the copy.
func (l *Layout) PaceOf(id shard.ID, node shard.NodeID) int64 {
	if int(id) >= l.Shards() || !l.Arriving(id, node) {
		return 0
	}
	return l.Policy.Pace()
}
