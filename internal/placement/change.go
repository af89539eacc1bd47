package placement

import (
	"errors"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// ErrOtherBase reports a Change that does not follow the layout that it was given.
var ErrOtherBase = errors.New("the change is for another layout")

// Change is the difference between two layouts. A shard's move takes about a
// hundred bytes of it, however large the cluster is.
type Change struct {
	From    shard.LayoutVersion `json:"from"`
	Version shard.LayoutVersion `json:"version"`
	Nodes   []Node              `json:"nodes,omitempty"` // New or changed.
	Gone    []shard.NodeID      `json:"gone,omitempty"`
	Groups  map[GroupID]Group   `json:"groups,omitempty"`
	Homes   map[shard.ID]Home   `json:"homes,omitempty"`
	Orders  *Orders             `json:"orders,omitempty"`

	Distances *Distances       `json:"distances,omitempty"`
	Displaced *shard.ClusterID `json:"displaced,omitempty"`
}

// Diff returns what makes next out of an earlier layout of its cluster.
func Diff(old, next *Layout) Change {
	c := Change{From: old.Version, Version: next.Version, Groups: map[GroupID]Group{}, Homes: map[shard.ID]Home{}}
	if !alike(old.Nodes, next.Nodes) {
		c.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), func(n Node) bool { was, _ := old.Node(n.ID); return was == n })
		for _, n := range old.Nodes {
			if _, stays := next.Node(n.ID); !stays {
				c.Gone = append(c.Gone, n.ID)
			}
		}
	}
	for i, g := range next.EachGroup {
		if int(i) >= len(old.Groups) || g.Closing != old.Groups[i].Closing || !alike(g.Nodes, old.Groups[i].Nodes) || !alike(g.Leads, old.Groups[i].Leads) {
			c.Groups[i] = g
		}
	}
	for id, h := range next.Homes {
		if was := old.Homes[id]; h.Group != was.Group || h.Move != was.Move || h.Region != was.Region || h.Ordered != was.Ordered || h.Held != was.Held ||
			!alike(h.Members, was.Members) || !alike(h.Unfilled, was.Unfilled) {
			c.Homes[shard.ID(id)] = h
		}
	}
	if !old.equal(next.Orders) {
		c.Orders = &next.Orders
	}
	if !old.Distances.Equal(next.Distances) {
		c.Distances = &next.Distances
	}
	if old.Displaced != next.Displaced {
		c.Displaced = &next.Displaced
	}
	return c
}

// alike is slices.Equal, and quick for what a layout shares with the one before it.
func alike[E comparable](a, b []E) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}

// Regroups reports whether a change alters any node, group or region.
func (c Change) Regroups() bool {
	return len(c.Nodes)+len(c.Gone)+len(c.Groups) > 0 || c.Distances != nil
}

func (c Change) empty() bool {
	return !c.Regroups() && len(c.Homes) == 0 && c.Orders == nil && c.Displaced == nil
}

// Apply returns the layout after some changes in a row.
func (l *Layout) Apply(changes ...Change) (*Layout, error) {
	next := new(*l)
	if next.Homes = slices.Clone(l.Homes); slices.ContainsFunc(changes, Change.Regroups) {
		next.Nodes, next.Groups = slices.Clone(l.Nodes), slices.Clone(l.Groups)
	}
	for _, c := range changes {
		if c.From != next.Version {
			return nil, ErrOtherBase
		}
		next.Version = c.Version
		for _, n := range c.Nodes {
			next.putNode(n)
		}
		if len(c.Gone) > 0 {
			next.Nodes = slices.DeleteFunc(next.Nodes, func(n Node) bool { return slices.Contains(c.Gone, n.ID) })
		}
		for _, i := range slices.Sorted(maps.Keys(c.Groups)) {
			if int(i) == len(next.Groups) {
				next.Groups = append(next.Groups, Group{})
			}
			if i < 0 || int(i) >= len(next.Groups) {
				return nil, ErrOtherBase
			}
			next.Groups[i] = c.Groups[i]
		}
		for id, home := range c.Homes {
			if int(id) >= len(next.Homes) {
				return nil, ErrOtherBase
			}
			next.Homes[id] = home
		}
		if c.Distances != nil {
			next.Distances = *c.Distances
		}
		if c.Displaced != nil {
			next.Displaced = *c.Displaced
		}
		if c.Orders != nil {
			next.Orders = *c.Orders
		}
	}
	return next, nil
}

// Concerns reports whether a change to a layout matters to a node's own copies,
// or to whom it can reach.
func (c Change) Concerns(old *Layout, node shard.NodeID) bool {
	group := old.GroupOf(node)
	for id, home := range c.Homes {
		if home.involves(group) || old.Homes[id].involves(group) {
			return true
		}
	}
	return c.Regroups() || c.Orders != nil
}
