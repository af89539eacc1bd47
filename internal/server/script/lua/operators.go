package lua

import (
	"math"
	"strings"
)

// This file has what operators do with values. Each takes the expressions of its operands only to name them in errors.

// maxHandlers bounds a chain of __index or __newindex.
const maxHandlers = 100

// Metatable returns that of a value, or nil.
func (m *Machine) Metatable(value Value) *Table {
	switch v := value.(type) {
	case *Table:
		return v.metatable
	case String:
		return m.Environment.StringMetatable
	}
	return nil
}

// Handler returns a field of a value's metatable, or nil.
func (m *Machine) Handler(value Value, event string) Value {
	metatable := m.Metatable(value)
	if metatable == nil {
		return nil
	}
	m.owed++
	return metatable.Field(event)
}

func (m *Machine) failForType(verb string, value Value, from origin) {
	if from.kind == "" {
		m.fail("attempt to %s a %s value", verb, TypeOf(value))
	}
	m.fail("attempt to %s %s '%s' (a %s value)", verb, from.kind, from.name, TypeOf(value))
}

// Index is object[key].
func (m *Machine) Index(object, key Value) Value { return m.index(object, key, nil) }

func (m *Machine) index(object, key Value, from expression) Value {
	for range maxHandlers {
		m.owed++
		table, isTable := object.(*Table)
		if isTable {
			if value := m.RawGet(table, key); value != nil || table.metatable == nil {
				return value
			}
		}
		next := m.Handler(object, "__index")
		switch {
		case next == nil && isTable:
			return nil
		case next == nil:
			m.failForType("index", object, originOf(from))
		case Is[*Function](next):
			return m.Invoke(next, object, key)
		}
		object, from = next, nil
	}
	m.Stop()
	return nil
}

// setIndex is object[key] = value.
func (m *Machine) setIndex(object, key, value Value, from expression) {
	for range maxHandlers {
		table, isTable := object.(*Table)
		next := m.Handler(object, "__newindex")
		switch {
		case isTable && (next == nil || m.RawGet(table, key) != nil):
			m.RawSet(table, key, value)
			return
		case next == nil:
			m.failForType("index", object, originOf(from))
		}
		m.checkKey(key)
		if Is[*Function](next) {
			m.Invoke(next, object, key, value)
			return
		}
		m.Work(2)
		object, from = next, nil
	}
	m.Stop()
}

// eitherHandler returns the handler of the first operand that has one.
func (m *Machine) eitherHandler(a, b Value, event string) Value {
	if handler := m.Handler(a, event); handler != nil {
		return handler
	}
	return m.Handler(b, event)
}

// sharedHandler returns a handler only if both operands have the same.
func (m *Machine) sharedHandler(a, b Value, event string) Value {
	if handler := m.Handler(a, event); handler != nil && m.RawEqual(handler, m.Handler(b, event)) {
		return handler
	}
	return nil
}

// operator is one of arithmetic, by its symbol.
type operator byte

const negation operator = 'n'

var events = [...]string{'+': "__add", '-': "__sub", '*': "__mul", '/': "__div", '%': "__mod", '^': "__pow", negation: "__unm"}

func (m *Machine) calculate(op operator, a, b float64) float64 {
	switch op {
	case '+':
		return a + b
	case '-':
		return a - b
	case '*':
		return a * b
	case '/':
		return a / b
	case '%':
		return a - float64(math.Floor(a/b)*b) // The conversion forbids a fused operation.
	case '^':
		return m.Power(a, b)
	}
	return -a
}

// calculateSlowly is for operands that are not both numbers.
func (m *Machine) calculateSlowly(op operator, a, b Value, left, right expression) Value {
	x, isX := m.ToNumber(a)
	y, isY := m.ToNumber(b)
	if isX && isY {
		return NumberOf(m.calculate(op, x, y))
	}
	handler := m.eitherHandler(a, b, events[op])
	switch {
	case handler == nil && isX:
		m.failForType("perform arithmetic on", b, originOf(right))
	case handler == nil:
		m.failForType("perform arithmetic on", a, originOf(left))
	}
	return m.Invoke(handler, a, b)
}

// RawEqual is rawequal.
func (m *Machine) RawEqual(a, b Value) bool {
	if x, is := a.(String); is {
		y, is := b.(String)
		m.Scan(min(len(x), len(y)))
		return is && x == y
	}
	return a == b
}

func (m *Machine) equal(a, b Value) bool {
	if m.RawEqual(a, b) {
		return true
	}
	if !Is[*Table](a) || !Is[*Table](b) {
		return false
	}
	handler := m.sharedHandler(a, b, "__eq")
	return handler != nil && IsTrue(m.Invoke(handler, a, b))
}

// Less is a < b.
func (m *Machine) Less(a, b Value) bool { return m.precedes(a, b, false) }

func (m *Machine) precedes(a, b Value, orEquals bool) bool {
	switch x := a.(type) {
	case Number:
		if y, is := b.(Number); is {
			return x < y || orEquals && x == y
		}
	case String:
		if y, is := b.(String); is {
			m.Scan(min(len(x), len(y)))
			order := strings.Compare(string(x), string(y))
			return order < 0 || orEquals && order == 0
		}
	}
	return m.precedesByHandler(a, b, orEquals)
}

func (m *Machine) precedesByHandler(a, b Value, orEquals bool) bool {
	if handler := m.sharedHandler(a, b, "__le"); handler != nil && orEquals {
		return IsTrue(m.Invoke(handler, a, b))
	}
	handler, first, second := m.sharedHandler(a, b, "__lt"), TypeOf(a), TypeOf(b)
	switch {
	case first != second:
		m.fail("attempt to compare %s with %s", first, second)
	case handler == nil:
		m.fail("attempt to compare two %s values", first)
	case orEquals:
		return !IsTrue(m.Invoke(handler, b, a))
	}
	return IsTrue(m.Invoke(handler, a, b))
}

func isText(v Value) bool { return Is[String](v) || Is[Number](v) }

// concatenate joins the values at the top of the stack, one for each part, from the right. It takes them off.
func (m *Machine) concatenate(parts []expression) Value {
	first := len(m.stack) - len(parts)
	for last := len(m.stack) - 1; last > first; last = len(m.stack) - 1 {
		start := last + 1
		for start > first && isText(m.stack[start-1]) {
			start--
		}
		var joined Value
		if start < last {
			joined = m.join(m.stack[start:])
		} else {
			start = last - 1
			joined = m.joinByHandler(m.stack[start], m.stack[last], parts[start-first:])
		}
		m.stack = append(m.stack[:start], joined)
	}
	return m.takeFirst(first)
}

func (m *Machine) join(texts []Value) Value {
	size := 0
	for i, value := range texts {
		if !Is[String](value) {
			texts[i], _ = m.ToText(value)
		}
		size += len(texts[i].(String))
	}
	m.Allocate(size + StringBytes)
	var all strings.Builder
	all.Grow(size)
	for _, text := range texts {
		all.WriteString(string(text.(String)))
	}
	return String(all.String())
}

func (m *Machine) joinByHandler(a, b Value, parts []expression) Value {
	handler := m.eitherHandler(a, b, "__concat")
	switch {
	case handler == nil && isText(a):
		m.failForType("concatenate", b, originOf(parts[1]))
	case handler == nil:
		m.failForType("concatenate", a, originOf(parts[0]))
	}
	return m.Invoke(handler, a, b)
}
