package script

import (
	"math"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// gopher-lua keeps every positive integer key below 2^26 in an array, so one assignment could allocate a gigabyte.
// Here the array only grows by one, and other integers are kept in the map. Its instructions and methods would not
// find them there, so only this file may look up a key that is not a string.

// insides is the layout of a lua.LTable, which TestTablesHaveTheKnownLayout checks.
type insides struct {
	Metatable lua.LValue

	array   []lua.LValue
	dict    map[lua.LValue]lua.LValue // It has no integer up to len(array)+1.
	strdict map[string]lua.LValue
	keys    []lua.LValue       // Of both maps, in order, with those that have been removed.
	k2i     map[lua.LValue]int // Their places there.
}

func insidesOf(table *lua.LTable) *insides { return (*insides)(unsafe.Pointer(table)) }

const readOnlyTable = "Attempt to modify a readonly table"

func (f frame) newTable(room int) *lua.LTable {
	f.allocate(tableBytes + room*slotBytes)
	return f.CreateTable(room, 0)
}

// listOf returns an array of strings. The words must not change while the script runs.
func (f frame) listOf(words [][]byte) *lua.LTable {
	list := f.newTable(len(words))
	t := insidesOf(list)
	for _, word := range words {
		t.array = append(t.array, stringOf(word))
	}
	return list
}

// tableWith returns a table of one field.
func (f frame) tableWith(name string, value lua.LValue) *lua.LTable {
	table := f.newTable(0)
	f.set(table, lua.LString(name), value)
	return table
}

// placeOf returns the place that a key would have in an array, from 1, or else zero.
func placeOf(key lua.LValue) int {
	if n, is := key.(lua.LNumber); is && n >= 1 && n <= math.MaxInt32 && n == lua.LNumber(int(n)) {
		return int(n)
	}
	return 0
}

// get is rawget.
func (f frame) get(table *lua.LTable, key lua.LValue) lua.LValue {
	if name, is := key.(lua.LString); is {
		f.scan(len(name))
		return table.RawGetString(string(name))
	}
	if t, place := insidesOf(table), placeOf(key); place > 0 && place <= len(t.array) {
		return t.array[place-1]
	}
	return table.RawGetH(key)
}

func (f frame) item(table *lua.LTable, n int) lua.LValue {
	if array := insidesOf(table).array; n > 0 && n <= len(array) {
		return array[n-1]
	}
	return table.RawGetH(lua.LNumber(n))
}

func (f frame) checkKey(key lua.LValue) {
	switch k := key.(type) {
	case *lua.LNilType:
		f.fail("table index is nil")
	case lua.LNumber:
		if math.IsNaN(float64(k)) {
			f.fail("table index is NaN")
		}
	case lua.LString:
		f.scan(3 * len(k))
	}
}

// set is rawset.
func (f frame) set(table *lua.LTable, key, value lua.LValue) {
	if f.frozen[table] {
		f.fail(readOnlyTable)
	}
	f.work(2)
	value = detach(value)
	switch t, place := insidesOf(table), placeOf(key); {
	case place > 0 && place <= len(t.array):
		t.array[place-1] = value
	case place == len(t.array)+1 && value != lua.LNil:
		f.extend(t, value)
	default:
		f.setField(table, key, value)
	}
}

// detach copies a number that a table is to keep. gopher-lua makes them in blocks of 32, and one would keep its whole block.
func detach(value lua.LValue) lua.LValue {
	if n, is := value.(lua.LNumber); is {
		return numberOf(float64(n))
	}
	return value
}

func (f frame) setItem(table *lua.LTable, n int, value lua.LValue) {
	f.set(table, numberOf(float64(n)), value)
}

// extend appends to the array, and moves there the keys that then follow it.
func (f frame) extend(t *insides, value lua.LValue) {
	for value != nil {
		f.allocate(slotBytes)
		t.array = append(t.array, value)
		if len(t.dict) == 0 {
			return
		}
		next := lua.LNumber(len(t.array) + 1)
		value = t.dict[next]
		delete(t.dict, next)
	}
}

func (f frame) setField(table *lua.LTable, key, value lua.LValue) {
	f.checkKey(key)
	t := insidesOf(table)
	if _, known := t.k2i[key]; !known {
		if value == lua.LNil {
			return
		}
		f.allocate(fieldBytes)
	}
	if t.keys == nil {
		f.allocate(firstMapBytes)
	}
	if _, isName := key.(lua.LString); isName && t.strdict == nil {
		t.strdict = map[string]lua.LValue{} // gopher-lua would make room for 32.
	} else if !isName && t.dict == nil {
		t.dict = map[lua.LValue]lua.LValue{}
	}
	table.RawSetH(key, value)
}

// length is the operator #. It searches as Lua does.
func (f frame) length(table *lua.LTable) int {
	array := insidesOf(table).array
	low, high := 0, len(array)
	if high == 0 || array[high-1] != lua.LNil {
		return high
	}
	f.work(2)
	for high-low > 1 {
		if middle := (low + high) / 2; array[middle-1] == lua.LNil {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// next returns the field after a key, or two nils. It charges for each place that it passes, also an empty one.
func (f frame) next(table *lua.LTable, after lua.LValue) (key, value lua.LValue) {
	t, place, field := insidesOf(table), placeOf(after), 0
	if after != lua.LNil && (place == 0 || place > len(t.array)) {
		f.checkKey(after)
		last, known := t.k2i[after]
		if !known {
			f.fail("invalid key to 'next'")
		}
		place, field = len(t.array), last+1
	}
	for ; place < len(t.array); place++ {
		if f.work(1); t.array[place] != lua.LNil {
			return numberOf(float64(place + 1)), t.array[place]
		}
	}
	for _, key := range t.keys[field:] {
		f.checkKey(key)
		if f.work(3); table.RawGetH(key) != lua.LNil {
			return key, table.RawGetH(key)
		}
	}
	return lua.LNil, lua.LNil
}

// fields yields all of a table's.
func (f frame) fields(table *lua.LTable) func(yield func(key, value lua.LValue) bool) {
	return func(yield func(key, value lua.LValue) bool) {
		key, value := f.next(table, lua.LNil)
		for key != lua.LNil && yield(key, value) {
			key, value = f.next(table, key)
		}
	}
}

// deferredKey stands for an integer key while a constructor runs, which keeps it out of the array.
type deferredKey struct{ lua.LNumber }

func deferKey(f frame) int {
	key := f.Get(1)
	f.checkKey(key)
	if n, is := key.(lua.LNumber); is && n >= 1 {
		return f.result(deferredKey{n})
	}
	return 1
}

// adoptTable charges for what a constructor has made, and stores its deferred keys.
func adoptTable(f frame) int {
	const roomFor32 = 1500
	table := f.table()
	t := insidesOf(table)
	size := tableBytes + cap(t.array)*slotBytes + len(t.keys)*fieldBytes
	if t.keys != nil {
		size += roomFor32
	}
	f.allocate(size)
	for i, item := range t.array {
		t.array[i] = detach(item)
	}
	if len(t.dict) == 0 {
		return 1
	}
	items := len(t.array)
	for _, key := range t.keys {
		deferred, is := key.(deferredKey)
		value, kept := t.dict[key]
		if !is || !kept {
			continue
		}
		delete(t.dict, key)
		if place := placeOf(deferred.LNumber); place == 0 || place > items { // As in Lua, an item takes the place of such a key.
			f.set(table, deferred.LNumber, value)
		}
	}
	return 1
}
