package tree

import "slices"

// turns lets a node take the planner's snapshots one at a time. Each then leaves its
// donor's place soon, and all of a group's nodes finish a shard together.
type turns struct {
	taker   *Branch
	waiting []*Branch
}

// takeTurn reports whether the copy may fetch now. If not, it is reviewed when it might.
func (b *Branch) takeTurn() bool {
	t := &b.node.turns
	switch {
	case !b.host.Layout.Arriving(b.copy.ID, b.host.Self.Node):
		return true
	case t.taker == nil:
		t.taker = b
	case !slices.Contains(t.waiting, b):
		t.waiting = append(t.waiting, b)
	}
	return t.taker == b
}

// leave ends a copy's turn, or its wait for one.
func (t *turns) leave(b *Branch) {
	t.waiting = slices.DeleteFunc(t.waiting, func(other *Branch) bool { return other == b })
	if t.taker != b {
		return
	}
	waiting := t.waiting
	*t = turns{}
	for _, next := range waiting {
		next.Review()
	}
}
