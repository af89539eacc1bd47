package lua

import "fmt"

// Lua's own limits of a function.
const (
	maxLocals   = 200
	maxUpvalues = 60
)

// scope is a function that is being parsed.
type scope struct {
	outer    *scope
	code     *code
	line     line        // Where it starts. Zero for a whole chunk.
	locals   []*variable // Those that are visible, by their slots.
	upvalues map[*variable]*upvalue
	loops    int // Around the present statement.
}

// binding is what a name means at present.
type binding struct {
	variable *variable
	scope    *scope
	shadowed *binding
}

func (p *parser) checkLimit(s *scope, count, most int, what string) {
	switch {
	case count <= most:
	case s.line == 0:
		p.refuse(fmt.Sprintf("main function has more than %d %s", most, what))
	default:
		p.refuse(fmt.Sprintf("function at line %d has more than %d %s", s.line, most, what))
	}
}

// declare makes a local visible, until its block is closed.
func (p *parser) declare(name string) *variable {
	s := p.scope
	v := &variable{name: name, slot: len(s.locals)}
	s.locals = append(s.locals, v)
	p.checkLimit(s, len(s.locals), maxLocals, "local variables")
	s.code.slots = max(s.code.slots, len(s.locals))
	p.bindings[name] = &binding{v, s, p.bindings[name]}
	return v
}

func (p *parser) declareAll(names []string) []*variable {
	variables := make([]*variable, len(names))
	for i, name := range names {
		variables[i] = p.declare(name)
	}
	return variables
}

// closeBlock forgets all but some of the function's locals.
func (p *parser) closeBlock(kept int) {
	s := p.scope
	for _, v := range s.locals[kept:] {
		p.bindings[v.name] = p.bindings[v.name].shadowed
	}
	s.locals = s.locals[:kept]
}

// resolve returns what a name stands for.
func (p *parser) resolve(name string) expression {
	b := p.bindings[name]
	if b == nil {
		return &global{name, p.environment.Globals.Field(name), p.lastLine}
	}
	b.variable.used = true
	return p.reach(p.scope, b)
}

// reach returns how a function gets at a variable. It has each function in between capture that.
func (p *parser) reach(s *scope, b *binding) expression {
	if s == b.scope {
		return b.variable
	}
	if known := s.upvalues[b.variable]; known != nil {
		return known
	}
	b.variable.captured = true
	u := &upvalue{b.variable.name, len(s.code.captures)}
	s.code.captures = append(s.code.captures, p.reach(s.outer, b))
	p.checkLimit(s, len(s.code.captures), maxUpvalues, "upvalues")
	if s.upvalues == nil {
		s.upvalues = map[*variable]*upvalue{}
	}
	s.upvalues[b.variable] = u
	p.charge(2 * tokenBytes)
	return u
}
