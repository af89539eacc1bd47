package lua

import (
	"fmt"
	"slices"
)

// Program is a compiled source. It never changes, so machines share it.
type Program struct {
	main *code
	// Bytes is about the memory that it takes.
	Bytes int
}

// Function returns the program as a value.
func (p *Program) Function() *Function { return &Function{code: p.main} }

// About what a tree takes, in bytes. The steps of allocating those cover the time of parsing too.
const (
	bytesPerSourceByte = 2 // The source itself, and the values of its strings.
	tokenBytes         = 56
)

// maxLevels is Lua's own limit on blocks and expressions within each other.
const maxLevels = 200

// parser builds the tree by recursive descent. This file has its statements.
type parser struct {
	lexer
	token    token
	ahead    token // Has no kind, unless the token after the present one has been scanned.
	lastLine line  // Of the last token that was taken.

	environment *Environment
	scope       *scope
	bindings    map[string]*binding

	level int // Of the parser's own recursion.
	// deepest is the level of the deepest node in the part that is being parsed. A chain such as a+b+c is
	// parsed by a loop, but walked by recursion, so each link takes all that came before one level down.
	deepest int

	allocate func(bytes int) bool
	bytes    int
}

// ErrGivenUp ends a compilation that its caller no longer pays for.
const ErrGivenUp CompileError = "the compilation was given up"

// Compile parses a source, which errors call chunk. It calls allocate as it goes, and gives up if that returns false.
func Compile(source, chunk string, environment *Environment, allocate func(bytes int) bool) (_ *Program, err error) {
	defer func() {
		problem := recover()
		if bad, is := problem.(CompileError); is {
			err = bad
		} else if problem != nil {
			panic(problem)
		}
	}()
	p := &parser{lexer: lexer{chunk, source, 1}, environment: environment, bindings: map[string]*binding{}, allocate: allocate}
	p.charge(len(source) * bytesPerSourceByte)
	p.advance()
	main := p.function(0, func(c *code) {
		c.arg = new(variable) // A chunk has "...", but no name for that.
		c.body = p.statements()
	})
	p.expect(endToken)
	return &Program{main, p.bytes}, nil
}

func (p *parser) charge(bytes int) {
	p.bytes += bytes
	if !p.allocate(bytes) {
		panic(ErrGivenUp)
	}
}

func (p *parser) advance() {
	p.lastLine = p.line
	if p.ahead.kind != "" {
		p.token, p.ahead = p.ahead, token{}
	} else {
		p.token = p.scan()
	}
	p.charge(tokenBytes)
	if p.token.kind == numberToken {
		p.charge(int(parsingSteps(p.token.text, float64(p.token.value.(Number)))) * allocatedBytesPerStep)
	}
}

func (p *parser) refuseToken(problem string) { p.refuseNear(problem, p.token.text) }

