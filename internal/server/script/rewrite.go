package script

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

const (
	// maxNesting bounds the depth of a syntax tree, which the compiler walks by recursion.
	maxNesting = 400
	// shortLiteralBytes is the longest string in the source that is compared or hashed for free.
	shortLiteralBytes = 64
	// compiledFunctionSteps stand for the 20 KiB that the compiler allocates for each function.
	compiledFunctionSteps = steps(20 << 10 / allocatedBytesPerStep)
)

// rewriter turns each operation whose cost is not constant into a call of an operator. Those are
// globals with names that no script can spell. It also adds up what compiling the result will cost.
type rewriter struct {
	locals    []string        // Those in scope.
	constants map[string]bool // Of the present function. The compiler searches them one by one for each use.
	functions int
	depth     int
	cost      steps
	err       error
}

// enter counts one more level of the tree, and reports whether to go on. Either way leave must follow.
func (r *rewriter) enter(node ast.PositionHolder) bool {
	r.depth++
	r.cost += steps(r.depth+len(r.constants)+len(r.locals)) / 4
	if r.depth > maxNesting {
		r.refuse(node, "chunk has too many syntax levels")
	}
	return r.err == nil && r.cost < maxCompileSteps
}

// maxCompileSteps is more than any budget, so a tree that has passed it need not be finished.
const maxCompileSteps = 1 << 30

func (r *rewriter) leave() { r.depth-- }

func (r *rewriter) refuse(node ast.PositionHolder, problem string) {
	if r.err == nil {
		r.err = fmt.Errorf("%s:%d: %s", chunkName, node.Line(), problem)
	}
}

func (r *rewriter) function(parameters []string, body []ast.Stmt) []ast.Stmt {
	outer := r.constants
	r.constants = map[string]bool{}
	r.functions++
	r.cost += compiledFunctionSteps
	body = r.block(parameters, body, nil)
	r.constants = outer
	return body
}

// block rewrites some statements, and then the condition of a repeat, which sees their locals.
func (r *rewriter) block(names []string, body []ast.Stmt, until *ast.Expr) (rewritten []ast.Stmt) {
	outer := len(r.locals)
	r.locals = append(r.locals, names...)
	for _, statement := range body {
		if r.enter(statement) {
			rewritten = r.statement(rewritten, statement)
		}
		r.leave()
	}
	if until != nil {
		*until = r.expression(*until)
	}
	r.locals = r.locals[:outer]
	return rewritten
}

// loop is block for the body of a loop, and starts it with a local. That avoids two bugs of the compiler. A jump back goes
// astray if it lands on another jump. And a break closes the upvalues of inner blocks only if the loop's own block has one.
func (r *rewriter) loop(s ast.Stmt, names []string, body []ast.Stmt, until *ast.Expr) []ast.Stmt {
	const name = "(loop)"
	before := r.functions
	body = r.block(names, body, until)
	start := []ast.Stmt{at(s, &ast.LocalAssignStmt{Names: []string{name}, Exprs: []ast.Expr{at(s, &ast.FalseExpr{})}})}
	if r.functions > before {
		r.cost += compiledFunctionSteps
		use := at(s, &ast.ReturnStmt{Exprs: []ast.Expr{at(s, &ast.IdentExpr{Value: name})}})
		capture := at(s, &ast.FunctionExpr{ParList: &ast.ParList{}, Stmts: []ast.Stmt{use}})
		start = append(start, at(s, &ast.IfStmt{Condition: at(s, &ast.FalseExpr{}), Then: []ast.Stmt{callStatement(operate(s, opFunction, capture))}}))
	}
	return append(start, body...)
}

