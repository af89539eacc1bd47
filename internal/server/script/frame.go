package script

import (
	"fmt"
	"unsafe"

	lua "github.com/yuin/gopher-lua"
)

// frame is one call of a native. Its arguments count from 1.
type frame struct {
	*lua.LState
	*machine
	name string
}

// fail throws an error with the caller's line. Its result is only for a return statement.
func (f frame) fail(format string, values ...any) int {
	f.throwText(fmt.Sprintf(format, values...), 1)
	return 0
}

func (f frame) throwText(text string, level int) {
	f.allocate(len(text))
	if line := lineOf(f.LState, level); line > 0 {
		text = fmt.Sprintf("%s:%d: %s", chunkName, line, text)
	}
	f.Error(lua.LString(text), 0)
}

func (f frame) badArgument(n int, problem string) {
	f.fail("bad argument #%d to '%s' (%s)", n, f.name, problem)
}

func (f frame) wrongType(n int, wanted string) {
	got := "no value"
	if n <= f.GetTop() {
		got = f.Get(n).Type().String()
	}
	f.badArgument(n, wanted+" expected, got "+got)
}

func (f frame) has(n int) bool { return f.Get(n) != lua.LNil }

func (f frame) value(n int) lua.LValue {
	if n > f.GetTop() {
		f.badArgument(n, "value expected")
	}
	return f.Get(n)
}

func (f frame) text(n int) string {
	text, ok := f.toText(f.Get(n))
	if !ok {
		f.wrongType(n, "string")
	}
	return string(text)
}

func (f frame) number(n int) float64 {
	number, ok := f.toNumber(f.Get(n))
	if !ok {
		f.wrongType(n, "number")
	}
	return number
}

// integer keeps an argument far from overflowing.
func (f frame) integer(n int) int {
	const most = 1 << 53
	return int(min(max(truncate(f.number(n)), -most), most))
}

func (f frame) integerOr(n, otherwise int) int {
	if f.has(n) {
		return f.integer(n)
	}
	return otherwise
}

// table returns the first argument.
func (f frame) table() *lua.LTable {
	table, is := f.Get(1).(*lua.LTable)
	if !is {
		f.wrongType(1, "table")
	}
	return table
}

func (f frame) result(value lua.LValue) int {
	f.Push(value)
	return 1
}

func (f frame) results(values ...lua.LValue) int {
	for _, value := range values {
		f.Push(value)
	}
	return len(values)
}

func (f frame) resultNumber(n float64) int { return f.result(numberOf(n)) }
func (f frame) resultCount(n int) int      { return f.result(numberOf(float64(n))) }

// resultText is for a string that is part of another, or that has been charged for.
func (f frame) resultText(text string) int { return f.result(lua.LString(text)) }

// expectResults comes before n results are pushed.
func (f frame) expectResults(n int, problem string) {
	if n > maxResults {
		f.fail("%s", problem)
	}
	f.work(steps(max(n, 0)))
}

// invoke calls a function, and returns its first result.
func (f frame) invoke(function lua.LValue, arguments ...lua.LValue) lua.LValue {
	f.work(4)
	f.Push(function)
	f.Call(f.results(arguments...), 1)
	result := f.Get(-1)
	f.Pop(1)
	return result
}

// stringOf takes bytes that nothing changes afterwards.
func stringOf(b []byte) lua.LString { return lua.LString(unsafe.String(unsafe.SliceData(b), len(b))) }

// describe is tostring without metatables.
func describe(value lua.LValue) string {
	switch v := value.(type) {
	case lua.LNumber:
		return formatNumber(float64(v))
	case *lua.LUserData:
		return "userdata: (nil)" // The only one is cjson.null.
	default:
		return v.String()
	}
}
