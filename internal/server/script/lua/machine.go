package lua

import (
	"fmt"
	"slices"
)

// Host is what a run is for.
type Host interface {
	// Spend charges some visits, and reports whether the run may go on.
	Spend(visits int) bool
	// Global returns a variable that is not in the Environment, or else fails through the machine.
	Global(name string) Value
}

// Environment is what all runs share. Its tables must be frozen.
type Environment struct {
	Globals         *Table
	StringMetatable *Table
}

// Lua's own limits. Passing one stops the run, as with any other limit.
const (
	maxCalls   = 20_000
	maxGoCalls = 200 // Those that natives and operators make.
)

// Machine is one run of a program.
type Machine struct {
	Host        Host
	Environment *Environment
	meter
	// stack has, for each call, the function, its extra arguments, its slots, and then the values that it is working on.
	stack   []Value
	now     activation
	callers []activation
	goCalls int
	// returned is where the values of a return statement start, or the function of a tail call.
	returned int

	throwing, stopped bool // Why the goroutine is panicking. If neither is set, it has met a bug.
	thrown            Thrown
}

// activation is a call in progress.
type activation struct {
	function  *Function
	site      *callSite // Nil if Go has made the call.
	base      int       // The place of its first slot or argument.
	varargs   int       // How many extra arguments lie below base.
	levels    int       // Of Go's stack, with those of its callers.
	line      line      // It is set before anything that can fail or call.
	tailCalls int32     // How many calls it has replaced.
}

// Thrown is an error of a program.
type Thrown struct {
	Value Value
	Line  int // Of the innermost function that is not a native.
}

// NewMachine returns one that has used nothing.
func NewMachine(environment *Environment, host Host, limits Limits) *Machine {
	const firstSlots, firstCalls = 32, 4
	return &Machine{
		Host: host, Environment: environment, meter: meter{limits: limits, mostSlots: firstSlots, mostLevels: 64},
		stack: make([]Value, 0, firstSlots), callers: make([]activation, 0, firstCalls),
	}
}

// Run does some work with the machine, and returns the error that ended it, or that it was stopped. Any other panic passes.
func (m *Machine) Run(work func()) (thrown *Thrown, stopped bool) {
	defer func() {
		if stopped = m.stopped; stopped {
			_ = recover()
		}
	}()
	return m.Protect(work), false
}

// Stop ends the run. No Protect catches that.
func (m *Machine) Stop() {
	m.stopped = true
	panic("the run has been stopped")
}

// Protect does some work, and returns the error that ended it, if any. The caller must then set the top of the stack.
func (m *Machine) Protect(work func()) (thrown *Thrown) {
	const failureSteps, stepsPerLevel = 64, 4
	now, calls, goCalls := m.now, len(m.callers), m.goCalls
	defer func() {
		if !m.throwing {
			return
		}
		_ = recover()
		m.owed += failureSteps + Steps(m.now.levels-now.levels)*stepsPerLevel
		m.throwing, m.now, m.callers, m.goCalls = false, now, m.callers[:calls], goCalls
		thrown = new(m.thrown)
	}()
	work()
	return nil
}

// Throw raises an error.
func (m *Machine) Throw(value Value) {
	inner := m.now
	for i := len(m.callers) - 1; i >= 0 && !inner.isLua(); i-- {
		inner = m.callers[i]
	}
	m.throwing, m.thrown = true, Thrown{value, int(inner.line)}
	panic("a program's error has not been caught")
}

func (a *activation) isLua() bool { return a.function != nil && a.function.code != nil }

// ThrowText raises an error that starts with the place of a call. Level 0 is the present one, and 1 is its caller.
func (m *Machine) ThrowText(text string, level int) {
	m.Allocate(len(text))
	at := m.now
	for i := len(m.callers) - 1; level > 0 && i >= 0; i-- {
		m.Work(1)
		level, at = level-1-int(at.tailCalls), m.callers[i]
	}
	if level == 0 && at.isLua() {
		text = fmt.Sprintf("%s:%d: %s", at.function.code.chunk, at.line, text)
	}
	m.Throw(String(text))
}