// statement appends what a statement becomes.
func (r *rewriter) statement(block []ast.Stmt, statement ast.Stmt) []ast.Stmt {
	switch s := statement.(type) {
	case *ast.AssignStmt:
		statement = r.assignment(s)
	case *ast.FuncDefStmt:
		statement = r.assignment(definitionAsAssignment(s))
	case *ast.LocalAssignStmt:
		if f := localFunction(s); f != nil { // It must stay as it is, or it would not see its own name.
			r.locals = append(r.locals, s.Names...)
			f.Stmts = r.function(f.ParList.Names, f.Stmts)
			return append(block, callStatement(operate(s, opFunction)), s)
		}
		r.expressions(s.Exprs)
		r.locals = append(r.locals, s.Names...)
	case *ast.FuncCallStmt:
		call, _ := s.Expr.(*ast.FuncCallExpr)
		onlyRuns := call != nil && r.isRedisCall(call.Func)
		s.Expr = r.expression(s.Expr)
		if onlyRuns {
			call.Func = at(call, &ast.IdentExpr{Value: opRun})
		}
	case *ast.DoBlockStmt:
		s.Stmts = r.block(nil, s.Stmts, nil)
	case *ast.WhileStmt:
		test := at(s, &ast.IfStmt{Condition: s.Condition, Else: []ast.Stmt{at(s, &ast.BreakStmt{})}})
		s.Condition, s.Stmts = at(s, &ast.TrueExpr{}), r.loop(s, nil, slices.Insert(s.Stmts, 0, ast.Stmt(test)), nil)
	case *ast.RepeatStmt:
		s.Stmts = r.loop(s, nil, s.Stmts, &s.Condition)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = r.expression(s.Condition), r.block(nil, s.Then, nil), r.block(nil, s.Else, nil)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step = r.bound(s.Init), r.bound(s.Limit), r.bound(s.Step)
		s.Stmts = r.loop(s, []string{s.Name}, s.Stmts, nil)
	case *ast.GenericForStmt:
		r.expressions(s.Exprs)
		s.Stmts = r.loop(s, s.Names, s.Stmts, nil)
		// The compiler would fill only as many of the three as the loop has names.
		three := at(s, &ast.LocalAssignStmt{Names: []string{"(f)", "(s)", "(c)"}, Exprs: s.Exprs})
		three.SetLastLine(0)
		s.Exprs = nil
		for _, name := range three.Names {
			s.Exprs = append(s.Exprs, at(s, &ast.IdentExpr{Value: name}))
		}
		statement = at(s, &ast.DoBlockStmt{Stmts: []ast.Stmt{three, s}})
	case *ast.ReturnStmt:
		r.expressions(s.Exprs)
		if last := len(s.Exprs) - 1; last > 0 && hasManyValues(s.Exprs[last]) {
			s.Exprs[last] = countValues(s.Exprs[last])
		}
	case *ast.BreakStmt:
	default:
		r.refuse(s, "Lua 5.1 has no goto and no labels")
	}
	return append(block, statement)
}

// isRedisCall reports that an expression is redis.call, which no script can change.
func (r *rewriter) isRedisCall(e ast.Expr) bool {
	field, is := e.(*ast.AttrGetExpr)
	if !is {
		return false
	}
	table, isName := field.Object.(*ast.IdentExpr)
	key, isText := field.Key.(*ast.StringExpr)
	return isName && isText && table.Value == "redis" && key.Value == "call" && !slices.Contains(r.locals, "redis")
}

// localFunction returns the function of "local function f", and nil for "local f = function", which must not see its own name.
// gopher-lua makes the same node of both, but notes the last line only of the first.
func localFunction(s *ast.LocalAssignStmt) *ast.FunctionExpr {
	if s.LastLine() == 0 {
		return nil
	}
	f, _ := s.Exprs[0].(*ast.FunctionExpr)
	return f
}

func definitionAsAssignment(s *ast.FuncDefStmt) *ast.AssignStmt {
	target := s.Name.Func
	if target == nil {
		target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: at(s, &ast.StringExpr{Value: s.Name.Method})})
		s.Func.ParList.Names = slices.Insert(s.Func.ParList.Names, 0, "self")
	}
	return at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}})
}

