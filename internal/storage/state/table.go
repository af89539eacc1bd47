package state

import (
	"bytes"
	"hash/maphash"
	"unsafe"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Sizes of a table's parts. They start small, since a node has many shards.
const (
	firstSlots      = 16
	firstChunkBytes = 512
	maxChunkBytes   = 32 << 10
	emptyTableBytes = 512
	nodeBytes       = int64(unsafe.Sizeof(node{})) + 24 // With its share of the slots.
)

// A tag that gets more than listRows rows between two flushes is taken for a list.
const listRows = 4

// ref is an index into table.nodes. Zero means none.
type ref uint32

// span is a run of bytes in table.chunks.
type span struct{ chunk, start, length uint32 }

// node is a row that was written or deleted, or a tag that has such rows.
type node struct {
	key     span
	value   span
	room    uint32 // How long value may grow where it is. Of a collection: how often it has been cleared.
	hash    uint32 // Also the priority in the tag's treap.
	version shard.Position
	expires shard.WallTime // An element has none, and keeps its lead here.
	// children order the rows of one tag. A tag's first child is the root.
	children [2]ref
	kind     nodeKind
	holds    shard.Type
	erased   bool   // Of a tag: its rows in older layers are gone.
	live     bool   // Of a tag's row: it exists, or one below it in the treap does.
	rows     uint32 // Of a tag: how many this table has. Of an element: its collection's room when it was linked.
}

type nodeKind uint8

const (
	plainRow nodeKind = iota
	taggedRow
	tagNode
)

// table holds the latest change to each key of one shard since the last freeze.
// Its nodes hold no pointers, so the collector does not scan them. Keys are
// found by hash. Only keys with a tag can be scanned, so only they pay for an
// order. A nil table is empty.
type table struct {
	seed     maphash.Seed
	section  section  // Of its rows.
	elements *table   // Nil until a large collection changes.
	slots    []uint64 // hash<<32 | ref, probed linearly and at most half full.
	nodes    []node
	chunks   [][]byte
	erasures int // Tags that are erased.
	bareRows int // At least as many as it has. See bare.go.
	spared   ref // No cleared node below this is used again, since a pin may still read its tree.
	bytes    int64

	order       keyOrder
	receipts    []receiptChunk
	answered    answeredSerials
	owedSenders int        // Of those.
	expiries    expiryHeap // Not read by a flush, so Expired may reorder it even when frozen.
}

func newTable(seed maphash.Seed, s section) *table {
	return &table{seed: seed, section: s, slots: make([]uint64, firstSlots), nodes: make([]node, 1), bytes: emptyTableBytes}
}

// size estimates the memory that t holds. It never falls.
func (t *table) size() int64 {
	if t == nil {
		return 0
	}
	return t.bytes + t.elements.size()
}

func (t *table) at(s span) []byte { return t.chunks[s.chunk][s.start : s.start+s.length] }

func (t *table) key(r ref) []byte { return t.at(t.nodes[r].key) }

// row returns a row that refers to t. Its value changes with the next write.
func (t *table) row(r ref) shard.Row {
	n := &t.nodes[r]
	row := shard.Row{Key: t.at(n.key), Version: n.version}
	if row.Exists() {
		row.Value, row.Type = t.at(n.value), n.holds
	}
	if t.section == rowSection {
		row.ExpiresAt = n.expires
	}
	return row
}

// store copies b into the chunks, with room for it to grow to the given length.
func (t *table) store(b []byte, room int) span {
	last := len(t.chunks) - 1
	if last < 0 || room > cap(t.chunks[last])-len(t.chunks[last]) {
		size := firstChunkBytes
		if last >= 0 {
			size = min(2*cap(t.chunks[last]), maxChunkBytes)
		}
		size = max(size, room)
		t.chunks = append(t.chunks, make([]byte, 0, size))
		t.bytes += int64(size)
		last++
	}
	start := len(t.chunks[last])
	t.chunks[last] = t.chunks[last][:start+room]
	copy(t.chunks[last][start:], b)
	return span{uint32(last), uint32(start), uint32(len(b))}
}

// find returns the node of a key, or of a tag.
func (t *table) find(key []byte, hash uint32, isTag bool) ref {
	mask := uint32(len(t.slots) - 1)
	for i := hash & mask; t.slots[i] != 0; i = (i + 1) & mask {
		if r := ref(t.slots[i]); uint32(t.slots[i]>>32) == hash &&
			(t.nodes[r].kind == tagNode) == isTag && bytes.Equal(t.key(r), key) {
			return r
		}
	}
	return 0
}

func (t *table) hash(key []byte) uint32 { return uint32(maphash.Bytes(t.seed, key)) }

// findTag returns a tag's node, and whether older layers' rows of it are gone.
func (t *table) findTag(tag []byte) (r ref, erased bool) {
	if t == nil {
		return 0, false
	}
	r = t.find(tag, t.hash(tag), true)
	return r, t.nodes[r].erased
}

// lookup returns a key's row, if t decides it. The row may be an absent one.
func (t *table) lookup(key []byte, hash uint64) (shard.Row, bool) {
	if t == nil {
		return shard.Row{}, false
	}
	if r := t.find(key, uint32(hash), false); r != 0 {
		return t.present(r), true
	}
	if t.erasures == 0 {
		return shard.Row{}, false
	}
	_, erased := t.findTag(t.section.runOf(key))
	return shard.Row{}, erased
}

// decides is lookup for a key whose hash is not at hand.
func (t *table) decides(key string) (shard.Row, bool) {
	if t == nil {
		return shard.Row{}, false
	}
	return t.lookup([]byte(key), maphash.String(t.seed, key))
}

func (t *table) add(key []byte, hash uint32, kind nodeKind) ref {
	if 2*len(t.nodes) > len(t.slots) {
		old := t.slots
		t.slots = make([]uint64, 2*len(old))
		for _, slot := range old {
			if slot != 0 {
				t.place(slot)
			}
		}
	}
	r := ref(len(t.nodes))
	t.nodes = append(t.nodes, node{key: t.store(key, len(key)), hash: hash, kind: kind})
	t.place(uint64(hash)<<32 | uint64(r))
	t.bytes += nodeBytes
	return r
}

// supplant gives a row's key a new node, and leaves the old one as it is.
func (t *table) supplant(old ref) ref {
	r, was, mask := ref(len(t.nodes)), t.nodes[old], uint32(len(t.slots)-1)
	i := was.hash & mask
	for ref(t.slots[i]) != old {
		i = (i + 1) & mask
	}
	t.slots[i] = uint64(was.hash)<<32 | uint64(r)
	t.nodes = append(t.nodes, node{key: was.key, hash: was.hash, kind: was.kind})
	t.bytes += nodeBytes
	return r
}

func (t *table) place(slot uint64) {
	mask := uint32(len(t.slots) - 1)
	i := uint32(slot>>32) & mask
	for t.slots[i] != 0 {
		i = (i + 1) & mask
	}
	t.slots[i] = slot
}

func (t *table) ensureTag(tag []byte) ref {
	hash := t.hash(tag)
	if r := t.find(tag, hash, true); r != 0 {
		return r
	}
	return t.add(tag, hash, tagNode)
}

// setRow gives key's node a version, which is zero for a delete. It returns the node,
// and whether that is a new row of a list.
func (t *table) setRow(key []byte, hash uint32, version shard.Position) (r ref, listed bool) {
	if r := t.find(key, hash, false); r != 0 {
		n := &t.nodes[r]
		if t.wasCleared(r) {
			if r < t.spared {
				r = t.supplant(r)
			}
			t.link(t.ensureTag(t.section.runOf(key)), r, key, version)
			return r, false
		}
		existed := n.version != 0
		if n.version = version; n.kind == taggedRow && existed != (version != 0) {
			t.relabel(t.root(t.ensureTag(t.section.runOf(key))), new(t.sought(key)))
		}
		return r, false
	}
	tag := t.section.runOf(key)
	if tag == nil {
		r = t.add(key, hash, plainRow)
		t.nodes[r].version = version
		return r, false
	}
	owner, r := t.ensureTag(tag), t.add(key, hash, taggedRow)
	t.link(owner, r, key, version)
	t.nodes[owner].rows++
	return r, t.nodes[owner].rows > listRows
}

// link puts a row's node in its tag's tree.
func (t *table) link(tag, r ref, key []byte, version shard.Position) {
	n, place := &t.nodes[r], t.sought(key)
	n.version, n.live, n.children, n.expires, n.rows = version, version != 0, [2]ref{}, shard.WallTime(place.lead), t.nodes[tag].room
	t.nodes[tag].children[0] = t.insert(t.root(tag), r, &place)
}

// apply takes an effect, with the hash of its key. It reports whether that added a row to a list.
func (t *table) apply(e shard.Effect, hash uint64, position shard.Position) (listed bool) {
	var r ref
	switch e.Kind {
	case shard.Put:
		r, listed = t.setRow(e.Key, uint32(hash), position)
		t.put(r, e)
	case shard.Delete:
		r, _ = t.setRow(e.Key, uint32(hash), 0)
		t.setExpiry(&t.nodes[r], 0)
	case shard.DeleteTag:
		if len(e.Key) == 0 {
			return false // No key has the empty tag.
		}
		tag := t.ensureTag(e.Key)
		t.nodes[tag].erased = true
		t.erasures++
		if t.section == elementSection {
			t.clear(tag)
		} else {
			t.erase(t.root(tag))
		}
	}
	return listed
}

func (t *table) put(r ref, e shard.Effect) {
	n := &t.nodes[r]
	if length := uint32(len(e.Value)); length <= n.room {
		n.value.length = length
		copy(t.at(n.value), e.Value)
	} else {
		// A value that keeps growing moves a logarithmic number of times.
		n.room = max(length, n.room+n.room/2)
		n.value = t.store(e.Value, int(n.room))
	}
	if e.ExpiresAt != 0 && e.ExpiresAt != n.expires {
		t.expiries.add(expiring{e.ExpiresAt, r})
		t.bytes += int64(unsafe.Sizeof(expiring{}))
	}
	n.holds = e.Type
	t.setExpiry(n, e.ExpiresAt)
}

func (t *table) setExpiry(n *node, at shard.WallTime) {
	if t.section == rowSection {
		n.expires = at
	}
}
