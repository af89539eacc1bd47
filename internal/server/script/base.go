package script

import (
	"errors"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

var baseLibrary = natives{
	"assert":         assert,
	"error":          throwValue,
	"pcall":          protectedCall,
	"xpcall":         handledCall,
	"type":           func(f frame) int { return f.resultText(lua.TypeOf(f.value(1))) },
	"tostring":       toString,
	"tonumber":       toNumber,
	"select":         selectValues,
	"unpack":         unpack,
	"pairs":          func(f frame) int { return f.results(nextFunction, f.table(), nil) },
	"ipairs":         func(f frame) int { return f.results(nextItemFunction, f.table(), lua.Number(0)) },
	"rawget":         func(f frame) int { return f.result(f.RawGet(f.table(), f.value(2))) },
	"rawset":         rawSet,
	"rawequal":       rawEqual,
	"getmetatable":   getMetatable,
	"setmetatable":   setMetatable,
	"loadstring":     loadString,
	"collectgarbage": func(f frame) int { return f.resultCount(0) }, // Go collects by itself.
	"gcinfo":         func(f frame) int { return f.resultCount(0) },
}

// The iterators that pairs and ipairs return.
var nextFunction, nextItemFunction = native(nextField).function(), native(nextItem).function()

// osLibrary is all that Redis leaves of it. The clock counts the script's work, at 20 ns a step.
var osLibrary = natives{
	"clock": func(f frame) int { return f.resultNumber(float64(f.Worked()) * 20e-9) },
}

func assert(f frame) int {
	if lua.IsTrue(f.value(1)) {
		return f.Top()
	}
	if f.has(2) {
		f.Fail("%s", f.text(2))
	}
	return f.Fail("assertion failed!")
}

func throwValue(f frame) int {
	level := f.integerOr(2, 1)
	if text, is := f.ToText(f.At(1)); is && level > 0 {
		f.ThrowText(string(text), level)
	}
	f.Throw(f.At(1))
	return 0
}

// try calls the first of the frame's values with the others, and leaves its results in their place. An error leaves none.
func (f frame) try() *lua.Thrown {
	const protectionSteps = 4
	f.Work(protectionSteps)
	thrown := f.Protect(func() { f.Call(f.Top() - 1) })
	if thrown != nil {
		f.SetTop(0)
	}
	return thrown
}

func (f frame) succeed() int {
	f.Prepend(lua.Bool(true))
	return f.Top()
}

// protectedCall is pcall. As in Redis, it gives the text of a command's error, and not its table.
func protectedCall(f frame) int {
	f.value(1)
	thrown := f.try()
	if thrown == nil {
		return f.succeed()
	}
	if table, is := thrown.Value.(*lua.Table); is {
		text := f.Index(table, lua.String("err"))
		if _, has := f.ToText(text); has {
			return f.results(lua.Bool(false), text)
		}
		return f.results(lua.Bool(false), table, text) // Redis leaves that on its stack.
	}
	return f.results(lua.Bool(false), thrown.Value)
}

// handledCall is xpcall. As in Lua, the handler gets its own errors too.
func handledCall(f frame) int {
	const mostTries = 200
	handler := f.value(2)
	f.SetTop(1)
	thrown := f.try()
	if thrown == nil {
		return f.succeed()
	}
	for tries := 0; tries < mostTries && lua.Is[*lua.Function](handler); tries++ {
		f.results(handler, thrown.Value)
		thrown = f.try()
		if thrown == nil {
			return f.results(lua.Bool(false), f.At(1))
		}
	}
	return f.results(lua.Bool(false), lua.String("error in error handling"))
}

func toString(f frame) int {
	value := f.value(1)
	if handler := f.Handler(value, "__tostring"); handler != nil {
		return f.result(f.Invoke(handler, value))
	}
	f.Work(lua.ConversionSteps)
	return f.resultText(lua.Describe(value))
}

func toNumber(f frame) int {
	base := f.integerOr(2, 10)
	if base == 10 {
		if n, ok := f.ToNumber(f.value(1)); ok {
			return f.resultNumber(n)
		}
		return f.result(nil)
	}
	text := f.text(1)
	if base < 2 || base > 36 {
		f.BadArgument(2, "base out of range")
	}
	f.Work(lua.ConversionSteps + lua.Steps(len(text)))
	digits, negative := strings.CutPrefix(strings.Trim(text, lua.Spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return f.result(nil)
	}
	if negative && err == nil {
		n = -n // As strtoul does.
	}
	return f.resultNumber(float64(n))
}

func selectValues(f frame) int {
	count := f.Top() - 1
	if word, is := f.At(1).(lua.String); is && strings.HasPrefix(string(word), "#") {
		return f.resultCount(count)
	}
	first := f.integer(1)
	if first < 0 {
		first += count + 1
	}
	if first < 1 {
		f.BadArgument(1, "index out of range")
	}
	return max(count-first+1, 0)
}

func unpack(f frame) int {
	table := f.table()
	first, last := f.integerOr(2, 1), f.integerOr(3, f.Length(table))
	f.expectResults(last-first+1, "too many results to unpack")
	for i := first; i <= last; i++ {
		f.Push(table.Item(i))
	}
	return max(last-first+1, 0)
}

func nextField(f frame) int {
	key, value := f.Next(f.table(), f.At(2))
	if key == nil {
		return f.result(key)
	}
	return f.results(key, value)
}

// nextItem is the iterator of ipairs.
func nextItem(f frame) int {
	f.Work(3)
	place := f.integer(2) + 1
	if value := f.table().Item(place); value != nil {
		return f.results(lua.NumberOf(float64(place)), value)
	}
	return 0
}

func rawSet(f frame) int {
	f.RawSet(f.table(), f.value(2), f.value(3))
	return f.result(f.At(1))
}

func rawEqual(f frame) int { return f.result(lua.Bool(f.RawEqual(f.value(1), f.value(2)))) }

func getMetatable(f frame) int {
	if shown := f.Handler(f.value(1), "__metatable"); shown != nil {
		return f.result(shown)
	}
	if metatable := f.Metatable(f.At(1)); metatable != nil {
		return f.result(metatable)
	}
	return f.result(nil)
}

func setMetatable(f frame) int {
	table := f.table()
	metatable, isTable := f.At(2).(*lua.Table)
	switch {
	case f.Top() < 2 || f.has(2) && !isTable:
		f.BadArgument(2, "nil or table expected")
	case f.Handler(table, "__metatable") != nil:
		f.Fail("cannot change a protected metatable")
	}
	f.SetMetatable(table, metatable)
	return f.result(table)
}

func loadString(f frame) int {
	source := f.text(1)
	name := source
	if f.has(2) {
		name = f.text(2)
	}
	loaded, err := lua.Compile(source, chunkOf(name), f.Environment, func(bytes int) bool {
		f.Allocate(bytes)
		return true
	})
	if err != nil {
		const failureSteps = 128
		f.Work(failureSteps)
		f.Allocate(len(err.Error()))
		return f.results(nil, lua.String(err.Error()))
	}
	return f.result(loaded.Function())
}

// chunkOf returns what errors call a source that loadstring has got under some name.
func chunkOf(name string) string {
	const mostBytes = 43
	shown := name[:min(len(name), mostBytes)]
	if strings.HasPrefix(name, "=") || strings.HasPrefix(name, "@") {
		return shown[1:]
	}
	if end := strings.IndexAny(shown, "\r\n"); end >= 0 {
		shown = shown[:end]
	}
	if len(shown) < len(name) {
		shown += "..."
	}
	return `[string "` + shown + `"]`
}
