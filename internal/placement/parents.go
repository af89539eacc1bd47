package placement

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Deputies is how many of a region's first ranks every follower knows. When the
// head fails, the next of them fetches the stream for all the others.
const Deputies = 3

// treeOf returns the group with which a node holds a shard, or nil. The two groups
// of a move have a tree each, so that neither is rearranged by it.
func (l *Layout) treeOf(id shard.ID, node shard.NodeID) []shard.NodeID {
	for _, group := range [...][]shard.NodeID{l.Holders(id), l.Guests(id)} {
		if slices.Contains(group, node) {
			return group
		}
	}
	return nil
}

// HostOf returns a node's machine, or "" for an unknown node.
func (l *Layout) HostOf(id shard.NodeID) string {
	n, _ := l.Node(id)
	return n.Host
}

// Neighbours returns the nodes of a keeper's group in its region, itself included,
// in rank order. A node that does not keep the shard has none.
func (l *Layout) Neighbours(id shard.ID, node shard.NodeID) []shard.NodeID {
	region := l.RegionOf(node)
	var near []shard.NodeID
	for _, holder := range l.treeOf(id, node) {
		if l.RegionOf(holder) == region {
			near = append(near, holder)
		}
	}
	return near
}

// Parents returns the parents that a follower tries within its region, best
// first (T3). All of the result rank
// above the follower, so no cycle can form. The head has none.
func (l *Layout) Parents(id shard.ID, node shard.NodeID) []shard.NodeID {
	near, rank := l.around(id, node)
	if rank <= 0 {
		return nil
	}
	var parents []shard.NodeID
	for _, r := range l.shapeOf(near).parents(rank) {
		parents = append(parents, near[r].ID)
	}
	return parents
}

// around returns a keeper's Neighbours, and its rank among them or -1.
func (l *Layout) around(id shard.ID, node shard.NodeID) (near []Node, rank int) {
	near = l.nodesIn(l.treeOf(id, node), l.RegionOf(node))
	return near, slices.IndexFunc(near, func(n Node) bool { return n.ID == node })
}

// Shortcuts returns the secondaries that a child of its region's head tries before
// the head, given a sync set with its primary first. They are in the same region and zone,
// so the stream still enters it once, and most of its followers are a hop nearer.
// A small region has few to gain. A narrow fanout keeps its single head.
func (l *Layout) Shortcuts(id shard.ID, members []shard.NodeID, node shard.NodeID) []shard.NodeID {
	near, rank := l.around(id, node)
	if rank < 1 || l.Fanout < DefaultFanout || len(near) <= 2*l.Fanout || l.shapeOf(near).parents(rank)[0] != 0 {
		return nil
	}
	local := slices.DeleteFunc(slices.Clone(members[1:]), func(id shard.NodeID) bool {
		n, _ := l.Node(id)
		return id == node || placeOf(n) != placeOf(near[rank])
	})
	if slices.Sort(local); rank%2 == 0 { // The secondaries share the work.
		slices.Reverse(local)
	}
	return local
}

// MayFeed reports whether parent may feed child without being a member: if it ranks
// above it in their region. While a shard is copied, its holders rank above its guests.
func (l *Layout) MayFeed(id shard.ID, parent, child shard.NodeID) bool {
	ranks := l.treeOf(id, parent)
	if ranks != nil && l.Homes[id].Move.Stage == Copying {
		ranks = l.Keepers(id)
	}
	return l.RegionOf(parent) == l.RegionOf(child) && slices.Index(ranks, parent) < slices.Index(ranks, child)
}

// Sources orders a sync set, given primary first, as parents for a node: the
// secondary that gets the stream there soonest comes first, and the primary
// last (T1).
func (l *Layout) Sources(members []shard.NodeID, node shard.NodeID) []shard.NodeID {
	from, to := l.RegionOf(members[0]), l.RegionOf(node)
	sources := slices.Clone(members[1:])
	slices.SortStableFunc(sources, func(a, b shard.NodeID) int {
		viaA, viaB := l.RegionOf(a), l.RegionOf(b)
		d := l.Distances
		return cmp.Or(
			cmp.Compare(d.Between(from, viaA)+d.Between(viaA, to), d.Between(from, viaB)+d.Between(viaB, to)),
			cmp.Compare(d.Between(viaA, to), d.Between(viaB, to)),
			First(l.SameZone(a, node), l.SameZone(b, node)),
		)
	})
	return slices.DeleteFunc(append(sources, members[0]), func(n shard.NodeID) bool { return n == node })
}
