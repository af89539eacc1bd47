package lua

import "math/bits"

func (p *parser) expression() expression { return p.operation(0) }

func (p *parser) list() (l list) {
	last := p.expression()
	for p.accept(",") {
		l.singles, last = append(l.singles, last), p.expression()
	}
	if l.last, _ = last.(multiple); l.last == nil {
		l.singles = append(l.singles, last)
	}
	return l
}

const unaryPriority = 8

// priorities returns how strongly a binary operator binds on each side, or zeros for any other token.
func priorities(symbol tokenKind) (left, right int) {
	switch symbol {
	case "or":
		return 1, 1
	case "and":
		return 2, 2
	case "<", "<=", ">", ">=", "==", "~=":
		return 3, 3
	case "..":
		return 5, 4
	case "+", "-":
		return 6, 6
	case "*", "/", "%":
		return 7, 7
	case "^":
		return 10, 9
	}
	return 0, 0
}

// operation takes an expression whose operators bind more strongly than some priority.
func (p *parser) operation(above int) (e expression) {
	deepest := p.enter()
	if symbol := p.token.kind; symbol == "not" || symbol == "-" || symbol == "#" {
		p.advance()
		e = p.unary(symbol, p.operation(unaryPriority))
	} else {
		e = p.simple()
	}
	for {
		symbol := p.token.kind
		left, right := priorities(symbol)
		if left <= above {
			break
		}
		p.advance()
		p.deepest++
		e = p.binary(symbol, e, p.operation(right))
	}
	p.leave(deepest)
	return e
}

func (p *parser) unary(symbol tokenKind, operand expression) expression {
	if c, is := operand.(*constant); is && symbol == "-" && Is[Number](c.value) {
		return &constant{-c.value.(Number)}
	}
	return &unary{operand, symbol, p.lastLine}
}

func (p *parser) binary(symbol tokenKind, left, right expression) expression {
	switch symbol {
	case "and", "or":
		return &logical{left, right, symbol == "or"}
	case "==", "~=":
		return &equality{p.operands(left, right), symbol == "~="}
	case "<", "<=", ">", ">=":
		return &order{p.operands(left, right), symbol[0] == '>', len(symbol) == 2}
	case "..":
		const partBytes = 16
		parts := []expression{left, right}
		if chain, is := right.(*concatenation); is {
			p.charge(len(chain.parts.singles) * partBytes)
			parts = append(parts[:1], chain.parts.singles...)
		}
		return &concatenation{list{singles: parts}, p.lastLine}
	}
	return &arithmetic{p.operands(left, right), operator(symbol[0])}
}

func (p *parser) operands(left, right expression) operands {
	return operands{left, right, p.lastLine, localIn(left) != nil}
}

// localIn returns the local that an expression is, or nil.
func localIn(e expression) *variable {
	if enclosed, is := e.(*parentheses); is {
		e = enclosed.inner
	}
	v, _ := e.(*variable)
	return v
}

func (p *parser) simple() expression {
	var value Value
	switch p.token.kind {
	case numberToken, stringToken, "nil":
		value = p.token.value
	case "true", "false":
		value = Bool(p.token.kind == "true")
	case "...":
		if p.scope.code.arg == nil {
			p.refuseToken("cannot use '...' outside a vararg function")
		}
		p.scope.code.usesDots = true
		p.advance()
		return dots{}
	case "{":
		return p.constructor()
	case "function":
		p.advance()
		return p.functionBody(p.line, false)
	default:
		return p.suffixed()
	}
	p.advance()
	return &constant{value}
}

// primary takes a name, or an expression in parentheses.
func (p *parser) primary() expression {
	if p.token.kind == nameToken {
		return p.resolve(p.expect(nameToken))
	}
	start := p.line
	if !p.accept("(") {
		p.refuseToken("unexpected symbol")
	}
	inner := p.expression()
	p.expectClosing(")", "(", start)
	switch inner.(type) {
	case multiple, name, *indexing:
		return &parentheses{inner}
	}
	return inner
}

// suffixed takes a primary expression with its fields and calls.
func (p *parser) suffixed() expression {
	e := p.primary()
	for {
		switch {
		case p.accept("."):
			e = p.index(e, p.fieldName())
		case p.token.kind == "[":
			e = p.index(e, p.key())
		case p.accept(":"):
			e = p.call(e, String(p.expect(nameToken)))
		case p.token.kind == "(" || p.token.kind == "{" || p.token.kind == stringToken:
			e = p.call(e, nil)
		default:
			return e
		}
	}
}

func (p *parser) fieldName() expression { return &constant{String(p.expect(nameToken))} }

func (p *parser) key() expression {
	p.expect("[")
	key := p.expression()
	p.expect("]")
	return key
}

func (p *parser) index(object, key expression) expression {
	p.deepest++
	return &indexing{p.operands(object, key)}
}

func (p *parser) call(callee expression, method Value) expression {
	c := &call{callSite: callSite{callee: callee, method: method}, line: p.line}
	p.charge(tokenBytes)
	switch p.token.kind {
	case "{", stringToken:
		c.arguments.singles = []expression{p.simple()}
	case "(":
		if p.line != p.lastLine {
			p.refuseToken("ambiguous syntax (function call x new statement)")
		}
		p.advance()
		if p.token.kind != ")" {
			c.arguments = p.list()
		}
		p.expectClosing(")", "(", c.line)
	default:
		p.refuseToken("function arguments expected")
	}
	p.deepest++
	return c
}

func (p *parser) constructor() expression {
	c, start := new(constructor), p.line
	p.expect("{")
	for more := true; more && p.token.kind != "}"; more = p.accept(",") || p.accept(";") {
		key := p.entryKey()
		if key == nil {
			c.items++
		} else {
			p.expect("=")
			c.fields++
		}
		c.entries = append(c.entries, p.operands(key, p.expression()))
	}
	p.expectClosing("}", "{", start)
	if last := len(c.entries) - 1; last >= 0 && c.entries[last].left == nil {
		if c.last, _ = c.entries[last].right.(multiple); c.last != nil {
			c.entries, c.items = c.entries[:last], c.items-1
		}
	}
	c.items, c.fields = roundSize(c.items), roundSize(c.fields)
	p.deepest++
	return c
}

// entryKey takes the key of a constructor's field, and returns nil before an item.
func (p *parser) entryKey() expression {
	switch p.token.kind {
	case "[":
		return p.key()
	case nameToken:
		p.ahead = p.scan()
		if p.ahead.kind == "=" {
			return p.fieldName()
		}
	}
	return nil
}

// roundSize rounds up to four significant bits, which is how Lua's instructions hold the sizes of a new table.
func roundSize(n int) int {
	dropped := max(bits.Len(uint(n))-4, 0)
	return (n + 1<<dropped - 1) >> dropped << dropped
}
