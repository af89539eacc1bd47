package lua

// expression is a node of the tree that has a value. Each adds its own step to what the machine owes,
// and the next statement or call has that paid.
type expression interface{ evaluate(*Machine) Value }

// multiple is an expression that gives all its values at the end of a list.
type multiple interface {
	expression
	pushAll(*Machine)
}

// line is one of the source, from 1.
type line int32

// origin is where a value has come from, as errors tell it. The zero value stands for no place with a name.
type origin struct{ kind, name string }

func originOf(from expression) origin {
	switch e := from.(type) {
	case *variable:
		return origin{"local", e.name}
	case *upvalue:
		return origin{"upvalue", e.name}
	case *global:
		return origin{"global", e.name}
	case *indexing:
		return origin{"field", nameIn(e.right)}
	case *parentheses:
		return originOf(e.inner)
	}
	return origin{}
}

func nameIn(key expression) string {
	if c, is := key.(*constant); is && Is[String](c.value) {
		return string(c.value.(String))
	}
	return "?"
}

// list is some expressions with commas between them.
type list struct {
	singles []expression
	last    multiple // Or nil.
}

func (l *list) push(m *Machine) {
	m.owed += Steps(len(l.singles) / 2)
	for _, e := range l.singles {
		value := e.evaluate(m)
		m.stack = append(m.stack, value)
	}
	if l.last != nil {
		l.last.pushAll(m)
	}
}

// pushExactly drops the values beyond some number, or adds nils. It returns where they start.
func (l *list) pushExactly(m *Machine, count int) (first int) {
	first = len(m.stack)
	l.push(m)
	m.owed += Steps(count / 2)
	m.setTop(first + count)
	return first
}

type constant struct{ value Value }

func (e *constant) evaluate(*Machine) Value { return e.value }

// parentheses keep one value of an expression, and keep it from being assigned to.
type parentheses struct{ inner expression }

func (e *parentheses) evaluate(m *Machine) Value { return e.inner.evaluate(m) }

// variable is a local one, and also each use of it in its own function.
type variable struct {
	name           string
	slot           int
	used, captured bool
}

func (v *variable) evaluate(m *Machine) Value {
	value := m.stack[m.now.base+v.slot]
	if v.captured {
		return value.(*cell).value
	}
	return value
}

// declare starts a new life of the variable, which the functions that were made earlier do not share.
func (v *variable) declare(m *Machine, value Value) {
	if v.captured {
		m.owed++
		value = &cell{value}
	}
	m.stack[m.now.base+v.slot] = value
}

func (v *variable) assign(m *Machine, value Value) {
	if v.captured {
		m.stack[m.now.base+v.slot].(*cell).value = value
	} else {
		m.stack[m.now.base+v.slot] = value
	}
}

// upvalue is a variable of an outer function.
type upvalue struct {
	name  string
	place int // Among the cells of the function.
}

func (u *upvalue) evaluate(m *Machine) Value      { return m.now.function.cells[u.place].value }
func (u *upvalue) assign(m *Machine, value Value) { m.now.function.cells[u.place].value = value }

// global is a name that is not a local's. None can be assigned to, so those of the Environment are looked up only once.
type global struct {
	name   string
	shared Value
	line   line
}

func (g *global) evaluate(m *Machine) Value {
	if g.shared != nil {
		return g.shared
	}
	m.now.line = g.line
	return m.Host.Global(g.name)
}

func (*global) assign(m *Machine, _ Value) { m.fail(readOnlyTable) }

// dots is "...".
type dots struct{}

func (dots) evaluate(m *Machine) Value {
	if m.now.varargs == 0 {
		return nil
	}
	return m.varargs()[0]
}

func (dots) pushAll(m *Machine) {
	m.Work(Steps(m.now.varargs))
	m.stack = append(m.stack, m.varargs()...)
}

// operands are those of an operator.
type operands struct {
	left, right expression
	line        line
	// leftIsLocal has the left one read last, as in Lua: n + f() sees what f has done to n.
	leftIsLocal bool
}

func (o *operands) both(m *Machine) (left, right Value) {
	if o.leftIsLocal {
		right = o.right.evaluate(m)
		left = o.left.evaluate(m)
	} else {
		left = o.left.evaluate(m)
		right = o.right.evaluate(m)
	}
	m.now.line = o.line
	return left, right
}

// indexing is left[right].
type indexing struct{ operands }

func (e *indexing) evaluate(m *Machine) Value {
	object, key := e.both(m)
	return m.index(object, key, e.left)
}

type arithmetic struct {
	operands
	operator operator
}

func (e *arithmetic) evaluate(m *Machine) Value {
	a, b := e.both(m)
	m.owed++
	x, isX := a.(Number)
	y, isY := b.(Number)
	if isX && isY {
		return NumberOf(m.calculate(e.operator, float64(x), float64(y)))
	}
	return m.calculateSlowly(e.operator, a, b, e.left, e.right)
}

