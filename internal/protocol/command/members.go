package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// collection is the members of one key, small or large. An absent key is an empty one.
type collection struct {
	runner    *Runner
	key       []byte
	kind      shard.Type // Without shard.Large.
	expiresAt shard.WallTime
	size      int
	large     bool
	changed   bool

	items []byte // Of a small one. They are the row's own until it has changed.
	// Every place in a large sorted set is at or above floor, and below ceiling unless that is empty.
	// They let a walk start past the deleted elements that trimming leaves. For a hash's floor, see deadlines.go.
	floor, ceiling []byte
	loose          looseBounds
}

// open returns the collection of the command's first key.
func (r *Runner) open(kind shard.Type) (*collection, *wire.Refusal) {
	return &r.first, r.first.load(r, r.keys[0], kind)
}

// openKey returns the collection of any key, which may be of any of the kinds.
func (r *Runner) openKey(key []byte, kinds ...shard.Type) (*collection, *wire.Refusal) {
	c := new(collection)
	return c, c.load(r, key, kinds...)
}

func (c *collection) load(r *Runner, key []byte, kinds ...shard.Type) *wire.Refusal {
	row := r.source.Row(key)
	if *c = (collection{runner: r, key: key, kind: kinds[0]}); !row.Exists() {
		return nil
	}
	if !slices.Contains(kinds, row.Type&^shard.Large) {
		return wire.ErrWrongType
	}
	c.kind, c.large, c.expiresAt = row.Type&^shard.Large, row.Type.IsLarge(), KeyDeadline(row)
	if c.size, c.items = cutCount(row.Value); c.large {
		bounds, _ := cutItem(c.items)
		c.floor, c.ceiling, c.items = bounds.name, bounds.value, nil
	}
	return nil
}

// get returns a member's value.
func (c *collection) get(name []byte) (value []byte, found bool) {
	if c.timed() {
		f, found := c.getField(name)
		return f.value, found
	}
	return c.getUntimed(name)
}

// getUntimed is get for a member that has no lifetime.
func (c *collection) getUntimed(name []byte) (value []byte, found bool) {
	r := c.runner
	switch {
	case !r.spend(visitsOf(name)) || len(name) > shard.MaxMemberBytes:
		return nil, false
	case c.large:
		r.name = c.appendElementName(r.name[:0], name)
		value, found = r.source.Element(c.key, r.name)
		r.spend(len(value) / BytesPerVisit)
		return value, found
	}
	it, start, end := c.find(name)
	return it.value, start < end
}

func (c *collection) has(name []byte) bool {
	_, found := c.get(name)
	return found
}

// find returns where a member lies among the items, or their end.
func (c *collection) find(name []byte) (_ item, start, end int) {
	for start < len(c.items) {
		it, rest := cutItem(c.items[start:])
		if end = len(c.items) - len(rest); bytes.Equal(it.name, name) {
			return it, start, end
		}
		start = end
	}
	return item{}, start, start
}

func (c *collection) appendElementName(dst, name []byte) []byte {
	return append(appendHash(dst, c.kind, hashOf(name)), name...)
}

// each visits the members, in no order that a caller may rely on.
func (c *collection) each(visit func(item) bool) { c.eachFrom(0, c.size, visit) }

// eachFrom visits all of a small collection, and those members of a large one whose hashes are at least from.
func (c *collection) eachFrom(from nameHash, expect int, visit func(item) bool) {
	if !c.large {
		eachItem(c.items, func(it item) bool { return c.runner.visit() && visit(it) })
		return
	}
	w := shard.Walk{Prefix: memberPrefixes[c.kind], Expect: expect}
	if from != 0 {
		w.Edge = appendHash(nil, c.kind, from)
	}
	c.walk(w, visit)
}

func eachItem(items []byte, visit func(item) bool) {
	for more := true; more && len(items) > 0; {
		var it item
		it, items = cutItem(items)
		more = visit(it)
	}
}

// walk stops at the last member, and so does not search deleted elements for another.
func (c *collection) walk(w shard.Walk, visit func(item) bool) {
	left, r := c.size, c.runner
	if w.Expect = min(w.Expect, left); left > 0 && !r.Stopped() {
		r.source.Walk(c.key, w, func(name, value []byte) bool {
			left--
			it := itemOf(name, value)
			if c.timed() {
				it = fieldOf(name, value).item
			}
			return r.spend(visitsOf(it.name)+len(value)/BytesPerVisit) && visit(it) && left > 0
		})
	}
}

// put gives a member a value.
func (c *collection) put(it item) {
	old, found := c.get(it.name)
	c.replace(it, old, found)
}

// replace is put, given what get has just returned. Only a hash counts an equal value as a change, as in Redis.
func (c *collection) replace(it item, old []byte, found bool) {
	if c.timed() {
		c.putField(field{item: it})
	} else {
		c.replaceUntimed(it, old, found)
	}
}

// replaceUntimed is replace for a member that has no lifetime.
func (c *collection) replaceUntimed(it item, old []byte, found bool) {
	if found && c.kind != shard.TypeHash && bytes.Equal(old, it.value) || c.runner.Stopped() {
		return
	}
	if !found {
		c.size++
	}
	if !c.large {
		c.replaceItem(it)
		return
	}
	if found && c.kind == shard.TypeSortedSet {
		c.changePlace(shard.DeleteElement, item{it.name, old})
	}
	c.putElements(it)
}

