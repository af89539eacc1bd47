package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
)

// parentList is a follower's possible parents: those above it in its region, and then the sync set (T3).
// A cohort's shards all have the same, and change it together. So a node keeps the last few that it has worked out.
type parentList struct {
	layout  *placement.Layout
	group   placement.GroupID
	move    placement.Move
	members []shard.NodeID

	rank    int              // This node's in its region, or -1 if it does not keep the shards.
	parents []possibleParent // Best first.
}

// keptLists covers a few cohorts whose configs arrive mixed.
const keptLists = 4

// possibleParent is one node of a parentList.
type possibleParent struct {
	peer    *peer.Peer
	member  bool // The config lists its node.
	outside bool // A member, and neither a shortcut nor above this follower in its region.
	far     bool // In another region.
}

// parentsOf returns the list for a shard with these members. It must not be changed.
func (n *Node) parentsOf(id shard.ID, members []shard.NodeID) *parentList {
	layout, self := n.host.Layout, n.host.Self.Node
	home := &layout.Homes[id]
	for _, l := range n.lists {
		if l.layout == layout && l.group == home.Group && l.move == home.Move && slices.Equal(l.members, members) {
			return l
		}
	}
	l := &parentList{layout: layout, group: home.Group, move: home.Move, members: members}
	l.rank = slices.Index(layout.Neighbours(id, self), self)
	inside := append(layout.Shortcuts(id, members, self), layout.Parents(id, self)...)
	for i, node := range slices.Concat(inside, layout.Sources(members, self)) {
		l.parents = append(l.parents, n.parentAt(node, members, i >= len(inside)))
	}
	n.lists = append(n.lists[max(0, len(n.lists)+1-keptLists):], l)
	return l
}

func (n *Node) parentAt(node shard.NodeID, members []shard.NodeID, outside bool) possibleParent {
	layout := n.host.Layout
	far := layout.RegionOf(node) != layout.RegionOf(n.host.Self.Node)
	return possibleParent{peer: n.host.Peers.Get(node), member: slices.Contains(members, node), outside: outside, far: far}
}