// accept takes the present token if it is of some kind.
func (p *parser) accept(kind tokenKind) bool {
	if p.token.kind != kind {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expect(kind tokenKind) (text string) {
	text = p.token.text
	if !p.accept(kind) {
		p.refuseToken("'" + string(kind) + "' expected")
	}
	return text
}

// expectClosing takes the token that closes one of an earlier line.
func (p *parser) expectClosing(kind, opening tokenKind, opened line) {
	if p.token.kind != kind && opened != p.line {
		p.refuseToken(fmt.Sprintf("'%s' expected (to close '%s' at line %d)", kind, opening, opened))
	}
	p.expect(kind)
}

// enter goes one level down, and returns what leave needs.
func (p *parser) enter() (deepest int) {
	p.level++
	if p.level >= maxLevels {
		p.refuse("chunk has too many syntax levels")
	}
	deepest, p.deepest = p.deepest, p.level
	return deepest
}

func (p *parser) leave(deepest int) {
	p.level--
	p.deepest = max(p.deepest, deepest)
}

// function has parse fill in the code of one that starts at some line.
func (p *parser) function(start line, parse func(*code)) *code {
	const callLevels = 2
	c, deepest := &code{chunk: p.chunk}, p.deepest
	p.scope, p.deepest = &scope{outer: p.scope, code: c, line: start}, p.level
	p.charge(4 * tokenBytes)
	parse(c)
	p.closeBlock(0)
	c.levels = callLevels + p.deepest - p.level
	p.scope, p.deepest = p.scope.outer, deepest
	return c
}

// functionBody takes all from the parameters to the end.
func (p *parser) functionBody(start line, isMethod bool) *code {
	return p.function(start, func(c *code) {
		if isMethod {
			c.parameters = append(c.parameters, p.declare("self"))
		}
		p.expect("(")
		for more := p.token.kind != ")"; more; more = c.arg == nil && p.accept(",") {
			switch {
			case p.token.kind == nameToken:
				c.parameters = append(c.parameters, p.declare(p.expect(nameToken)))
			case p.accept("..."):
				c.arg = p.declare("arg")
			default:
				p.refuseToken("<name> or '...' expected")
			}
		}
		p.expect(")")
		c.body = p.statements()
		p.expectClosing("end", "function", start)
	})
}

func (p *parser) atEndOfBlock() bool {
	switch p.token.kind {
	case "else", "elseif", "end", "until", endToken:
		return true
	}
	return false
}

// statements takes those of a block, and leaves their locals visible.
func (p *parser) statements() (all block) {
	deepest := p.enter()
	for isLast := false; !isLast && !p.atEndOfBlock(); p.accept(";") {
		isLast = p.token.kind == "return" || p.token.kind == "break"
		before := p.deepest
		p.deepest = p.level
		all = append(all, p.statement())
		p.deepest = max(p.deepest, before)
	}
	p.leave(deepest)
	return all
}

func (p *parser) block() block {
	kept := len(p.scope.locals)
	body := p.statements()
	p.closeBlock(kept)
	return body
}

func (p *parser) statement() statement {
	start := p.line
	switch {
	case p.accept("if"):
		return p.choice(start)
	case p.accept("while"):
		condition := p.expression()
		p.expect("do")
		return &whileLoop{condition, p.loopBody("while", start)}
	case p.accept("do"):
		body := p.block()
		p.expectClosing("end", "do", start)
		return body
	case p.accept("for"):
		kept := len(p.scope.locals)
		loop := p.forLoop(start)
		p.closeBlock(kept)
		return loop
	case p.accept("repeat"):
		return p.repeatLoop(start)
	case p.accept("function"):
		return p.definition(start)
	case p.accept("local"):
		return p.declaration()
	case p.accept("return"):
		return p.returnStatement()
	case p.accept("break"):
		if p.scope.loops == 0 {
			p.refuseToken("no loop to break")
		}
		return breakStatement{}
	}
	first := p.suffixed()
	if c, is := first.(*call); is {
		c.isStatement = true
		return c
	}
	return p.assignment(first)
}

func (p *parser) choice(start line) statement {
	s := new(choice)
	for more := true; more; more = p.accept("elseif") {
		condition := p.expression()
		p.expect("then")
		s.branches = append(s.branches, branch{condition, p.block()})
	}
	if p.accept("else") {
		s.otherwise = p.block()
	}
	p.expectClosing("end", "if", start)
	return s
}

// loopBody takes a block and its end.
func (p *parser) loopBody(opening tokenKind, start line) block {
	p.scope.loops++
	body := p.block()
	p.scope.loops--
	p.expectClosing("end", opening, start)
	return body
}

func (p *parser) repeatLoop(start line) statement {
	kept := len(p.scope.locals)
	p.scope.loops++
	body := p.statements()
	p.scope.loops--
	p.expectClosing("until", "repeat", start)
	condition := p.expression()
	p.closeBlock(kept)
	return &repeatLoop{condition, body}
}

// forLoop leaves its variables visible.
func (p *parser) forLoop(start line) statement {
	first := p.expect(nameToken)
	if p.accept("=") {
		return p.countingLoop(first, start)
	}
	if p.token.kind != "," && p.token.kind != "in" {
		p.refuseToken("'=' or 'in' expected")
	}
	names := p.moreNames(first)
	p.expect("in")
	s := &iteratorLoop{line: p.line}
	s.values = p.list()
	p.expect("do")
	s.variables = p.declareAll(names)
	s.body = p.loopBody("for", start)
	return s
}

func (p *parser) countingLoop(name string, start line) statement {
	s := &countingLoop{start: p.expression(), step: &constant{NumberOf(1)}}
	p.expect(",")
	s.limit = p.expression()
	if p.accept(",") {
		s.step = p.expression()
	}
	p.expect("do")
	s.line, s.variable = p.lastLine, p.declare(name)
	s.body = p.loopBody("for", start)
	return s
}

func (p *parser) moreNames(first string) []string {
	names := []string{first}
	for p.accept(",") {
		names = append(names, p.expect(nameToken))
	}
	return names
}

func (p *parser) declaration() statement {
	if p.accept("function") {
		v := p.declare(p.expect(nameToken))
		return &localFunction{v, p.functionBody(p.line, false)}
	}
	names, s := p.moreNames(p.expect(nameToken)), new(declaration)
	if p.accept("=") {
		s.values = p.list()
	}
	s.variables = p.declareAll(names)
	return s
}

// definition is "function a.b:c".
func (p *parser) definition(start line) statement {
	place, isMethod := p.resolve(p.expect(nameToken)), false
	for !isMethod && (p.token.kind == "." || p.token.kind == ":") {
		isMethod = p.token.kind == ":"
		p.advance()
		place = p.index(place, p.fieldName())
	}
	return newAssignment([]target{p.target(place)}, list{singles: []expression{p.functionBody(start, isMethod)}}, start)
}

func (p *parser) assignment(first expression) statement {
	targets := []target{p.target(first)}
	for p.accept(",") {
		place := p.suffixed()
		p.checkLimit(p.scope, len(targets), maxLevels-p.level-1, "variables in assignment")
		if v, is := place.(*variable); is {
			for i := range targets {
				t := &targets[i]
				t.objectIsLate = t.objectIsLate && localIn(t.object) != v
				t.keyIsLate = t.keyIsLate && localIn(t.key) != v
			}
		}
		targets = append(targets, p.target(place))
	}
	p.expect("=")
	values := p.list()
	return newAssignment(targets, values, p.lastLine)
}

func (p *parser) target(place expression) target {
	switch e := place.(type) {
	case name:
		return target{name: e}
	case *indexing:
		return target{object: e.left, key: e.right, objectIsLate: e.leftIsLocal, keyIsLate: localIn(e.right) != nil}
	}
	p.refuseToken("syntax error")
	return target{}
}

func newAssignment(targets []target, values list, at line) statement {
	if all := values.all(); len(targets) == 1 && len(all) == 1 && targets[0].name != nil {
		return &nameAssignment{targets[0].name, all[0], at}
	}
	return &assignment{targets, values, at}
}

// all returns the expressions of a list.
func (l *list) all() []expression {
	if l.last == nil {
		return l.singles
	}
	return append(slices.Clip(l.singles), l.last)
}

func (p *parser) returnStatement() statement {
	if p.atEndOfBlock() || p.token.kind == ";" {
		return new(returnStatement)
	}
	values := p.list()
	if c, is := values.last.(*call); is && len(values.singles) == 0 {
		return tailCall{c}
	}
	return &returnStatement{values}
}
