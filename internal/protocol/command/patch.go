package command

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Elements is those of a shard's large collections. See Source.
type Elements interface {
	Element(key, name []byte) (value []byte, found bool)
	Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool)
}

// Patch is what some effects have done to elements, by the key of their collection. It refers
// to the effects' bytes. The zero value is empty.
type Patch struct {
	first  *patched // Most patches are of one write, and have no other.
	others map[string]*patched
	nodes  []patchNode // The newest, with room for more.
	// lasting says that it serves many evaluations, so it keeps no gaps. A walk that failed beneath would leave a false one.
	lasting bool
}

type patched struct {
	key     []byte
	cleared bool // Nothing beneath shows through.
	names   *patchNode
	// unsorted are the latest changes, in order. They join names only when the collection is read,
	// so that one large write costs the writes of other keys little.
	unsorted []*patchNode
	gaps     gaps
}

type patchedValue struct {
	value []byte
	found bool
}

func (p *Patch) find(key []byte) *patched {
	if p.first != nil && bytes.Equal(p.first.key, key) {
		return p.first
	}
	return p.others[string(key)]
}

// put adds a collection, or replaces the one with its key.
func (p *Patch) put(c *patched) {
	if p.first == nil || bytes.Equal(p.first.key, c.key) {
		p.first = c
		return
	}
	if p.others == nil {
		p.others = make(map[string]*patched)
	}
	p.others[string(c.key)] = c
}

// Apply takes an effect on elements.
func (p *Patch) Apply(effect shard.Effect) {
	key := shard.ElementKey(effect.Key)
	c := p.find(key.Owner())
	if clears := effect.Kind == shard.ClearElements; c == nil || clears {
		c = &patched{key: key.Owner(), cleared: clears}
		if p.put(c); clears {
			return
		}
	}
	if effect.Kind == shard.PutElement {
		c.gaps.endAt(key.Name())
	}
	if len(p.nodes) == cap(p.nodes) {
		const least, most = 2, 128
		p.nodes = make([]patchNode, 0, min(max(2*cap(p.nodes), least), most))
	}
	p.nodes = append(p.nodes, newPatchNode(key.Name(), patchedValue{effect.Value, effect.Kind == shard.PutElement}))
	c.unsorted = append(c.unsorted, &p.nodes[len(p.nodes)-1])
}

// sorted is find for a collection that is to be read.
func (p *Patch) sorted(key []byte) *patched {
	c := p.find(key)
	if c == nil {
		return nil
	}
	for _, n := range c.unsorted {
		c.names = c.names.with(n)
	}
	c.unsorted = c.unsorted[:0]
	return c
}

// Element lays the patch over that of beneath.
func (p *Patch) Element(beneath Elements, key, name []byte) (value []byte, found bool) {
	if c := p.sorted(key); c != nil {
		if n := c.names.above(name, true); n != nil && bytes.Equal(n.name, name) {
			return n.value, n.found
		} else if c.cleared {
			return nil, false
		}
	}
	return beneath.Element(key, name)
}

// Walk lays the patch over that of beneath.
func (p *Patch) Walk(beneath Elements, key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	c := p.sorted(key)
	if c == nil {
		beneath.Walk(key, w, visit)
		return
	}
	m := merger{patched: c, walk: w, visit: visit, more: true, inGap: !p.lasting}
	m.gap = c.gaps.atStartOf(&w)
	if m.gap != nil {
		m.walk = m.gap.skip(w)
	}
	m.start()
	if m.more && !c.cleared {
		beneath.Walk(key, m.walk, m.offer)
	}
	for m.more && m.next != nil {
		m.takeOwn()
	}
}

// merger is a walk of a patch, beside one of what lies beneath.
type merger struct {
	*patched
	walk  shard.Walk
	visit func(name, value []byte) bool
	more  bool
	next  *patchNode

	inGap   bool // It has shown nothing yet.
	gap     *gap // The known one in which it has started, or nil.
	deleted int  // The rows that it has passed.
}

// show visits a name. The first one ends a gap.
func (m *merger) show(name, value []byte) {
	switch {
	case !m.inGap:
	case m.gap != nil && m.deleted > 0:
		m.gap.end = bytes.Clone(name)
	case m.deleted >= leastGapRows:
		m.gaps.add(&m.walk, name)
	}
	m.inGap, m.more = false, m.visit(name, value)
}

func (m *merger) start() {
	var n *patchNode
	switch w := m.walk; {
	case !w.Reverse && len(w.Edge) == 0:
		n = m.names.above(w.Prefix, true)
	case !w.Reverse:
		n = m.names.above(w.Edge, true)
	case len(w.Edge) == 0:
		n = m.names.last()
	default:
		n = m.names.below(w.Edge)
	}
	m.moveTo(n)
}

// moveTo passes only names that come before those of the walk's prefix.
func (m *merger) moveTo(n *patchNode) {
	for m.next = n; m.next != nil && !bytes.HasPrefix(m.next.name, m.walk.Prefix); m.next = m.after(m.next) {
		if !m.precedes(m.next.name, m.walk.Prefix) {
			m.next = nil
			return
		}
		if !m.walk.Pass(1) {
			m.more = false
			return
		}
	}
}

func (m *merger) after(n *patchNode) *patchNode {
	if m.walk.Reverse {
		return m.names.below(n.name)
	}
	return m.names.above(n.name, false)
}

func (m *merger) precedes(a, b []byte) bool {
	order := bytes.Compare(a, b)
	return order != 0 && (order > 0) == m.walk.Reverse
}

func (m *merger) takeOwn() {
	n := m.next
	if n.found {
		m.show(n.name, n.value)
	} else {
		m.deleted++
		m.more = m.walk.Pass(1)
	}
	if m.more {
		m.moveTo(m.after(n))
	}
}

func (m *merger) offer(name, value []byte) bool {
	for m.more && m.next != nil && m.precedes(m.next.name, name) {
		m.takeOwn()
	}
	switch {
	case !m.more:
	case m.next != nil && bytes.Equal(m.next.name, name):
		m.takeOwn()
	default:
		m.show(name, value)
	}
	return m.more
}
