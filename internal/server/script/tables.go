package script

import (
	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

var tableLibrary = natives{
	"getn":   func(f frame) int { return f.resultCount(f.Length(f.table())) },
	"maxn":   largestKey,
	"insert": insertItem,
	"remove": removeItem,
	"concat": joinItems,
	"sort":   sortItems,
	"foreach": func(f frame) int {
		table, visit := f.table(), f.function(2)
		for key, value := range f.All(table) {
			if result := f.Invoke(visit, key, value); result != nil {
				return f.result(result)
			}
		}
		return 0
	},
	"foreachi": func(f frame) int {
		table, visit := f.table(), f.function(2)
		for i := range f.Length(table) {
			if result := f.Invoke(visit, lua.Number(i+1), table.Item(i+1)); result != nil {
				return f.result(result)
			}
		}
		return 0
	},
}

func largestKey(f frame) int {
	largest := lua.Number(0)
	for key := range f.All(f.table()) {
		if n, is := key.(lua.Number); is {
			largest = max(largest, n)
		}
	}
	return f.result(largest)
}

func insertItem(f frame) int {
	table := f.table()
	end := f.Length(table) + 1
	place := end
	switch f.Top() {
	case 2:
	case 3:
		place = f.integer(2)
	default:
		f.Fail("wrong number of arguments to 'insert'")
	}
	f.MoveItems(table, place, place+1, end-place)
	f.SetItem(table, place, f.At(f.Top()))
	return 0
}

func removeItem(f frame) int {
	table := f.table()
	end := f.Length(table)
	place := f.integerOr(2, end)
	if place < 1 || place > end {
		return 0
	}
	removed := table.Item(place)
	f.MoveItems(table, place+1, place, end-place)
	f.SetItem(table, end, nil)
	return f.result(removed)
}

func joinItems(f frame) int {
	table, separator := f.table(), ""
	if f.has(2) {
		separator = f.text(2)
	}
	out := buffer{frame: f}
	for i, last := f.integerOr(3, 1), f.integerOr(4, f.Length(table)); i <= last; i++ {
		f.Work(1)
		text, ok := f.ToText(table.Item(i))
		if !ok {
			f.Fail("invalid value (%s) at index %d in table for 'concat'", lua.TypeOf(table.Item(i)), i)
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
	list  *lua.Table
	order lua.Value
}

func sortItems(f frame) int {
	s := sorter{f, f.table(), nil}
	if f.has(2) {
		s.order = f.function(2)
	}
	s.sort(1, f.Length(s.list))
	return 0
}

func (s sorter) less(a, b lua.Value) bool {
	if s.order != nil {
		return lua.IsTrue(s.Invoke(s.order, a, b))
	}
	s.Work(2)
	return s.Less(a, b)
}

func (s sorter) at(i int) lua.Value { return s.list.Item(i) }

func (s sorter) swap(i, j int) {
	first, second := s.at(i), s.at(j)
	s.SetItem(s.list, i, second)
	s.SetItem(s.list, j, first)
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
				s.Fail("invalid order function for sorting")
			}
		}
		for ; s.less(pivot, s.at(j)); j-- {
			if j < low {
				s.Fail("invalid order function for sorting")
			}
		}
		if j < i {
			s.swap(high-1, i)
			return i
		}
		s.swap(i, j)
	}
}