// equality is == or ~=.
type equality struct {
	operands
	negated bool
}

func (e *equality) evaluate(m *Machine) Value {
	m.owed++
	return Bool(m.equal(e.both(m)) != e.negated)
}

// order is <, <=, > or >=.
type order struct {
	operands
	reversed, orEquals bool
}

func (e *order) evaluate(m *Machine) Value {
	a, b := e.both(m)
	m.owed++
	if e.reversed {
		a, b = b, a
	}
	return Bool(m.precedes(a, b, e.orEquals))
}

// logical is "and" or "or".
type logical struct {
	left, right expression
	isOr        bool
}

func (e *logical) evaluate(m *Machine) Value {
	m.owed++
	if left := e.left.evaluate(m); IsTrue(left) == e.isOr {
		return left
	}
	return e.right.evaluate(m)
}

// concatenation is a whole chain of "..".
type concatenation struct {
	parts list
	line  line
}

func (e *concatenation) evaluate(m *Machine) Value {
	e.parts.push(m)
	m.now.line = e.line
	return m.concatenate(e.parts.singles)
}

// unary is "not", "-" or "#".
type unary struct {
	operand expression
	symbol  tokenKind
	line    line
}

func (e *unary) evaluate(m *Machine) Value {
	value := e.operand.evaluate(m)
	m.owed++
	m.now.line = e.line
	switch e.symbol {
	case "not":
		return Bool(!IsTrue(value))
	case "-":
		return m.calculateSlowly(negation, value, value, e.operand, e.operand)
	}
	switch v := value.(type) {
	case String:
		return NumberOf(float64(len(v)))
	case *Table:
		return NumberOf(float64(m.Length(v)))
	}
	m.failForType("get length of", value, originOf(e.operand))
	return nil
}

// callSite is what a function may learn of the place that calls it.
type callSite struct {
	callee      expression // For a method, its object.
	method      Value      // Or nil.
	isStatement bool
}

func (s *callSite) origin() origin {
	switch {
	case s == nil:
		return origin{}
	case s.method != nil:
		return origin{"method", string(s.method.(String))}
	}
	return originOf(s.callee)
}

type call struct {
	callSite
	arguments list
	line      line
}

// prepare pushes the function and its arguments, and returns where they start.
func (e *call) prepare(m *Machine) (at int) {
	callee := e.callee.evaluate(m)
	at = len(m.stack)
	if e.method == nil {
		m.stack = append(m.stack, callee)
	} else {
		m.now.line = e.line
		method := m.index(callee, e.method, e.callee)
		m.stack = append(m.stack, method, callee)
	}
	e.arguments.push(m)
	m.now.line = e.line
	m.owed++
	return at
}

func (e *call) pushAll(m *Machine) { m.call(e.prepare(m), &e.callSite) }

func (e *call) evaluate(m *Machine) Value {
	at := e.prepare(m)
	m.call(at, &e.callSite)
	return m.takeFirst(at)
}

// code is a function as the source has it. Its value is a new Function.
type code struct {
	chunk      string
	parameters []*variable
	arg        *variable // Nil unless the function takes extra arguments.
	usesDots   bool
	captures   []expression // For each cell, a *variable or an *upvalue of the function around it.
	body       block
	slots      int
	levels     int // The most that a walk of its body goes down.
}

func (c *code) evaluate(m *Machine) Value {
	m.Allocate(FunctionBytes + len(c.captures)*captureBytes)
	f := &Function{code: c, cells: make([]*cell, len(c.captures))}
	for i, capture := range c.captures {
		switch from := capture.(type) {
		case *variable:
			f.cells[i] = m.stack[m.now.base+from.slot].(*cell)
		case *upvalue:
			f.cells[i] = m.now.function.cells[from.place]
		}
	}
	return f
}

// constructor makes a table.
type constructor struct {
	entries       []operands // A key and a value. An item has no key.
	last          multiple   // Or nil.
	items, fields int        // The room that Lua would make.
}

// itemsPerBatch are stored together, as in Lua. So an item takes the place of a field with its key that follows closely.
const itemsPerBatch = 50

func (e *constructor) evaluate(m *Machine) Value {
	t, first, stored := m.NewTable(e.items, e.fields), len(m.stack), 0
	for i := range e.entries {
		if entry := &e.entries[i]; entry.left != nil {
			key, value := entry.both(m)
			m.RawSet(t, key, value)
		} else {
			item := entry.right.evaluate(m)
			m.stack = append(m.stack, item)
		}
		if len(m.stack)-first == itemsPerBatch {
			m.setItems(t, stored, m.stack[first:])
			m.stack, stored = m.stack[:first], stored+itemsPerBatch
		}
	}
	if e.last != nil {
		e.last.pushAll(m)
	}
	m.setItems(t, stored, m.stack[first:])
	m.stack = m.stack[:first]
	return t
}
