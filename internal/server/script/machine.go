package script

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	lua "github.com/yuin/gopher-lua"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Interpreter implements command.Interpreter. It runs any number of scripts at once.
type Interpreter struct {
	// OnBug, if set, hears of a panic within a script. The script then fails, and has no effect.
	OnBug func(error)

	scriptBytes int
	programs    *Cache[*program]
	lastMoment  atomic.Int64 // In microseconds.
}

// New returns an interpreter in which one script may allocate scriptBytes, and compiled ones take cacheBytes.
func New(scriptBytes, cacheBytes int) *Interpreter {
	return &Interpreter{scriptBytes: scriptBytes, programs: NewCache[*program](cacheBytes)}
}

// Run implements command.Interpreter.
func (in *Interpreter) Run(request *command.Script) {
	defer func() {
		if problem := recover(); problem != nil {
			request.Stop()
			if in.OnBug != nil {
				in.OnBug(fmt.Errorf("%v", problem))
			}
		}
	}()
	p, cached := in.programs.Get(request.Source)
	if !cached {
		if p = compile(request.Source, request); p == nil {
			return
		}
		in.programs.Put(request.Source, p, p.bytes)
	}
	if p.problem != "" {
		request.Reply.Failure(p.problem)
		return
	}
	request.ReadOnly = request.ReadOnly || p.readOnly
	newMachine(in).run(request, p)
}

// moment turns a time in milliseconds into one in microseconds that no other script has had.
// Limiters use the microseconds of TIME as the names of members, and would count two requests as one.
func (in *Interpreter) moment(now shard.WallTime) int64 {
	const mostAhead = 1_000_000 // Beyond this, the clock has been set back.
	for micros := int64(now) * 1000; ; {
		last, next := in.lastMoment.Load(), micros
		if last >= micros && last < micros+mostAhead {
			next = last + 1
		}
		if in.lastMoment.CompareAndSwap(last, next) {
			return next
		}
	}
}

// Limits of a Lua thread.
const (
	maxCalls     = 1000
	maxRegisters = 24_000
	maxResults   = 8000 // Of one function, as in Redis.

	maxThreads  = 60
	keptThreads = 3
	threadBytes = 16*maxRegisters + 96*maxCalls
)

// machine runs one script at a time.
type machine struct {
	interpreter *Interpreter
	// Each protected call has a thread of its own. An error in gopher-lua detaches all the upvalues
	// of its thread, also those of the functions that catch it.
	threads           []*lua.LState
	globals           *lua.LTable // As _G shows them, without the operators.
	frozen            map[*lua.LTable]bool
	null              *lua.LUserData // cjson.null
	guarded, nextItem *lua.LFunction
	present
}

// present is what a machine knows of its present script.
type present struct {
	meter
	depth     int           // The threads in use.
	dialect   shard.Dialect // In which commands reply to the script.
	errorLine int
	micros    int64 // What TIME has told, or zero.
	random    rand48
	json      jsonSettings
}

func newMachine(in *Interpreter) *machine {
	m := &machine{interpreter: in, frozen: map[*lua.LTable]bool{}}
	first := lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCalls, RegistrySize: 256, RegistryMaxSize: maxRegisters, RegistryGrowStep: 2048,
	})
	first.SetContext(&m.meter)
	m.threads, m.null, m.globals = []*lua.LState{first}, first.NewUserData(), first.NewTable()
	m.guarded, m.nextItem = first.NewFunction(m.callGuarded), m.function("ipairs", nextItem)

	m.fill(m.globals, baseLibrary)
	redis, text := m.library(redisLibrary, redisConstants), m.library(stringLibrary, nil)
	for name, table := range map[string]*lua.LTable{
		"_G": m.globals, "redis": redis, "server": redis, "string": text,
		"table":    m.library(tableLibrary, nil),
		"math":     m.library(mathLibrary, mathConstants),
		"cjson":    m.library(jsonLibrary, map[string]lua.LValue{"null": m.null}),
		"cmsgpack": m.library(msgpackLibrary, nil),
		"bit":      m.library(bitLibrary, nil),
		"struct":   m.library(structLibrary, nil),
		"os":       m.library(osLibrary, nil),
	} {
		m.globals.RawSetString(name, table)
	}
	m.globals.RawSetString("_VERSION", lua.LString(lua.LuaVersion))
	m.globals.Metatable = m.library(natives{"__index": missingGlobal}, nil)
	first.SetMetatable(lua.LString(""), m.library(stringArithmetic, map[string]lua.LValue{"__index": text}))

	m.globals.ForEach(first.Env.RawSet)
	m.fill(first.Env, operators)
	first.Env.Metatable = m.globals.Metatable
	return m
}

// native is a function that a script can call. It returns how many results it has pushed.
type native func(frame) int

