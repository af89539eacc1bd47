package lua

import (
	"fmt"
	"slices"
)

// Native is a function in Go. Its stack starts with its arguments, which count from 1.
// It returns how many of the values at the top of that stack are its results.
type Native func(*Machine) int

// NewFunction returns the value of a native.
func NewFunction(native Native) *Function { return &Function{native: native} }

// Top returns how many values the native's stack has.
func (m *Machine) Top() int { return len(m.stack) - m.now.base }

// SetTop cuts the native's stack, or fills it with nil.
func (m *Machine) SetTop(n int) { m.setTop(m.now.base + n) }

// At returns the nth value of the native's stack, or nil if there is none.
func (m *Machine) At(n int) Value {
	if n < 1 || n > m.Top() {
		return nil
	}
	return m.stack[m.now.base+n-1]
}

// Push adds a value to the stack.
func (m *Machine) Push(value Value) { m.stack = append(m.stack, value) }

// Prepend puts a value below all the others of the native's stack.
func (m *Machine) Prepend(value Value) { m.stack = slices.Insert(m.stack, m.now.base, value) }

// Call calls the value that lies below some arguments at the top of the stack. The results take the place of them all.
func (m *Machine) Call(arguments int) {
	m.goCalls++
	if m.goCalls >= maxGoCalls {
		m.Stop()
	}
	m.call(len(m.stack)-arguments-1, nil)
	m.goCalls--
}

// CallForOne is Call, but takes the results off the stack, and returns the first.
func (m *Machine) CallForOne(arguments int) Value {
	at := len(m.stack) - arguments - 1
	m.Work(2)
	m.Call(arguments)
	return m.takeFirst(at)
}

// Invoke calls a function, and returns its first result.
func (m *Machine) Invoke(function Value, arguments ...Value) Value {
	m.stack = append(append(m.stack, function), arguments...)
	return m.CallForOne(len(arguments))
}

// ResultsAreUsed is false if the call of the native is a statement.
func (m *Machine) ResultsAreUsed() bool { return m.now.site == nil || !m.now.site.isStatement }

// Fail raises an error at the line that has called the native. Its result is only for a return statement.
func (m *Machine) Fail(format string, values ...any) int {
	m.ThrowText(fmt.Sprintf(format, values...), 1)
	return 0
}

// BadArgument fails for the nth argument of the native, and names that as its caller does.
func (m *Machine) BadArgument(n int, problem string) {
	called := m.now.site.origin()
	if called.kind == "" {
		called.name = "?"
	}
	if called.kind == "method" {
		n--
		if n == 0 {
			m.Fail("calling '%s' on bad self (%s)", called.name, problem)
		}
	}
	m.Fail("bad argument #%d to '%s' (%s)", n, called.name, problem)
}
