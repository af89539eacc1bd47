package script

import (
	"unsafe"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// frame is one call of a native. Its arguments count from 1.
type frame struct {
	*lua.Machine
	*run
}

// native is a function that a script can call. It returns how many results it has pushed.
type native func(frame) int

type natives map[string]native

func (do native) function() *lua.Function {
	return lua.NewFunction(func(m *lua.Machine) int { return do(frame{m, m.Host.(*run)}) })
}

// maxResults bounds those of one native, as in Redis.
const maxResults = 8000

func (f frame) wrongType(n int, wanted string) {
	got := "no value"
	if n <= f.Top() {
		got = lua.TypeOf(f.At(n))
	}
	f.BadArgument(n, wanted+" expected, got "+got)
}

func (f frame) has(n int) bool { return f.At(n) != nil }

func (f frame) value(n int) lua.Value {
	if n > f.Top() {
		f.BadArgument(n, "value expected")
	}
	return f.At(n)
}

func (f frame) text(n int) string {
	text, ok := f.ToText(f.At(n))
	if !ok {
		f.wrongType(n, "string")
	}
	return string(text)
}

func (f frame) number(n int) float64 {
	number, ok := f.ToNumber(f.At(n))
	if !ok {
		f.wrongType(n, "number")
	}
	return number
}

// integer keeps an argument far from overflowing.
func (f frame) integer(n int) int {
	const most = 1 << 53
	return int(min(max(lua.Truncate(f.number(n)), -most), most))
}

func (f frame) integerOr(n, otherwise int) int {
	if f.has(n) {
		return f.integer(n)
	}
	return otherwise
}

// table returns the first argument.
func (f frame) table() *lua.Table {
	table, is := f.At(1).(*lua.Table)
	if !is {
		f.wrongType(1, "table")
	}
	return table
}

func (f frame) function(n int) *lua.Function {
	function, is := f.At(n).(*lua.Function)
	if !is {
		f.wrongType(n, "function")
	}
	return function
}

func (f frame) result(value lua.Value) int {
	f.Push(value)
	return 1
}

func (f frame) results(values ...lua.Value) int {
	for _, value := range values {
		f.Push(value)
	}
	return len(values)
}

func (f frame) resultNumber(n float64) int { return f.result(lua.NumberOf(n)) }
func (f frame) resultCount(n int) int      { return f.result(lua.NumberOf(float64(n))) }

// resultText is for a string that is part of another, or that has been charged for.
func (f frame) resultText(text string) int { return f.result(lua.String(text)) }

// expectResults comes before n results are pushed.
func (f frame) expectResults(n int, problem string) {
	if n > maxResults {
		f.Fail("%s", problem)
	}
	f.Work(lua.Steps(max(n, 0)))
}

// listOf returns an array of strings. The words must not change while the script runs.
func (f frame) listOf(words [][]byte) *lua.Table {
	list := f.NewTable(len(words), 0)
	for i, word := range words {
		f.SetItem(list, i+1, stringOf(word))
	}
	return list
}

// tableWith returns a table of one field.
func (f frame) tableWith(name lua.String, value lua.Value) *lua.Table {
	table := f.NewTable(0, 1)
	f.RawSet(table, name, value)
	return table
}

// stringOf takes bytes that nothing changes afterwards.
func stringOf(b []byte) lua.String { return lua.String(unsafe.String(unsafe.SliceData(b), len(b))) }
