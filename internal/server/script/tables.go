package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var tableLibrary = natives{
	"getn":   func(f frame) int { return f.resultCount(f.length(f.table())) },
	"maxn":   largestKey,
	"insert": insertItem,
	"remove": removeItem,
	"concat": joinItems,
	"sort":   sortItems,
	"foreach": func(f frame) int {
		for key, value := range f.fields(f.table()) {
			if result := f.invoke(f.Get(2), key, value); result != lua.LNil {
				return f.result(result)
			}
		}
		return 0
	},
	"foreachi": func(f frame) int {
		table := f.table()
		for i := range f.length(table) {
			if result := f.invoke(f.Get(2), lua.LNumber(i+1), f.item(table, i+1)); result != lua.LNil {
				return f.result(result)
			}
		}
		return 0
	},
}

func largestKey(f frame) int {
	largest := lua.LNumber(0)
	for key := range f.fields(f.table()) {
		if n, is := key.(lua.LNumber); is {
			largest = max(largest, n)
		}
	}
	return f.result(largest)
}

// movedItemsPerStep is for shifting an array.
const movedItemsPerStep = 16

func insertItem(f frame) int {
	table := f.table()
	end := f.length(table) + 1
	place := end
	switch f.GetTop() {
	case 2:
	case 3:
		place = f.integer(2)
	default:
		f.fail("wrong number of arguments to 'insert'")
	}
	if place >= 1 && place < end {
		f.setItem(table, end, f.item(table, end-1))
		f.work(steps((end - place) / movedItemsPerStep))
		array := insidesOf(table).array
		copy(array[place:end-1], array[place-1:])
	}
	f.setItem(table, place, f.Get(-1))
	return 0
}

func removeItem(f frame) int {
	table := f.table()
	end := f.length(table)
	place := f.integerOr(2, end)
	if place < 1 || place > end {
		return 0
	}
	f.work(steps((end - place) / movedItemsPerStep))
	removed, array := f.item(table, place), insidesOf(table).array // No frozen table has an array.
	copy(array[place-1:], array[place:end])
	array[end-1] = lua.LNil
	return f.result(removed)
}

func joinItems(f frame) int {
	table, separator := f.table(), ""
	if f.has(2) {
		separator = f.text(2)
	}
	out := buffer{frame: f}
	for i, last := f.integerOr(3, 1), f.integerOr(4, f.length(table)); i <= last; i++ {
		f.work(1)
		text, ok := f.toText(f.item(table, i))
		if !ok {
			f.fail("invalid value (%s) at index %d in table for 'concat'", f.item(table, i).Type(), i)
		}
		out.add(string(text))
		if i < last {
			out.add(separator)
		}
	}
	return f.result(out.value())
}

// sorter is Lua's own quicksort, since scripts see the order in which it leaves equal items.
type sorter struct {
	frame
	list  *lua.LTable
	order lua.LValue
}

func sortItems(f frame) int {
	s := sorter{f, f.table(), f.Get(2)}
	if f.has(2) && s.order.Type() != lua.LTFunction {
		f.wrongType(2, "function")
	}
	s.sort(1, f.length(s.list))
	return 0
}

func (s sorter) less(a, b lua.LValue) bool {
	if s.order != lua.LNil {
		return lua.LVAsBool(s.invoke(s.order, a, b))
	}
	s.work(1)
	first, isText := a.(lua.LString)
	if second, isTextToo := b.(lua.LString); isText && isTextToo {
		s.scan(min(len(first), len(second)))
		return strings.Compare(string(first), string(second)) < 0
	}
	return s.LessThan(a, b)
}

func (s sorter) at(i int) lua.LValue { return s.item(s.list, i) }

func (s sorter) swap(i, j int) {
	first, second := s.at(i), s.at(j)
	s.setItem(s.list, i, second)
	s.setItem(s.list, j, first)
}

func (s sorter) sort(low, high int) {
	for low < high {
		if s.less(s.at(high), s.at(low)) {
			s.swap(low, high)
		}
		if high-low == 1 {
			return
		}
		middle := (low + high) / 2
		if s.less(s.at(middle), s.at(low)) {
			s.swap(middle, low)
		} else if s.less(s.at(high), s.at(middle)) {
			s.swap(middle, high)
		}
		if high-low == 2 {
			return
		}
		pivot := s.partition(low, middle, high)
		if pivot-low < high-pivot {
			s.sort(low, pivot-1)
			low = pivot + 1
		} else {
			s.sort(pivot+1, high)
			high = pivot - 1
		}
	}
}

// partition returns the place to which it has moved the middle item.
func (s sorter) partition(low, middle, high int) int {
	pivot := s.at(middle)
	s.swap(middle, high-1)
	for i, j := low+1, high-2; ; i, j = i+1, j-1 {
		for ; s.less(s.at(i), pivot); i++ {
			if i > high {
				s.fail("invalid order function for sorting")
			}
		}
		for ; s.less(pivot, s.at(j)); j-- {
			if j < low {
				s.fail("invalid order function for sorting")
			}
		}
		if j < i {
			s.swap(high-1, i)
			return i
		}
		s.swap(i, j)
	}
}