// assignment evaluates everything before it stores anything, which gopher-lua fails to do for several
// targets, and for a local that gets the result of "and" or "or".
func (r *rewriter) assignment(s *ast.AssignStmt) ast.Stmt {
	r.expressions(s.Rhs)
	for _, target := range s.Lhs {
		if field, is := target.(*ast.AttrGetExpr); is {
			field.Object, field.Key = r.expression(field.Object), r.expression(field.Key)
		}
	}
	_, isField := s.Lhs[0].(*ast.AttrGetExpr)
	_, isLogical := s.Rhs[0].(*ast.LogicalOpExpr)
	if len(s.Lhs) == 1 && len(s.Rhs) == 1 && (isField || !isLogical) {
		return r.store(s.Lhs[0], s.Rhs[0])
	}
	places, values := at(s, &ast.LocalAssignStmt{}), at(s, &ast.LocalAssignStmt{Exprs: s.Rhs})
	temporary := func(in *ast.LocalAssignStmt) ast.Expr {
		name := fmt.Sprintf("(%d)", len(places.Names)+len(values.Names))
		in.Names = append(in.Names, name)
		return at(s, &ast.IdentExpr{Value: name})
	}
	var stores []ast.Stmt
	for _, target := range s.Lhs {
		if field, is := target.(*ast.AttrGetExpr); is {
			places.Exprs = append(places.Exprs, field.Object, oneValue(field.Key))
			field.Object, field.Key = temporary(places), temporary(places)
		}
		stores = append(stores, r.store(target, temporary(values)))
	}
	slices.Reverse(stores)
	block := slices.Concat([]ast.Stmt{places, values}, stores)
	if len(places.Names) == 0 {
		block = block[1:]
	}
	return at(s, &ast.DoBlockStmt{Stmts: block})
}

// store takes a target and a value that have been rewritten.
func (r *rewriter) store(target, value ast.Expr) ast.Stmt {
	r.cost += steps(len(r.locals)) / 4
	switch t := target.(type) {
	case *ast.AttrGetExpr:
		return callStatement(operate(t, opSet, t.Object, t.Key, value))
	case *ast.IdentExpr:
		if slices.Contains(r.locals, t.Value) {
			switch v := value.(type) { // In parentheses, these would overwrite the locals above the target.
			case *ast.FuncCallExpr:
				v.AdjustRet = false
			case *ast.Comma3Expr:
				v.AdjustRet = false
			}
			return at(t, &ast.AssignStmt{Lhs: []ast.Expr{t}, Rhs: []ast.Expr{value}})
		}
	}
	return callStatement(operate(target, opSetGlobal, value))
}

// bound rewrites one of a numeric for, which may be a string that holds a number.
func (r *rewriter) bound(e ast.Expr) ast.Expr {
	if e == nil {
		return nil
	}
	e = r.expression(e)
	if _, isNumber := e.(*ast.NumberExpr); isNumber {
		return e
	}
	return operate(e, opBound, e)
}

func (r *rewriter) expressions(list []ast.Expr) {
	for i := range list {
		list[i] = r.expression(list[i])
	}
}

func (r *rewriter) expression(expression ast.Expr) ast.Expr {
	defer r.leave()
	if !r.enter(expression) {
		return expression
	}
	switch e := expression.(type) {
	case *ast.NumberExpr:
		n, ok := parseNumber(e.Value) // gopher-lua would take 010 for 8.
		if !ok {
			r.refuse(e, "malformed number")
		}
		e.Value = strconv.FormatFloat(n, 'e', -1, 64)
		r.constants[e.Value] = true
	case *ast.StringExpr:
		r.constants[e.Value] = true
	case *ast.IdentExpr:
		r.constants[e.Value] = true
		if len(e.Value) > shortLiteralBytes && !slices.Contains(r.locals, e.Value) { // No global has so long a name.
			return operate(e, opGet, at(e, &ast.IdentExpr{Value: "_G"}), at(e, &ast.StringExpr{Value: e.Value}))
		}
	case *ast.Comma3Expr:
		if !e.AdjustRet {
			return countValues(e)
		}
	case *ast.AttrGetExpr:
		e.Object, e.Key = r.expression(e.Object), r.expression(e.Key)
		if !isShortString(e.Key) {
			return operate(e, opGet, e.Object, e.Key)
		}
	case *ast.TableExpr:
		return r.table(e)
	case *ast.FuncCallExpr:
		r.call(e)
	case *ast.FunctionExpr:
		e.Stmts = r.function(e.ParList.Names, e.Stmts)
		return operate(e, opFunction, e)
	case *ast.StringConcatOpExpr:
		return r.concatenation(e)
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs)
	case *ast.RelationalOpExpr:
		e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs)
		if !isShortLiteral(e.Lhs) && !isShortLiteral(e.Rhs) {
			e.Rhs = operate(e, opWeigh, e.Rhs)
		}
	case *ast.ArithmeticOpExpr:
		e.Lhs, e.Rhs = r.expression(e.Lhs), r.expression(e.Rhs)
		if !isPlainSum(e) {
			return operate(e, e.Operator, e.Lhs, e.Rhs)
		}
	case *ast.UnaryLenOpExpr:
		return operate(e, opLength, r.expression(e.Expr))
	case *ast.UnaryMinusOpExpr:
		e.Expr = r.expression(e.Expr)
		if !isNonzeroLiteral(e.Expr) {
			return operate(e, opNegate, e.Expr)
		}
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expression(e.Expr)
	}
	return expression
}

