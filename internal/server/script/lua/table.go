package lua

import (
	"maps"
	"math"
	"math/bits"
	"slices"
)

// Table has an array for the keys from 1 to some size, and fields for all others, in the order in which they were added.
//
// The length of a table with holes depends on the size of its array. So that size changes when Lua's would, and to the
// same value: once the fields have used up their room, to the largest power of two that is more than half full.
type Table struct {
	metatable *Table
	items     []Value // The start of the array, of which the rest is nil.
	fields    []field // A removed one stays, with a nil value, until the room is used up.
	index     *index  // Nil while the fields are few.
	size      int     // Of the array. No field has a key within it.
	room      int     // For fields.
	frozen    bool
}

type field struct{ key, value Value }

// index has the places of the fields. Go's maps have a random seed, so no script can choose keys that collide.
type index struct {
	names  map[String]int32
	others map[Value]int32
}

const (
	searchedFields = 8
	countedPerStep = 4 // Keys, when a table is rearranged.
	maxArrayBits   = 26
	readOnlyTable  = "Attempt to modify a readonly table"
)

// Freeze keeps a table from ever changing again.
func (t *Table) Freeze() { t.frozen = true }

// FrozenTable returns a table that nothing can change. Its metatable may be nil.
func FrozenTable(fields map[string]Value, metatable *Table) *Table {
	t := &Table{metatable: metatable, frozen: true}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		t.addField(String(name), fields[name])
	}
	return t
}

// NewTable returns a table with room for some items and some fields.
func (m *Machine) NewTable(items, fields int) *Table {
	m.Allocate(tableBytes + items*slotBytes)
	return &Table{items: make([]Value, items), fields: make([]field, 0, min(fields, searchedFields)), size: items, room: roomFor(fields)}
}

// roomFor rounds up to a power of two.
func roomFor(fields int) int {
	if fields == 0 {
		return 0
	}
	return 1 << bits.Len(uint(fields-1))
}

// PlaceOf returns the place that a key would have in an array, from 1, or else zero.
func PlaceOf(key Value) int {
	if n, is := key.(Number); is && n >= 1 && n <= math.MaxInt32 && n == Number(int(n)) {
		return int(n)
	}
	return 0
}

// findName returns the place of a field, or -1.
func (t *Table) findName(name String) int {
	if t.index != nil {
		return int(t.index.names[name]) - 1
	}
	for i := range t.fields {
		if key, is := t.fields[i].key.(String); is && key == name {
			return i
		}
	}
	return -1
}

// find is findName for any key.
func (t *Table) find(key Value) int {
	if name, is := key.(String); is {
		return t.findName(name)
	}
	if t.index != nil {
		return int(t.index.others[key]) - 1
	}
	for i := range t.fields {
		if t.fields[i].key == key {
			return i
		}
	}
	return -1
}

func (t *Table) valueAt(place int) Value {
	if place < 0 {
		return nil
	}
	return t.fields[place].value
}

// Field returns the value of a name that is too short to charge for.
func (t *Table) Field(name string) Value { return t.valueAt(t.findName(String(name))) }

// Item returns the value of an integer.
func (t *Table) Item(n int) Value {
	switch {
	case n >= 1 && n <= len(t.items):
		return t.items[n-1]
	case len(t.fields) == 0:
		return nil
	}
	return t.valueAt(t.find(Number(n)))
}

// RawGet is rawget.
func (m *Machine) RawGet(t *Table, key Value) Value {
	if name, is := key.(String); is {
		m.Scan(len(name))
		return t.valueAt(t.findName(name))
	}
	if place := PlaceOf(key); place > 0 && place <= len(t.items) {
		return t.items[place-1]
	}
	m.owed++
	return t.valueAt(t.find(key))
}

// checkWritable comes before every change of a table.
func (m *Machine) checkWritable(t *Table) {
	if t.frozen {
		m.fail(readOnlyTable)
	}
}

