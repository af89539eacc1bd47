package mutate

import (
	"bytes"

	"github.com/RaduBerinde/btreemap"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Elements is those of a shard's large collections. See collection.Source.
type Elements interface {
	Element(key, name []byte) (value []byte, found bool)
	Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool)
}

// Patch is what some effects have done to elements, by the key of their collection. It refers
// to the effects' bytes. The zero value is empty.
type Patch struct{ collections map[string]*patched }

type patched struct {
	cleared bool // Nothing beneath shows through.
	names   *btreemap.BTreeMap[[]byte, patchedValue]
}

type patchedValue struct {
	value []byte
	found bool
}

const treeDegree = 8

// Apply takes an effect on elements.
func (p *Patch) Apply(effect shard.Effect) {
	key := shard.ElementKey(effect.Key)
	c := p.collections[string(key.Owner())]
	if clears := effect.Kind == shard.ClearElements; c == nil || clears {
		if p.collections == nil {
			p.collections = make(map[string]*patched)
		}
		c = &patched{clears, btreemap.NewWithFreeList(treeDegree, bytes.Compare, noFreeNodes)}
		if p.collections[string(key.Owner())] = c; clears {
			return
		}
	}
	c.names.ReplaceOrInsert(key.Name(), patchedValue{effect.Value, effect.Kind == shard.PutElement})
}

// noFreeNodes spares each tree a list of its own. None ever frees a node.
var noFreeNodes = btreemap.NewFreeList[[]byte, patchedValue](0)

// Element lays the patch over that of beneath.
func (p *Patch) Element(beneath Elements, key, name []byte) (value []byte, found bool) {
	if c := p.collections[string(key)]; c != nil {
		if _, v, changed := c.names.Get(name); changed || c.cleared {
			return v.value, v.found
		}
	}
	return beneath.Element(key, name)
}

// Walk lays the patch over that of beneath.
func (p *Patch) Walk(beneath Elements, key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	c := p.collections[string(key)]
	if c == nil {
		beneath.Walk(key, w, visit)
		return
	}
	m := merger{patched: c, walk: w, visit: visit, more: true}
	if m.start(); !c.cleared {
		beneath.Walk(key, w, m.offer)
	}
	for m.more && m.name != nil {
		m.takeOwn()
	}
}

// merger is a walk of a patch, beside one of what lies beneath.
type merger struct {
	*patched
	walk  shard.Walk
	visit func(name, value []byte) bool
	more  bool

	name  []byte // The patch's next, or nil.
	value patchedValue
}

func (m *merger) start() {
	switch w := m.walk; {
	case !w.Reverse && len(w.Edge) == 0:
		m.names.AscendFunc(btreemap.GE(w.Prefix), btreemap.Max[[]byte](), m.stopAt)
	case !w.Reverse:
		m.names.AscendFunc(btreemap.GE(w.Edge), btreemap.Max[[]byte](), m.stopAt)
	case len(w.Edge) == 0:
		m.names.DescendFunc(btreemap.Max[[]byte](), btreemap.Min[[]byte](), m.stopAt)
	default:
		m.names.DescendFunc(btreemap.LT(w.Edge), btreemap.Min[[]byte](), m.stopAt)
	}
}

// stopAt passes only names that come before those of the walk's prefix.
func (m *merger) stopAt(name []byte, value patchedValue) (goOn bool) {
	if !bytes.HasPrefix(name, m.walk.Prefix) {
		return m.precedes(name, m.walk.Prefix)
	}
	m.name, m.value = name, value
	return false
}

func (m *merger) precedes(a, b []byte) bool {
	order := bytes.Compare(a, b)
	return order != 0 && (order > 0) == m.walk.Reverse
}

func (m *merger) takeOwn() {
	name := m.name
	switch m.more, m.name = !m.value.found || m.visit(name, m.value.value), nil; {
	case !m.more:
	case m.walk.Reverse:
		m.names.DescendFunc(btreemap.LT(name), btreemap.Min[[]byte](), m.stopAt)
	default:
		m.names.AscendFunc(btreemap.GT(name), btreemap.Max[[]byte](), m.stopAt)
	}
}

func (m *merger) offer(name, value []byte) bool {
	for m.more && m.name != nil && m.precedes(m.name, name) {
		m.takeOwn()
	}
	switch {
	case !m.more:
	case bytes.Equal(m.name, name):
		m.takeOwn()
	default:
		m.more = m.visit(name, value)
	}
	return m.more
}
