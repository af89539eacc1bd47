package command

import (
	"encoding/binary"
	"hash/maphash"
)

// patchNode is an element that a patch has changed, and the root of a treap of them: a search tree by
// name that is a heap by a seeded hash. Nil is an empty tree. A library's B-tree took twice as long,
// since most trees have two nodes and last for one write. See journal/write-rate.md.
type patchNode struct {
	children [2]*patchNode
	priority uint64
	ledName
	patchedValue
}

// ledName is a name with its first bytes as a number, which settle most comparisons.
type ledName struct {
	lead uint64
	name []byte
}

func led(name []byte) ledName {
	var first [8]byte
	copy(first[:], name)
	return ledName{binary.BigEndian.Uint64(first[:]), name}
}

func (a *ledName) precedes(b *ledName) bool {
	return a.lead < b.lead || a.lead == b.lead && string(a.name) < string(b.name)
}

var prioritySeed = maphash.MakeSeed()

func newPatchNode(name []byte, value patchedValue) patchNode {
	return patchNode{priority: maphash.Bytes(prioritySeed, name), ledName: led(name), patchedValue: value}
}

// with returns the tree's root after it has taken a new node, or only the value if it has that name.
func (n *patchNode) with(added *patchNode) *patchNode {
	side := 0
	switch {
	case n == nil:
		return added
	case n.precedes(&added.ledName):
		side = 1
	case !added.precedes(&n.ledName):
		n.patchedValue = added.patchedValue
		return n
	}
	child := n.children[side].with(added)
	if child.priority <= n.priority {
		n.children[side] = child
		return n
	}
	n.children[side], child.children[1-side] = child.children[1-side], n
	return child
}

// above returns the first node after a name, or nil.
func (n *patchNode) above(name []byte, orEqual bool) (found *patchNode) {
	for edge := led(name); n != nil; {
		if edge.precedes(&n.ledName) || orEqual && !n.precedes(&edge) {
			found, n = n, n.children[0]
		} else {
			n = n.children[1]
		}
	}
	return found
}

// below returns the last node before a name, or nil.
func (n *patchNode) below(name []byte) (found *patchNode) {
	for edge := led(name); n != nil; {
		if n.precedes(&edge) {
			found, n = n, n.children[1]
		} else {
			n = n.children[0]
		}
	}
	return found
}

func (n *patchNode) last() *patchNode {
	for n != nil && n.children[1] != nil {
		n = n.children[1]
	}
	return n
}
