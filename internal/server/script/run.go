package script

import (
	"fmt"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script/lua"
	"github.com/cascade-kv/cascade/internal/shard"
)

// maxSteps is for one script, beside what its commands visit. A read's budget would allow more.
const maxSteps = shard.MaxWriteVisits * lua.StepsPerVisit

// run is all that the libraries keep for one script. It implements lua.Host, and is never used again.
type run struct {
	interpreter *Interpreter
	request     *command.Script
	machine     *lua.Machine

	keys, arguments, globals *lua.Table // Each is made when the script first names it.

	dialect shard.Dialect // In which commands reply to the script.
	micros  int64         // What TIME has told, or zero.
	random  rand48
	json    jsonSettings
}

func (in *Interpreter) run(request *command.Script, main *lua.Program) {
	const maxErrorBytes = 64 << 10
	r := &run{interpreter: in, request: request, dialect: shard.RESP2, json: defaultJSONSettings}
	r.machine = lua.NewMachine(environment, r, lua.Limits{Steps: maxSteps, Bytes: in.scriptBytes})
	f := frame{r.machine, r}
	thrown, stopped := f.Run(func() { f.writeReply(f.Invoke(main.Function()), 0) })
	switch {
	case stopped:
		request.Stop()
	case thrown != nil:
		request.Reply.Buf = request.Reply.Buf[:0]
		request.Reply.Failure(fmt.Sprintf("%.*s script: on @%s:%d.", maxErrorBytes, errorText(thrown.Value), chunkName, thrown.Line))
	}
}

// errorText words what a script has thrown.
func errorText(thrown lua.Value) string {
	table, isTable := thrown.(*lua.Table)
	if !isTable {
		return "ERR " + lua.Describe(thrown)
	}
	switch text := table.Field("err").(type) {
	case lua.String, lua.Number:
		return lua.Describe(text)
	}
	return "ERR unknown error"
}

// Spend implements lua.Host.
func (r *run) Spend(visits int) bool { return r.request.Spend(visits) }

// Global implements lua.Host.
func (r *run) Global(name string) lua.Value {
	f := frame{r.machine, r}
	switch name {
	case "KEYS":
		return f.listOnce(&r.keys, r.request.Keys)
	case "ARGV":
		return f.listOnce(&r.arguments, r.request.Arguments)
	case "_G":
		return f.allGlobals()
	}
	f.ThrowText(missingGlobal(name), 0)
	return nil
}

func (f frame) listOnce(list **lua.Table, words [][]byte) *lua.Table {
	if *list == nil {
		*list = f.listOf(words)
	}
	return *list
}

// allGlobals returns _G, which has the script's own variables beside the shared ones.
func (f frame) allGlobals() *lua.Table {
	if f.globals != nil {
		return f.globals
	}
	f.globals = f.NewTable(0, 0)
	for name, value := range f.All(f.Environment.Globals) {
		f.RawSet(f.globals, name, value)
	}
	for _, name := range []string{"KEYS", "ARGV", "_G"} {
		f.RawSet(f.globals, lua.String(name), f.Global(name))
	}
	f.SetMetatable(f.globals, f.Metatable(f.Environment.Globals))
	f.globals.Freeze()
	return f.globals
}

func missingGlobal(name string) string {
	return fmt.Sprintf("Script attempted to access nonexistent global variable '%.128s'", name)
}