// SetMetatable takes nil for none.
func (m *Machine) SetMetatable(t, metatable *Table) {
	m.checkWritable(t)
	t.metatable = metatable
}

// RawSet is rawset.
func (m *Machine) RawSet(t *Table, key, value Value) {
	m.checkWritable(t)
	m.Work(1)
	place := PlaceOf(key)
	if place > 0 && place <= t.size {
		m.store(t, place, value)
		return
	}
	m.checkKey(key)
	if known := t.find(key); known >= 0 {
		t.fields[known].value = value
		return
	}
	if value == nil && place == 0 { // In Lua even a nil takes room, which matters only to the array.
		return
	}
	if len(t.fields) >= t.room {
		m.rearrange(t, place)
	}
	if place > 0 && place <= t.size {
		m.store(t, place, value)
		return
	}
	m.Allocate(fieldBytes)
	t.addField(key, value)
}

// SetItem is RawSet for an integer.
func (m *Machine) SetItem(t *Table, n int, value Value) {
	if n < 1 || n > t.size {
		m.RawSet(t, NumberOf(float64(n)), value)
		return
	}
	m.checkWritable(t)
	m.Work(1)
	m.store(t, n, value)
}

// setItems stores the values of a constructor behind some earlier ones, and makes the array large enough.
func (m *Machine) setItems(t *Table, earlier int, values []Value) {
	m.checkWritable(t)
	if last := earlier + len(values); last > t.size {
		m.resize(t, last)
	}
	for i, value := range values {
		m.store(t, earlier+i+1, value)
	}
}

// MoveItems copies some items to a place nearby, as if all at once.
func (m *Machine) MoveItems(t *Table, from, to, count int) {
	const movedPerStep = 16
	m.checkWritable(t)
	for count > 0 {
		if min(from, to) >= 1 && max(from, to)-1+count <= len(t.items) {
			m.Work(Steps(count / movedPerStep))
			copy(t.items[to-1:], t.items[from-1:][:count])
			return
		}
		m.Work(2)
		count--
		if to > from {
			m.SetItem(t, to+count, t.Item(from+count))
		} else {
			m.SetItem(t, to, t.Item(from))
			from, to = from+1, to+1
		}
	}
}

func (m *Machine) checkKey(key Value) {
	switch k := key.(type) {
	case nil:
		m.fail("table index is nil")
	case Number:
		if math.IsNaN(float64(k)) {
			m.fail("table index is NaN")
		}
	case String:
		m.Scan(2 * len(k))
	}
}

// store takes a place within the array.
func (m *Machine) store(t *Table, place int, value Value) {
	if more := place - len(t.items); more > 0 {
		if value == nil {
			return
		}
		m.Allocate(more * slotBytes)
		t.items = append(t.items, make([]Value, more)...)
	}
	t.items[place-1] = value
}

func (t *Table) addField(key, value Value) {
	t.fields = append(t.fields, field{key, value})
	switch {
	case t.index != nil:
		t.index.add(key, len(t.fields)-1)
	case len(t.fields) > searchedFields:
		t.index = new(index)
		for i, f := range t.fields {
			t.index.add(f.key, i)
		}
	}
}

func (x *index) add(key Value, place int) {
	name, isName := key.(String)
	switch {
	case isName && x.names == nil:
		x.names = make(map[String]int32, 2*searchedFields)
	case !isName && x.others == nil:
		x.others = map[Value]int32{}
	}
	if isName {
		x.names[name] = int32(place + 1)
	} else {
		x.others[key] = int32(place + 1)
	}
}

// census counts the keys of a table.
type census struct {
	all    int
	places [maxArrayBits + 1]int // Those that an array could hold, by the power of two that it would need.
}

func (c *census) add(place int) {
	c.all++
	if place > 0 && place <= 1<<maxArrayBits {
		c.places[bits.Len(uint(place-1))]++
	}
}

// bestArray returns the largest size that would be more than half full, and how many keys it would hold.
func (c *census) bestArray() (size, held int) {
	below := 0
	for power := 0; power < len(c.places) && 1<<power/2 < c.all; power++ {
		below += c.places[power]
		if c.places[power] > 0 && below > 1<<power/2 {
			size, held = 1<<power, below
		}
	}
	return size, held
}