// isPlainSum reports a sum or a difference that cannot be -0, which is all that gopher-lua gets wrong in those.
func isPlainSum(e *ast.ArithmeticOpExpr) bool {
	return (e.Operator == "+" || e.Operator == "-") && (isNonzeroLiteral(e.Lhs) || isNonzeroLiteral(e.Rhs))
}

// isNonzeroLiteral takes an expression that has been rewritten.
func isNonzeroLiteral(e ast.Expr) bool {
	literal, is := e.(*ast.NumberExpr)
	return is && literal.Value[0] != '0'
}

func (r *rewriter) call(e *ast.FuncCallExpr) {
	if e.Func != nil {
		e.Func = r.expression(e.Func)
	} else {
		e.Receiver, r.constants[e.Method] = r.expression(e.Receiver), true
	}
	if len(e.Method) > 4*shortLiteralBytes {
		r.refuse(e, "the name of a method is too long")
	}
	r.expressions(e.Args)
}

func (r *rewriter) table(e *ast.TableExpr) ast.Expr {
	if len(e.Fields) == 0 {
		return operate(e, opNewTable)
	}
	for _, field := range e.Fields {
		if field.Key != nil {
			field.Key = r.expression(field.Key)
			if !isShortString(field.Key) {
				field.Key = operate(field.Key, opKey, field.Key)
			}
		}
		field.Value = r.expression(field.Value)
		if field.Key != nil {
			field.Value = oneValue(field.Value)
		}
	}
	return operate(e, opTable, e)
}

// concatenation makes one call of a whole chain.
func (r *rewriter) concatenation(e *ast.StringConcatOpExpr) ast.Expr {
	var parts []ast.Expr
	var rest ast.Expr = e
	for link, more := e, true; more; link, more = rest.(*ast.StringConcatOpExpr) {
		parts, rest = append(parts, link.Lhs), link.Rhs
	}
	parts = append(parts, rest)
	r.expressions(parts)
	return operate(e, opConcatenate, parts...)
}

func isShortString(e ast.Expr) bool {
	literal, is := e.(*ast.StringExpr)
	return is && len(literal.Value) <= shortLiteralBytes
}

func isShortLiteral(e ast.Expr) bool {
	switch e.(type) {
	case *ast.NumberExpr, *ast.NilExpr, *ast.TrueExpr, *ast.FalseExpr:
		return true
	}
	return isShortString(e)
}

func hasManyValues(e ast.Expr) bool {
	call, is := e.(*ast.FuncCallExpr)
	return is && !call.AdjustRet
}

// oneValue puts an expression that has been rewritten in parentheses.
func oneValue(e ast.Expr) ast.Expr {
	if call, is := e.(*ast.FuncCallExpr); is {
		call.AdjustRet = true
	}
	return e
}

// operate returns the call of an operator, which has one value for each operand, and one result.
func operate(where ast.PositionHolder, operator string, operands ...ast.Expr) *ast.FuncCallExpr {
	for _, operand := range operands {
		oneValue(operand)
	}
	return at(where, &ast.FuncCallExpr{Func: at(where, &ast.IdentExpr{Value: operator}), Args: operands, AdjustRet: true})
}

// countValues charges for all the values of an expression, and passes them on.
func countValues(e ast.Expr) ast.Expr {
	return at(e, &ast.FuncCallExpr{Func: at(e, &ast.IdentExpr{Value: opValues}), Args: []ast.Expr{e}})
}

func callStatement(call *ast.FuncCallExpr) ast.Stmt {
	call.AdjustRet = false
	return at(call, &ast.FuncCallStmt{Expr: call})
}

// at gives a new node the lines of an old one.
func at[Node ast.PositionHolder](old ast.PositionHolder, node Node) Node {
	node.SetLine(old.Line())
	node.SetLastLine(old.LastLine())
	return node
}