func (c *collection) replaceItem(it item) {
	_, start, end := c.find(it.name)
	if c.kind == shard.TypeSortedSet {
		c.splice(start, end, nil)
		for start = 0; start < len(c.items); {
			next, rest := cutItem(c.items[start:])
			if compareItems(next, it) > 0 {
				break
			}
			start = len(c.items) - len(rest)
		}
		end = start
	}
	var room [128]byte
	c.splice(start, end, appendBytes(appendBytes(room[:0], it.name), it.value))
	if len(c.items) > maxSmallBytes {
		c.enlarge()
	}
}

// enlarge moves the items of a small collection to elements.
func (c *collection) enlarge() {
	c.splice(0, 0, nil) // The effects outlast the row's bytes.
	c.runner.store.Apply(Clear(c.key))
	eachItem(c.items, func(it item) bool {
		c.putElements(it)
		return true
	})
	c.large, c.items = true, nil
}

func compareItems(a, b item) int {
	return cmp.Or(bytes.Compare(a.value, b.value), bytes.Compare(a.name, b.name))
}

func (c *collection) splice(start, end int, with []byte) {
	if !c.changed {
		const roomToGrow = 64
		c.items, c.changed = append(c.runner.room(len(c.items)+roomToGrow), c.items...), true
	}
	c.items = slices.Replace(c.items, start, end, with...)
}

func (c *collection) putElements(it item) {
	if c.changeMember(shard.PutElement, it); c.kind != shard.TypeSortedSet {
		return
	}
	place := c.changePlace(shard.PutElement, it)
	if bytes.Compare(place, c.floor) < 0 {
		c.floor = place
	}
	if bytes.Compare(place, c.ceiling) >= 0 {
		c.ceiling = nil
	}
}

// elementKey starts the key of one of a member's elements.
func (c *collection) elementKey(it item) []byte {
	const framing = 16
	return shard.AppendElementKey(c.runner.room(len(c.key)+len(it.name)+framing), c.key, nil)
}

func (c *collection) changeMember(kind shard.EffectKind, it item) {
	c.changed = true
	c.runner.store.Apply(shard.Effect{Kind: kind, Key: c.appendElementName(c.elementKey(it), it.name), Value: it.value})
}

func (c *collection) changePlace(kind shard.EffectKind, it item) (place []byte) {
	start := append(c.elementKey(it), placeMark)
	key := append(append(start, it.value...), it.name...)
	c.runner.store.Apply(shard.Effect{Kind: kind, Key: key})
	if place = key[len(start):]; kind == shard.DeleteElement {
		c.vacate(place)
	}
	return place
}

// remove reports whether there was such a member.
func (c *collection) remove(name []byte) bool {
	value, found := c.get(name)
	if found {
		c.drop(item{name, value})
	}
	return found
}

// drop removes a member that it has.
func (c *collection) drop(it item) {
	if c.size == 1 {
		c.empty()
	} else if c.size--; !c.large {
		_, start, end := c.find(it.name)
		c.splice(start, end, nil)
	} else if c.timed() {
		f, _ := c.getField(it.name)
		c.deleteElements(f)
	} else if c.changeMember(shard.DeleteElement, item{name: it.name}); c.kind == shard.TypeSortedSet {
		c.changePlace(shard.DeleteElement, it)
	}
}

// dropPicked removes the members picked, which it has.
func (c *collection) dropPicked() {
	r := c.runner
	if r.picked.len() == c.size {
		c.empty()
		return
	}
	for i := 0; i < r.picked.len() && !r.Stopped(); i++ {
		c.drop(r.picked.at(i))
	}
}

// empty removes every member in constant time. Only save may follow.
func (c *collection) empty() { c.changed, c.size = c.changed || c.size > 0, 0 }

// save logs the head, if anything has changed. It comes before any change to another key.
func (c *collection) save() {
	switch {
	case !c.changed:
	case c.size == 0:
		Delete(c.key, c.large, c.runner.store.Apply)
	case c.timed():
		c.runner.store.Apply(timedHead{c.size, bytes.Clone(c.floor), c.expiresAt}.effect(c.key))
	default:
		c.tighten()
		c.shortenBounds()
		head := shard.Effect{Kind: shard.Put, Key: c.key, Type: c.kind, ExpiresAt: c.expiresAt}
		head.Value = binary.AppendUvarint(c.runner.room(len(c.items)+len(c.floor)+len(c.ceiling)+binary.MaxVarintLen64), uint64(c.size))
		if head.Value = append(head.Value, c.items...); c.large {
			head.Type, head.Value = c.kind|shard.Large, appendBytes(appendBytes(head.Value, c.floor), c.ceiling)
		}
		c.runner.store.Apply(head)
	}
}

// Delete gives apply the effects that delete a key of any type, and the elements of a large one.
func Delete(key []byte, large bool, apply func(shard.Effect)) {
	if large {
		apply(Clear(key))
	}
	apply(shard.Effect{Kind: shard.Delete, Key: key})
}

// Clear returns the effect that frees a key's elements.
func Clear(key []byte) shard.Effect {
	return shard.Effect{Kind: shard.ClearElements, Key: shard.AppendElementKey(nil, key, nil)}
}

// overwrite replaces whatever the first key holds with the members picked, and replies with their number.
func (r *Runner) overwrite(kind shard.Type) {
	if old := r.source.Row(r.keys[0]); old.Exists() {
		Delete(r.keys[0], old.Type.IsLarge(), r.store.Apply)
	}
	c := collection{runner: r, key: r.keys[0], kind: kind}
	for it := range r.picked.all {
		it.value = append(r.room(len(it.value)), it.value...) // Its effect outlasts the picks.
		c.replace(it, nil, false)
	}
	c.save()
	r.out.count(c.size)
}
