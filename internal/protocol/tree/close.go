package tree

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/wire"
)

// Close takes a copy out of its tree for good.
func (b *Branch) Close() {
	b.withdraw()
	b.dropChildren(func(ch *child) bool { return b.decline(ch.peer, ch.ticket, wire.Unwilling) })
	b.node.held = slices.DeleteFunc(b.node.held, func(other *Branch) bool { return other == b })
	b.node.merging.held = slices.DeleteFunc(b.node.merging.held, func(other *Branch) bool { return other == b })
	b.node.turns.leave(b)
	b.node.copies--
	b.node.branches = slices.DeleteFunc(b.node.branches, func(other *Branch) bool { return other == b })
}
