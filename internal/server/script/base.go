package script

import (
	"errors"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var baseLibrary = natives{
	"assert":         assert,
	"error":          throwValue,
	"pcall":          protectedCall,
	"xpcall":         handledCall,
	"type":           func(f frame) int { return f.resultText(f.value(1).Type().String()) },
	"tostring":       toString,
	"tonumber":       toNumber,
	"select":         selectValues,
	"unpack":         unpack,
	"next":           nextField,
	"pairs":          func(f frame) int { return f.results(f.globals.RawGetString("next"), f.table(), lua.LNil) },
	"ipairs":         func(f frame) int { return f.results(f.nextItem, f.table(), lua.LNumber(0)) },
	"rawget":         func(f frame) int { return f.result(f.get(f.table(), f.value(2))) },
	"rawset":         rawSet,
	"rawequal":       rawEqual,
	"getmetatable":   func(f frame) int { return f.result(f.GetMetatable(f.value(1))) },
	"setmetatable":   setMetatable,
	"loadstring":     loadString,
	"collectgarbage": func(f frame) int { return f.resultCount(0) }, // Go collects by itself.
}

// osLibrary is all that Redis leaves of it. The clock counts the script's work, at 20 ns a step.
var osLibrary = natives{
	"clock": func(f frame) int { return f.resultNumber(float64(maxSteps-f.left+f.owed) * 20e-9) },
}

func assert(f frame) int {
	if lua.LVAsBool(f.value(1)) {
		return passValues(f)
	}
	if f.has(2) {
		f.fail("%s", f.text(2))
	}
	return f.fail("assertion failed!")
}

func throwValue(f frame) int {
	level := f.integerOr(2, 1)
	if text, is := f.toText(f.Get(1)); is && level > 0 {
		f.throwText(string(text), level)
	}
	f.Error(f.Get(1), 0)
	return 0
}

// try calls the first of the frame's values with the others, and leaves its results in their place.
func (f frame) try() (thrown lua.LValue, failed bool) {
	const callSteps, failureSteps = 16, 256
	thread, values := f.nextThread(), f.GetTop()
	f.work(callSteps + steps(values))
	thread.SetTop(0)
	thread.Push(f.guarded)
	for i := range values {
		thread.Push(f.Get(i + 1))
	}
	f.SetTop(0)
	f.depth++
	thrown, failed = f.catch(thread, values)
	f.depth--
	if failed {
		if text, is := thrown.(lua.LString); is {
			f.allocate(len(text))
		}
		f.work(failureSteps)
		return thrown, true
	}
	f.work(steps(thread.GetTop()))
	for i := range thread.GetTop() {
		f.Push(thread.Get(i + 1))
	}
	thread.SetTop(0)
	return nil, false
}

func (f frame) succeed() int {
	f.Insert(lua.LTrue, 1)
	return f.GetTop()
}

// protectedCall is pcall. As in Redis, it gives the text of a command's error, and not its table.
func protectedCall(f frame) int {
	f.value(1)
	thrown, failed := f.try()
	if !failed {
		return f.succeed()
	}
	if table, is := thrown.(*lua.LTable); is && table.RawGetString("err").Type() == lua.LTString {
		thrown = table.RawGetString("err")
	}
	return f.results(lua.LFalse, thrown)
}

func handledCall(f frame) int {
	handler := f.value(2)
	f.SetTop(1)
	thrown, failed := f.try()
	if !failed {
		return f.succeed()
	}
	f.results(handler, thrown)
	if _, failed := f.try(); failed {
		return f.results(lua.LFalse, lua.LString("error in error handling"))
	}
	return f.results(lua.LFalse, f.Get(1))
}

func toString(f frame) int {
	value := f.value(1)
	if handler := f.handler(value, "__tostring"); handler != lua.LNil {
		return f.result(f.invoke(handler, value))
	}
	f.work(conversionSteps)
	return f.resultText(describe(value))
}

func toNumber(f frame) int {
	base := f.integerOr(2, 10)
	if base == 10 {
		if n, ok := f.toNumber(f.value(1)); ok {
			return f.resultNumber(n)
		}
		return f.result(lua.LNil)
	}
	text := f.text(1)
	if base < 2 || base > 36 {
		f.badArgument(2, "base out of range")
	}
	f.work(conversionSteps + steps(len(text)))
	digits, negative := strings.CutPrefix(strings.Trim(text, spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return f.result(lua.LNil)
	}
	if negative && err == nil {
		n = -n // As strtoul does.
	}
	return f.resultNumber(float64(n))
}

func selectValues(f frame) int {
	count := f.GetTop() - 1
	if word, is := f.Get(1).(lua.LString); is && strings.HasPrefix(string(word), "#") {
		return f.resultCount(count)
	}
	first := f.integer(1)
	if first < 0 {
		first += count + 1
	}
	if first < 1 {
		f.badArgument(1, "index out of range")
	}
	return max(count-first+1, 0)
}

func unpack(f frame) int {
	table := f.table()
	first, last := f.integerOr(2, 1), f.integerOr(3, f.length(table))
	f.expectResults(last-first+1, "too many results to unpack")
	for i := first; i <= last; i++ {
		f.Push(f.item(table, i))
	}
	return max(last-first+1, 0)
}

func nextField(f frame) int {
	key, value := f.next(f.table(), f.Get(2))
	if key == lua.LNil {
		return f.result(key)
	}
	return f.results(key, value)
}

// nextItem is the iterator of ipairs.
func nextItem(f frame) int {
	f.work(3)
	place := f.integer(2) + 1
	if value := f.item(f.table(), place); value != lua.LNil {
		return f.results(numberOf(float64(place)), value)
	}
	return 0
}

func rawSet(f frame) int {
	f.set(f.table(), f.value(2), f.value(3))
	return f.result(f.Get(1))
}

func rawEqual(f frame) int {
	weigh(f)
	return f.result(lua.LBool(f.value(1) == f.value(2)))
}

func setMetatable(f frame) int {
	table, metatable := f.table(), f.Get(2)
	switch {
	case f.GetTop() < 2 || metatable != lua.LNil && metatable.Type() != lua.LTTable:
		f.badArgument(2, "nil or table expected")
	case f.frozen[table]:
		f.fail(readOnlyTable)
	case f.handler(table, "__metatable") != lua.LNil:
		f.fail("cannot change a protected metatable")
	}
	table.Metatable, f.instruction = metatable, max(f.instruction, handledInstruction)
	return f.result(table)
}

func loadString(f frame) int {
	const parsingBytesPerByte = 128
	source := f.text(1)
	f.allocate(len(source) * parsingBytesPerByte)
	main, err := compileChunk([]byte(source), func(visits int) bool { return f.spend(steps(visits) * stepsPerVisit) })
	f.work(0)
	if err != nil {
		return f.results(lua.LNil, lua.LString(err.Error()))
	}
	return f.result(f.NewFunctionFromProto(main))
}
