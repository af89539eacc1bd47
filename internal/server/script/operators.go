package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// The operators, whose calls rewrite.go puts in a script.
const (
	opGet         = "(get)"
	opSet         = "(set)"
	opSetGlobal   = "(set global)"
	opNewTable    = "(new table)"
	opTable       = "(table)" // It takes the table that a constructor has made.
	opKey         = "(key)"   // It takes a key in a constructor.
	opFunction    = "(function)"
	opConcatenate = "(concatenate)"
	opLength      = "(length)"
	opWeigh       = "(weigh)" // It takes one side of a comparison.
	opValues      = "(values)"
	opBound       = "(bound)"
	opNegate      = "(negate)"
	opRun         = "(run)" // It is redis.call as a statement.
)

var operators = natives{
	opGet:         func(f frame) int { return f.result(f.index(f.Get(1), f.Get(2))) },
	opSet:         assign,
	opSetGlobal:   func(f frame) int { return f.fail(readOnlyTable) },
	opNewTable:    func(f frame) int { return f.result(f.newTable(1)) },
	opTable:       adoptTable,
	opKey:         deferKey,
	opFunction:    chargeFunction,
	opConcatenate: concatenate,
	opLength:      measure,
	opWeigh:       weigh,
	opValues:      passValues,
	opRun:         runOrThrow,
	opBound:       loopBound,
	opNegate:      negate,

	// gopher-lua's own arithmetic loses the sign of a zero, and differs from Lua's for strings, remainders and powers.
	"+": arithmetic("__add", func(_ frame, a, b float64) float64 { return a + b }),
	"-": arithmetic("__sub", func(_ frame, a, b float64) float64 { return a - b }),
	"*": arithmetic("__mul", func(_ frame, a, b float64) float64 { return a * b }),
	"/": arithmetic("__div", func(_ frame, a, b float64) float64 { return a / b }),
	"%": arithmetic("__mod", modulo),
	"^": arithmetic("__pow", frame.power),
}

// stringArithmetic is in the metatable of strings, so that gopher-lua never parses one itself in the sums that are left to it.
var stringArithmetic = natives{"__add": operators["+"], "__sub": operators["-"]}

// maxHandlers bounds a chain of __index or __newindex.
const maxHandlers = 12

// handler returns a field of a value's metatable, or nil.
func (f frame) handler(value lua.LValue, event string) lua.LValue {
	if table, is := value.(*lua.LTable); is && table.Metatable == lua.LNil {
		return lua.LNil
	}
	return f.GetMetaField(value, event)
}

// index is object[key].
func (f frame) index(object, key lua.LValue) lua.LValue {
	for range maxHandlers {
		table, isTable := object.(*lua.LTable)
		if isTable {
			if value := f.get(table, key); value != lua.LNil {
				return value
			}
		}
		next := f.handler(object, "__index")
		switch {
		case next == lua.LNil && isTable:
			return lua.LNil
		case next == lua.LNil:
			f.fail("attempt to index a %s value", object.Type())
		case next.Type() == lua.LTFunction:
			return f.invoke(next, object, key)
		}
		f.work(2)
		object = next
	}
	f.fail("loop in gettable")
	return nil
}

func assign(f frame) int {
	object, key, value := f.Get(1), f.Get(2), f.Get(3)
	for range maxHandlers {
		table, isTable := object.(*lua.LTable)
		next := f.handler(object, "__newindex")
		switch {
		case isTable && (next == lua.LNil || f.get(table, key) != lua.LNil):
			f.set(table, key, value)
			return 0
		case next == lua.LNil:
			f.fail("attempt to index a %s value", object.Type())
		case next.Type() == lua.LTFunction:
			f.invoke(next, object, key, value)
			return 0
		}
		f.work(2)
		object = next
	}
	return f.fail("loop in settable")
}

func missingGlobal(f frame) int {
	return f.fail("Script attempted to access nonexistent global variable '%.128s'", describe(f.Get(2)))
}

func chargeFunction(f frame) int {
	const upvalueBytes = 64
	upvalues := 4 // A guess, for a local function that is yet to be made.
	if made, is := f.Get(1).(*lua.LFunction); is {
		upvalues = len(made.Upvalues)
	}
	f.allocate(functionBytes + upvalues*upvalueBytes)
	f.noteUpvalues(upvalues)
	return f.GetTop()
}

func concatenate(f frame) int {
	for top := f.GetTop(); top > 1; top = f.GetTop() {
		first, size := top+1, 0
		for ; first > 1; first-- {
			text, ok := f.toText(f.Get(first - 1))
			if !ok {
				break
			}
			f.Replace(first-1, text)
			size += len(text)
		}
		var joined lua.LValue
		if first < top {
			f.allocate(size + stringBytes)
			all := make([]byte, 0, size)
			for i := first; i <= top; i++ {
				all = append(all, f.Get(i).(lua.LString)...)
			}
			joined = stringOf(all)
		} else {
			first = top - 1
			joined = f.byHandler("__concat", "concatenate", f.Get(first), f.Get(top))
		}
		f.SetTop(first - 1)
		f.Push(joined)
	}
	return 1
}

// byHandler has the metatable of an operand that is neither a string nor a number do an operation.
func (f frame) byHandler(event, verb string, a, b lua.LValue) lua.LValue {
	culprit := a
	for _, operand := range [...]lua.LValue{b, a} {
		if !lua.LVCanConvToString(operand) {
			culprit = operand
		}
	}
	for _, operand := range [...]lua.LValue{a, b} {
		if do := f.handler(operand, event); do != lua.LNil && operand.Type() != lua.LTString {
			return f.invoke(do, a, b)
		}
	}
	f.fail("attempt to %s a %s value", verb, culprit.Type())
	return nil
}

func arithmetic(event string, do func(f frame, a, b float64) float64) native {
	return func(f frame) int {
		a, isA := f.toNumber(f.Get(1))
		b, isB := f.toNumber(f.Get(2))
		if isA && isB {
			f.work(2)
			return f.resultNumber(do(f, a, b))
		}
		return f.result(f.byHandler(event, "perform arithmetic on", f.Get(1), f.Get(2)))
	}
}

func modulo(_ frame, a, b float64) float64 {
	return a - float64(math.Floor(a/b)*b) // The conversion forbids a fused operation.
}

func negate(f frame) int {
	n, ok := f.toNumber(f.Get(1))
	if !ok {
		return f.result(f.byHandler("__unm", "perform arithmetic on", f.Get(1), f.Get(1)))
	}
	return f.resultNumber(-n)
}

func measure(f frame) int {
	switch value := f.Get(1).(type) {
	case lua.LString:
		return f.resultCount(len(value))
	case *lua.LTable:
		return f.resultCount(f.length(value))
	default:
		return f.fail("attempt to get length of a %s value", value.Type())
	}
}

func weigh(f frame) int {
	if text, is := f.Get(1).(lua.LString); is {
		f.scan(len(text))
	}
	return 1
}

func passValues(f frame) int {
	f.work(steps(f.GetTop()))
	return f.GetTop()
}

func loopBound(f frame) int {
	n, ok := f.toNumber(f.Get(1))
	if !ok {
		f.fail("'for' bounds must be numbers")
	}
	return f.resultNumber(n)
}
