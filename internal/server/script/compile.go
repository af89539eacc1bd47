package script

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// chunkName is what errors call a script.
const chunkName = "user_script"

const (
	parsedBytesPerVisit = 12
	// compiledBytesPerByte is about the memory that a program takes for each byte of its source.
	compiledBytesPerByte = 16
)

func init() {
	lua.CompatVarArg = false // Each call of a function with "..." would make a table.
	lua.MaxTableGetLoop = maxHandlers
}

// program is a compiled script. It never changes, so machines share it.
type program struct {
	main     *lua.FunctionProto
	readOnly bool
	problem  string // If set, the error that the script has in place of a run.
	bytes    int
}

// Check returns the error that every run of a script would have, or "".
func Check(source []byte) string {
	p := compile(source, &wholeBudget{shard.MaxWriteVisits})
	if p == nil {
		return "TOOLARGE the script would take too long to compile"
	}
	return p.problem
}

// payer is the request that a compilation is for.
type payer interface {
	// Spend reports whether the request may go on.
	Spend(visits int) bool
	// InsistOnWaiting reports whether the request may wait for others. If not, it is stopped, and will come again.
	InsistOnWaiting() bool
}

// wholeBudget is a payer with a write's visits.
type wholeBudget struct{ visits int }

func (b *wholeBudget) Spend(visits int) bool {
	b.visits -= visits
	return b.visits >= 0
}

func (*wholeBudget) InsistOnWaiting() bool { return true }

// longCompileVisits stand for about a megabyte of the compiler's memory. A source may take 64 of them.
const longCompileVisits = 1500

// longCompiles lets a process have one at a time.
var longCompiles sync.Mutex

// compilation charges a payer, and takes the turn of longCompiles once it needs that.
type compilation struct {
	payer
	spent   int
	hasTurn bool
}

func (c *compilation) spend(visits int) bool {
	if !c.Spend(visits) {
		return false
	}
	c.spent += visits
	if c.spent <= longCompileVisits || c.hasTurn {
		return true
	}
	c.hasTurn = c.InsistOnWaiting()
	if c.hasTurn {
		longCompiles.Lock()
	}
	return c.hasTurn
}

func (c *compilation) end() {
	if c.hasTurn {
		longCompiles.Unlock()
	}
}

// OnlyReads reports that a script's first line has the flag no-writes.
func OnlyReads(source []byte) bool {
	_, readOnly, _ := cutShebang(source)
	return readOnly
}

// compile returns nil if the request has stopped.
func compile(source []byte, request payer) *program {
	c := compilation{payer: request}
	defer c.end()
	if !c.spend(len(source) / parsedBytesPerVisit) {
		return nil
	}
	p := &program{bytes: len(source) * compiledBytesPerByte}
	if source, p.readOnly, p.problem = cutShebang(source); p.problem != "" {
		return p
	}
	var err error
	p.main, err = compileChunk(source, c.spend)
	switch {
	case errors.Is(err, errStopped):
		return nil
	case err != nil:
		p.problem = fmt.Sprintf("ERR Error compiling script (new function): %.*s", 4*command.MaxQuotedBytes, err)
	}
	return p
}

func compileChunk(source []byte, spend func(visits int) bool) (_ *lua.FunctionProto, err error) {
	defer func() {
		if problem := recover(); problem != nil { // The parser and the compiler panic at some bad input.
			err = fmt.Errorf("%s: %v", chunkName, problem)
		}
	}()
	tree, err := parse.Parse(bytes.NewReader(source), chunkName)
	if bad, is := errors.AsType[*parse.Error](err); is {
		return nil, syntaxError(bad, source)
	} else if err != nil {
		return nil, err
	}
	var r rewriter
	tree = r.function(nil, tree)
	switch {
	case r.err != nil:
		return nil, r.err
	case !spend(int(r.cost / stepsPerVisit)):
		return nil, errStopped
	}
	main, err := lua.Compile(tree, chunkName)
	if err != nil {
		return nil, err
	}
	if isTooLong(main) {
		return nil, fmt.Errorf("%s: control structure too long", chunkName)
	}
	trim(main)
	return main, nil
}

// isTooLong reports a function in which a jump may have overflowed, which the compiler does not check.
func isTooLong(f *lua.FunctionProto) bool {
	return len(f.Code) >= 1<<17 || slices.ContainsFunc(f.FunctionPrototypes, isTooLong)
}

func syntaxError(bad *parse.Error, source []byte) error {
	line, token := bad.Pos.Line, bad.Token
	if line == parse.EOF {
		line, token = 1+bytes.Count(source, []byte("\n")), "<eof>"
	}
	return fmt.Errorf("%s:%d: %s near '%s'", chunkName, line, bad.Message, token)
}

// trim gives up the room that the compiler has left in each function, which is over 12 KiB.
func trim(f *lua.FunctionProto) {
	f.Code, f.Constants, f.DbgSourcePositions = slices.Clone(f.Code), slices.Clone(f.Constants), slices.Clone(f.DbgSourcePositions)
	f.FunctionPrototypes, f.DbgLocals, f.DbgCalls, f.DbgUpvalues = slices.Clone(f.FunctionPrototypes), nil, nil, nil
	for _, inner := range f.FunctionPrototypes {
		trim(inner)
	}
}

// cutShebang takes a first line such as "#!lua flags=no-writes". It leaves that line's end, so that the others keep their numbers.
func cutShebang(source []byte) (body []byte, readOnly bool, problem string) {
	if !bytes.HasPrefix(source, []byte("#!")) {
		return source, false, ""
	}
	end := bytes.IndexByte(source, '\n')
	if end < 0 {
		return nil, false, "ERR Invalid script shebang"
	}
	engine, options, _ := strings.Cut(strings.TrimSpace(string(source[len("#!"):end])), " ")
	if !strings.EqualFold(engine, "lua") {
		return nil, false, fmt.Sprintf("ERR Could not find scripting engine '%.*s'", command.MaxQuotedBytes, engine)
	}
	for option := range strings.FieldsSeq(options) {
		flags, isFlags := strings.CutPrefix(option, "flags=")
		if !isFlags {
			return nil, false, fmt.Sprintf("ERR Unknown lua shebang option: %.*s", command.MaxQuotedBytes, option)
		}
		for flag := range strings.FieldsFuncSeq(flags, func(r rune) bool { return r == ',' }) {
			switch flag {
			case "no-writes":
				readOnly = true
			case "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys":
			default:
				return nil, false, fmt.Sprintf("ERR Unexpected flag in script shebang: %.*s", command.MaxQuotedBytes, flag)
			}
		}
	}
	return source[end:], readOnly, ""
}
