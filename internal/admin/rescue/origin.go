package rescue

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// original reports that a copy is not empty, and is known not to have been refilled under a rebuild's layout.
func (e evidence) original(c Copy) bool {
	return c.Last.Position != 0 && c.Past != nil && !c.Past.Seats.Refilled
}

// basis returns the layout that the rebuild goes on from, without the planner's steps since.
func (e evidence) basis() *placement.Layout { return cmp.Or(e.origin.Layout, e.Layout) }

func (e evidence) planned(node shard.NodeID) bool {
	return slices.Contains(e.basis().Keepers(e.id), node)
}

// arriving reports that a node is only building its copy. The planner ends that when the group needs the node,
// which says nothing of its past, so the basis counts too. A node that had freed the copy since would have
// replaced the basis before it was sealed.
func (e evidence) arriving(c Copy) bool {
	node, basis := c.Member.Node, e.basis()
	if slices.Contains(e.named, node) { // A layout that is older than its seat takes a former member for a new node.
		return false
	}
	return e.Layout.Arriving(e.id, node) || basis.Arriving(e.id, node) && c.Past != nil
}

// latecomer reports a node that was given the shard during the rebuild, and that nothing shows to have had it before.
func (e evidence) latecomer(node shard.NodeID) bool {
	if c := e.Copy(node, e.id); c != nil && (e.original(Copy{shard.Member{Node: node}, *c}) || c.Past == nil) {
		return false
	}
	remembered := slices.ContainsFunc(e.past, func(s shard.Seat) bool { return s.Node == node })
	_, listed := e.Config(e.id).Listed(node)
	return e.origin.Layout != nil && !e.planned(node) && !remembered && !listed && !slices.Contains(e.named, node)
}