// fail raises one of the language's own errors.
func (m *Machine) fail(format string, values ...any) { m.ThrowText(fmt.Sprintf(format, values...), 0) }

// callable returns the function at a place of the stack. For a value with __call, it first puts that handler there.
func (m *Machine) callable(at int, site *callSite) *Function {
	value := m.stack[at]
	if f, is := value.(*Function); is {
		return f
	}
	f, is := m.Handler(value, "__call").(*Function)
	if !is {
		m.failForType("call", value, site.origin())
	}
	m.Work(Steps(len(m.stack) - at))
	m.stack = slices.Insert(m.stack, at, Value(f))
	return f
}

// call calls the value at a place of the stack with those above it. The results take the place of them all.
func (m *Machine) call(at int, site *callSite) {
	const nativeLevels = 6
	f := m.callable(at, site)
	if len(m.callers) == maxCalls {
		m.Stop()
	}
	m.callers = append(m.callers, m.now)
	m.now = activation{function: f, site: site, base: at + 1, levels: m.now.levels}
	var first int
	if f.native != nil {
		m.descend(nativeLevels, 0)
		count := f.native(m)
		first = len(m.stack) - count
	} else {
		first = m.runFunction(at)
	}
	m.moveDown(first, at)
	last := len(m.callers) - 1
	m.now, m.callers = m.callers[last], m.callers[:last]
}

// moveDown moves the top of the stack, from some place on, to a lower one.
func (m *Machine) moveDown(from, to int) {
	const movedPerStep = 8
	count := copy(m.stack[to:], m.stack[from:])
	m.stack = m.stack[:to+count]
	m.Work(Steps(1 + count/movedPerStep))
}

// runFunction runs the present function and those that it calls last, and returns where the results start.
func (m *Machine) runFunction(at int) int {
	for below := m.now.levels; ; m.now.levels = below {
		c := m.now.function.code
		m.descend(c.levels, c.slots)
		m.bind(c, at+1)
		switch c.body.run(m) {
		case returns:
			return m.returned
		case callsLast:
			m.moveDown(m.returned, at)
			m.now.function = m.stack[at].(*Function)
			m.now.tailCalls++
		default:
			return len(m.stack)
		}
	}
}

// bind makes the slots of a function, whose arguments start at some place.
func (m *Machine) bind(c *code, first int) {
	named, given := len(c.parameters), len(m.stack)-first
	m.now.base, m.now.varargs = first, 0
	if c.arg != nil && given > named {
		m.now.base, m.now.varargs = len(m.stack), given-named
		m.stack = append(m.stack, m.stack[first:first+named]...)
	}
	m.setTop(m.now.base + c.slots)
	m.owed += Steps(c.slots / 16)
	for _, parameter := range c.parameters {
		if parameter.captured {
			parameter.declare(m, m.stack[m.now.base+parameter.slot])
		}
	}
	if c.arg != nil && c.arg.used {
		c.arg.declare(m, m.argTable(c))
	}
}

// argTable returns the variable arg, which has the extra arguments of a function that never says "...".
func (m *Machine) argTable(c *code) Value {
	if c.usesDots {
		return nil
	}
	t := m.NewTable(m.now.varargs, 1)
	m.setItems(t, 0, m.varargs())
	m.RawSet(t, String("n"), NumberOf(float64(m.now.varargs)))
	return t
}

func (m *Machine) varargs() []Value { return m.stack[m.now.base-m.now.varargs : m.now.base] }

// setTop cuts the stack, or fills it with nil.
func (m *Machine) setTop(top int) {
	old := len(m.stack)
	if top <= old {
		m.stack = m.stack[:top]
		return
	}
	m.stack = slices.Grow(m.stack, top-old)[:top]
	clear(m.stack[old:])
}

// takeFirst cuts the stack at a place, and returns the value that was there, if any.
func (m *Machine) takeFirst(at int) (first Value) {
	if at < len(m.stack) {
		first = m.stack[at]
	}
	m.stack = m.stack[:at]
	return first
}