type natives map[string]native

func (m *machine) function(name string, do native) *lua.LFunction {
	return m.threads[0].NewFunction(func(thread *lua.LState) int { return do(frame{thread, m, name}) })
}

func (m *machine) fill(table *lua.LTable, functions natives) {
	for name, do := range functions {
		table.RawSetString(name, m.function(name, do))
	}
	m.frozen[table] = true
}

func (m *machine) library(functions natives, constants map[string]lua.LValue) *lua.LTable {
	table := m.threads[0].NewTable()
	m.fill(table, functions)
	for name, value := range constants {
		table.RawSetString(name, value)
	}
	return table
}

func (m *machine) run(request *command.Script, p *program) {
	m.present = present{dialect: shard.RESP2, json: defaultJSONSettings, meter: meter{
		Context: context.Background(), request: request, instruction: 1, left: maxSteps, freeBytes: m.interpreter.scriptBytes,
	}}
	first := m.threads[0]
	first.Push(m.guarded)
	first.Push(first.NewFunction(func(thread *lua.LState) int { return frame{thread, m, "script"}.runMain(p) }))
	m.depth = 1
	if thrown, failed := m.catch(first, 1); failed && !m.stopped {
		request.Reply.Buf = request.Reply.Buf[:0]
		request.Reply.Failure(fmt.Sprintf("%.*s script: on @%s:%d.", maxErrorBytes, errorText(thrown), chunkName, m.errorLine))
	}
	first.SetTop(0)
	m.setGlobal("KEYS", lua.LFalse)
	m.setGlobal("ARGV", lua.LFalse)
	kept := min(len(m.threads), keptThreads)
	clear(m.threads[kept:])
	m.threads, m.request = m.threads[:kept], nil
}

func (f frame) runMain(p *program) int {
	f.setGlobal("KEYS", f.listOf(f.request.Keys))
	f.setGlobal("ARGV", f.listOf(f.request.Arguments))
	f.Push(f.NewFunctionFromProto(p.main))
	f.Call(0, 1)
	f.writeReply(f.Get(-1), 0)
	return 0
}

func (m *machine) setGlobal(name string, value lua.LValue) {
	m.globals.RawSetString(name, value)
	m.threads[0].Env.RawSetString(name, value)
}

// nextThread returns the thread for a protected call.
func (f frame) nextThread() *lua.LState {
	if f.depth == maxThreads {
		f.fail("stack overflow")
	}
	if f.depth >= keptThreads {
		f.allocate(threadBytes)
	}
	if f.depth == len(f.threads) {
		f.threads[0].RemoveContext() // The new thread would derive its own from it.
		fresh, _ := f.threads[0].NewThread()
		fresh.SetContext(&f.meter)
		f.threads[0].SetContext(&f.meter)
		f.threads = append(f.threads, fresh)
	}
	return f.threads[f.depth]
}

// catch calls the machine's guarded function, which lies on a thread below some values. The results take their place.
func (m *machine) catch(thread *lua.LState, values int) (thrown lua.LValue, failed bool) {
	caught, failed := errors.AsType[*lua.ApiError](thread.PCall(values, lua.MultRet, nil))
	if !failed {
		return nil, false
	}
	if caught.Type == lua.ApiErrorPanic {
		if m.stop(); m.interpreter.OnBug != nil {
			m.interpreter.OnBug(caught)
		}
	}
	return caught.Object, true
}

// callGuarded calls its first argument with the others. Errors within it get no trace, whose length nothing bounds.
func (m *machine) callGuarded(thread *lua.LState) int {
	thread.Panic = m.throw
	thread.Call(thread.GetTop()-1, lua.MultRet)
	return thread.GetTop()
}

func (m *machine) throw(thread *lua.LState) {
	m.errorLine = lineOf(thread, 1)
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: thread.Get(-1), StackTrace: "none"})
}

// lineOf returns the line at which the nth Lua function from the top of a thread's stack stands, or zero.
func lineOf(thread *lua.LState, n int) int {
	const mostLevels = 16
	for level := range mostLevels {
		call, found := thread.GetStack(level)
		if !found {
			break
		}
		_, _ = thread.GetInfo("l", call, nil) // It fails only for an unknown letter.
		if call.CurrentLine > 0 {
			if n--; n == 0 {
				return call.CurrentLine
			}
		}
	}
	return 0
}

const maxErrorBytes = 64 << 10

// errorText words what a script has thrown.
func errorText(thrown lua.LValue) string {
	table, isTable := thrown.(*lua.LTable)
	if !isTable {
		return "ERR " + describe(thrown)
	}
	if text, has := table.RawGetString("err").(lua.LString); has {
		return string(text)
	}
	return "ERR unknown error"
}
