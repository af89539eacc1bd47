package lua

// statement is a node of the tree that is run for its effect. Unless it returns, it leaves the stack as high as it found it.
type statement interface{ run(*Machine) outcome }

// outcome is how a statement has ended.
type outcome int

const (
	goesOn outcome = iota
	breaks
	returns   // The values are on the stack, from Machine.returned on.
	callsLast // A function of the program is there, with its arguments.
)

// afterLoop returns the outcome of a loop whose body has not gone on.
func (o outcome) afterLoop() outcome {
	if o == breaks {
		return goesOn
	}
	return o
}

type block []statement

func (b block) run(m *Machine) outcome {
	for _, s := range b {
		m.Work(1)
		if how := s.run(m); how != goesOn {
			return how
		}
	}
	return goesOn
}

func (e *call) run(m *Machine) outcome {
	e.evaluate(m)
	return goesOn
}

// declaration is "local".
type declaration struct {
	variables []*variable
	values    list
}

func (s *declaration) run(m *Machine) outcome {
	m.declareAll(s.variables, s.values.pushExactly(m, len(s.variables)))
	return goesOn
}

// declareAll takes the values of some variables off the stack.
func (m *Machine) declareAll(variables []*variable, first int) {
	for i, v := range variables {
		v.declare(m, m.stack[first+i])
	}
	m.stack = m.stack[:first]
}

// localFunction is "local function", which sees its own name.
type localFunction struct {
	variable *variable
	code     *code
}

func (s *localFunction) run(m *Machine) outcome {
	s.variable.declare(m, nil)
	s.variable.assign(m, s.code.evaluate(m))
	return goesOn
}

// name is a *variable, an *upvalue or a *global.
type name interface{ assign(*Machine, Value) }

// nameAssignment is the most common assignment, of one value to one name.
type nameAssignment struct {
	name  name
	value expression
	line  line
}

func (s *nameAssignment) run(m *Machine) outcome {
	value := s.value.evaluate(m)
	m.now.line = s.line
	s.name.assign(m, value)
	return goesOn
}

// assignment evaluates the tables and keys of its targets, and then the values, and stores those from the right.
type assignment struct {
	targets []target
	values  list
	line    line
}

// target is a name, or else a field.
type target struct {
	name        name
	object, key expression
	// As in Lua, a local is read only when the value is stored, unless the same statement has assigned to it by then.
	objectIsLate, keyIsLate bool
}

func (s *assignment) run(m *Machine) outcome {
	places := len(m.stack)
	for i := range s.targets {
		var object, key Value
		if t := &s.targets[i]; t.name == nil {
			object = t.object.evaluate(m)
			key = t.key.evaluate(m)
		}
		m.stack = append(m.stack, object, key)
	}
	values := s.values.pushExactly(m, len(s.targets))
	m.now.line = s.line
	for i := len(s.targets) - 1; i >= 0; i-- {
		s.targets[i].store(m, m.stack[places+2*i], m.stack[places+2*i+1], m.stack[values+i])
	}
	m.stack = m.stack[:places]
	return goesOn
}

func (t *target) store(m *Machine, object, key, value Value) {
	if t.name != nil {
		t.name.assign(m, value)
		return
	}
	if t.objectIsLate {
		object = t.object.evaluate(m)
	}
	if t.keyIsLate {
		key = t.key.evaluate(m)
	}
	m.setIndex(object, key, value, t.object)
}

// choice is "if", with all its branches.
type choice struct {
	branches  []branch
	otherwise block
}

type branch struct {
	condition expression
	body      block
}

func (s *choice) run(m *Machine) outcome {
	for i := range s.branches {
		if IsTrue(s.branches[i].condition.evaluate(m)) {
			return s.branches[i].body.run(m)
		}
		m.owed++
	}
	return s.otherwise.run(m)
}

type whileLoop branch

func (s *whileLoop) run(m *Machine) outcome {
	for IsTrue(s.condition.evaluate(m)) {
		m.Work(1)
		if how := s.body.run(m); how != goesOn {
			return how.afterLoop()
		}
	}
	return goesOn
}

type repeatLoop branch

func (s *repeatLoop) run(m *Machine) outcome {
	for {
		m.Work(1)
		if how := s.body.run(m); how != goesOn || IsTrue(s.condition.evaluate(m)) {
			return how.afterLoop()
		}
	}
}

// countingLoop is the numeric "for".
type countingLoop struct {
	variable           *variable
	start, limit, step expression
	body               block
	line               line
}

func (s *countingLoop) run(m *Machine) outcome {
	first, last, by := s.start.evaluate(m), s.limit.evaluate(m), s.step.evaluate(m)
	m.now.line = s.line
	start, limit, step := m.bound(first, "initial value"), m.bound(last, "limit"), m.bound(by, "step")
	for i := start - step + step; ; i += step { // Lua rounds its first value so.
		if within := step > 0 && i <= limit || !(step > 0) && limit <= i; !within {
			return goesOn
		}
		m.Work(1)
		s.variable.declare(m, NumberOf(i))
		if how := s.body.run(m); how != goesOn {
			return how.afterLoop()
		}
	}
}

func (m *Machine) bound(value Value, role string) float64 {
	n, ok := m.ToNumber(value)
	if !ok {
		m.fail("'for' %s must be a number", role)
	}
	return n
}

// iteratorLoop is the generic "for".
type iteratorLoop struct {
	variables []*variable
	values    list
	body      block
	line      line
}

// iteratorSite is how Lua's errors name the iterator.
var iteratorSite = &callSite{callee: &variable{name: "(for generator)"}}

func (s *iteratorLoop) run(m *Machine) outcome {
	at := s.values.pushExactly(m, 3)
	iterator, state, control := m.stack[at], m.stack[at+1], m.stack[at+2]
	for {
		m.stack = append(m.stack[:at], iterator, state, control)
		m.now.line = s.line
		m.owed += Steps(1 + len(s.variables)/2)
		if Is[*Function](iterator) {
			m.call(at, iteratorSite)
		} else {
			m.call(at, nil)
		}
		m.setTop(at + len(s.variables))
		control = m.stack[at]
		m.declareAll(s.variables, at)
		if control == nil {
			return goesOn
		}
		if how := s.body.run(m); how != goesOn {
			return how.afterLoop()
		}
	}
}

type breakStatement struct{}

func (breakStatement) run(*Machine) outcome { return breaks }

type returnStatement struct{ values list }

func (s *returnStatement) run(m *Machine) outcome {
	first := len(m.stack)
	s.values.push(m)
	m.returned = first
	return returns
}

// tailCall is "return" with only a call, which then takes the place of the present one.
type tailCall struct{ call *call }

func (s tailCall) run(m *Machine) outcome {
	at, how := s.call.prepare(m), callsLast
	if m.callable(at, &s.call.callSite).native != nil {
		m.call(at, &s.call.callSite)
		how = returns
	}
	m.returned = at
	return how
}
