package state

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// The rows of one tag in a table form a treap: a search tree by key that is a
// heap by hash. The hash is seeded at random, so no order of keys unbalances it.

func (t *table) root(tag ref) ref { return t.nodes[tag].children[0] }

// sought is a key on its way down a tree. The lead of an element is the first bytes of its name. Each node has its own, so
// most comparisons do not wait for the node's key to come from memory. Other rows have the lead zero.
type sought struct {
	key  []byte
	lead uint64
}

func (t *table) sought(key []byte) sought {
	var first [8]byte
	if t.section == elementSection {
		copy(first[:], shard.ElementKey(key).Name())
	}
	return sought{key, binary.BigEndian.Uint64(first[:])}
}

func (t *table) compare(s *sought, n *node) int {
	if s.lead != uint64(n.expires) && t.section == elementSection {
		return cmp.Compare(s.lead, uint64(n.expires))
	}
	t.warmChildren(n)
	return bytes.Compare(s.key, t.at(n.key))
}

// descend returns a key's row in a tree, or zero.
func (t *table) descend(root ref, key *sought) ref {
	for root != 0 {
		order := t.compare(key, &t.nodes[root])
		if order == 0 {
			break
		}
		root = t.nodes[root].children[max(order, 0)]
	}
	return root
}

// insert adds the row r, whose key is given, and returns the tree's new root.
func (t *table) insert(root, r ref, key *sought) ref {
	if root == 0 {
		return r
	}
	top, side := &t.nodes[root], 0
	if t.compare(key, top) > 0 {
		side = 1
	}
	child := t.insert(top.children[side], r, key)
	if t.nodes[child].hash <= top.hash {
		top.children[side], top.live = child, top.live || t.nodes[child].live
		return root
	}
	top.children[side] = t.nodes[child].children[1-side]
	t.nodes[child].children[1-side] = root
	t.label(top)
	t.label(&t.nodes[child])
	return child
}

func (t *table) label(n *node) {
	n.live = n.version != 0 || t.nodes[n.children[0]].live || t.nodes[n.children[1]].live
}

// relabel follows the deletion of one of a tree's rows, or its return.
func (t *table) relabel(root ref, key *sought) {
	n := &t.nodes[root]
	if order := t.compare(key, n); order != 0 {
		t.relabel(n.children[max(order, 0)], key)
	}
	t.label(n)
}

// erase deletes a tree's rows.
func (t *table) erase(root ref) {
	for n := &t.nodes[root]; n.live; n = &t.nodes[n.children[1]] {
		n.version, n.expires, n.live = 0, 0, false
		t.erase(n.children[0])
	}
}

// warmChildren lets the misses of n's children overlap the miss of its key.
func (t *table) warmChildren(n *node) {
	prefetch.Object(&t.nodes[n.children[0]])
	prefetch.Object(&t.nodes[n.children[1]])
}

// walk visits a tree's rows in key order.
func (t *table) walk(root ref, visit func(ref)) {
	for ; root != 0; root = t.nodes[root].children[1] {
		t.walk(t.nodes[root].children[0], visit)
		visit(root)
	}
}

// scan visits, in w's direction, the rows of a tree that lie in w. It stops,
// and returns false, when visit does.
func (t *table) scan(root ref, w *scanRange, visit func(ref) bool) bool {
	first := 0
	if w.reverse {
		first = 1
	}
	for root != 0 && (t.nodes[root].live || !w.liveOnly) {
		n := &t.nodes[root]
		t.warmChildren(n)
		warmFrom(t.chunks[n.key.chunk], int(n.key.start)) // The value usually follows its key.
		switch key := t.at(n.key); {
		case bytes.Compare(key, w.low) < 0:
			root = n.children[1]
		case bytes.Compare(key, w.high) >= 0:
			root = n.children[0]
		default:
			if !t.scan(n.children[first], w, visit) || !visit(root) {
				return false
			}
			root = n.children[1-first]
		}
	}
	return true
}