// rearrange makes room for one more key, which may be a place.
func (m *Machine) rearrange(t *Table, newPlace int) {
	m.Work(Steps(2 + (len(t.items)+len(t.fields))/countedPerStep))
	var keys census
	keys.add(newPlace)
	for i, item := range t.items {
		if item != nil {
			keys.add(i + 1)
		}
	}
	anyRemoved := false
	for _, f := range t.fields {
		if f.value != nil {
			keys.add(PlaceOf(f.key))
		} else {
			anyRemoved = true
		}
	}
	size, held := keys.bestArray()
	needed := keys.all - held
	if anyRemoved { // Or a table whose keys come and go could be counted again for each.
		needed += keys.all / 8
	}
	t.room = roomFor(needed)
	if anyRemoved || size != t.size {
		m.resize(t, size)
	}
}

// resize gives the array another size, moves the keys that then belong elsewhere, and drops the removed fields.
func (m *Machine) resize(t *Table, size int) {
	m.Work(Steps(len(t.fields) / countedPerStep))
	t.size = size
	leaves := func(f field) bool { return f.value == nil || PlaceOf(f.key) > 0 && PlaceOf(f.key) <= size }
	if slices.ContainsFunc(t.fields, leaves) {
		old := t.fields
		t.fields, t.index = old[:0], nil
		for _, f := range old {
			m.Work(4)
			if !leaves(f) {
				m.checkKey(f.key)
				t.addField(f.key, f.value)
			} else if f.value != nil {
				m.store(t, PlaceOf(f.key), f.value)
			}
		}
	}
	for i := size; i < len(t.items); i++ {
		if t.items[i] != nil {
			m.Allocate(fieldBytes)
			t.addField(NumberOf(float64(i+1)), t.items[i])
		}
	}
	t.items = t.items[:min(size, len(t.items))]
}

// Length is the operator # for a table. It searches as Lua does.
func (m *Machine) Length(t *Table) int {
	present, absent := 0, t.size
	if t.size == 0 || t.Item(t.size) != nil {
		for present, absent = t.size, t.size+1; t.Item(absent) != nil; present, absent = absent, 2*absent {
			m.Work(2)
			if absent > math.MaxInt32/2 {
				return m.countItems(t)
			}
		}
	}
	for absent-present > 1 {
		middle := (present + absent) / 2
		if middle > t.size {
			m.Work(2)
		}
		if t.Item(middle) == nil {
			absent = middle
		} else {
			present = middle
		}
	}
	m.owed += 2
	return present
}

// countItems returns how many items come before the first nil.
func (m *Machine) countItems(t *Table) (count int) {
	for ; t.Item(count+1) != nil; count++ {
		m.Work(2)
	}
	return count
}

// Next returns the key that follows another, and its value, or two nils. It charges for each place that it passes.
func (m *Machine) Next(t *Table, after Value) (key, value Value) {
	place, first := PlaceOf(after), 0
	if after != nil && (place == 0 || place > t.size) {
		if name, is := after.(String); is {
			m.Scan(len(name))
		}
		place, first = t.size, t.find(after)+1
		if first == 0 {
			m.fail("invalid key to 'next'")
		}
	}
	for ; place < len(t.items); place++ {
		m.Work(1)
		if t.items[place] != nil {
			return NumberOf(float64(place + 1)), t.items[place]
		}
	}
	for _, f := range t.fields[first:] {
		m.Work(1)
		if f.value != nil {
			return f.key, f.value
		}
	}
	return nil, nil
}

// All yields the keys of a table, with their values.
func (m *Machine) All(t *Table) func(yield func(key, value Value) bool) {
	return func(yield func(key, value Value) bool) {
		key, value := m.Next(t, nil)
		for key != nil && yield(key, value) {
			key, value = m.Next(t, key)
		}
	}
}
