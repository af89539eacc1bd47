package resp

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// multiRule says what becomes of a command between MULTI and EXEC.
type multiRule uint8

const (
	queued multiRule = iota
	runsAtOnce
	forbidden
)

// keySpan says which words are keys, as COMMAND reports it. Negative counts from the end.
type keySpan struct{ first, last, stride int64 }

var (
	oneKey  = keySpan{1, 1, 1}
	allKeys = keySpan{1, -1, 1}
)

// handler is how a server takes one command.
type handler struct {
	name    string
	number  commandNumber
	arity   int // Words, the name included. Negative means "at least".
	needs   auth.Access
	level   shard.Level // The feature level that it waits for, or zero.
	keys    keySpan
	inMulti multiRule

	// The first of these that is set runs the command. MULTI never uses start.
	start  func(*conn, args)                       // Answers in its turn by itself, perhaps through the flow.
	onKeys *command.Command                        // Its row in the engine's table.
	plan   func(*conn, args) (step, *wire.Refusal) // It may keep the words.
	run    func(*conn, args)                       // Runs once all earlier commands are answered.

	hold holder // Set if it only reads, so that a turn can answer it.
}

func (c *handler) takes(words int) bool { return words == c.arity || c.arity < 0 && words >= -c.arity }

func (c *handler) hasStep() bool { return c.onKeys != nil || c.plan != nil }
func (c *handler) hasPlan() bool { return c.plan != nil || c.onKeys != nil && c.onKeys.HasPlan() }

// commands is filled by init, because COMMAND refers back to it.
var commands = map[string]*handler{}

func lookUp(name []byte) *handler {
	var store [command.MaxNameBytes]byte
	if len(name) > len(store) {
		return nil
	}
	return commands[string(command.AppendLower(store[:0], name))]
}

func init() {
	for _, cmd := range slices.Concat(keyCommands(), positionCommands(), connectionCommands(), keyspaceCommands(), channelCommands(), scriptCommands(), databaseCommands()) {
		cmd.number, commandNames = commandNumber(len(commandNames)), append(commandNames, cmd.name)
		commands[cmd.name] = &cmd
	}
}

func positionCommands() []handler {
	table := []handler{
		{name: "cs.get", arity: -2, needs: auth.ReadOnly, keys: oneKey, start: (*conn).csGet, hold: holdGet},
		{name: "cs.mget", arity: -3, needs: auth.ReadOnly, keys: keySpan{2, 2, 1}, start: (*conn).csMGet, hold: holdMGet},
		{name: "cs.scan", arity: -2, needs: auth.ReadOnly, keys: oneKey, start: (*conn).csScan, hold: holdScan},
		{name: "cs.read", arity: -4, needs: auth.ReadOnly, keys: oneKey, start: (*conn).csCall, hold: holdRead},
		{name: "cs.write", arity: -4, needs: auth.ReadWrite, keys: oneKey, start: (*conn).csCall},
		{name: "cs.changes", arity: -5, needs: auth.ReadOnly, start: (*conn).csChanges},
		{name: "fcall", arity: -4, needs: auth.ReadWrite, keys: keySpan{3, 3, 1}}, // It only stands for another: see resolve.
		{name: "cs.token", arity: -1, needs: auth.ReadOnly, keys: allKeys, run: (*conn).csToken},
		{name: "cs.resume", arity: 2, needs: auth.ReadOnly, run: (*conn).csResume},
		{name: "cs.tag", arity: 3, needs: auth.ReadOnly, run: (*conn).csTag},
		{name: "cs.homes", arity: 1, needs: auth.ReadOnly, run: (*conn).csHomes},
		{name: "cs.order", arity: 2, needs: auth.ReadOnly, run: (*conn).csOrder},
		{name: "cs.set", arity: -3, needs: auth.ReadWrite, keys: oneKey, start: csWrite(shard.OpPut, replyPlace)},
		{name: "cs.del", arity: -2, needs: auth.ReadWrite, keys: oneKey, start: csWrite(shard.OpDelete, replyPlace)},
		{name: "cs.incrby", arity: -3, needs: auth.ReadWrite, keys: oneKey, start: csWrite(shard.OpIncrement, replyNumber)},
		{name: "cs.expire", arity: -3, needs: auth.ReadWrite, keys: oneKey, start: csWrite(shard.OpExpire, replyNumber)},
		{name: "cs.deltag", arity: -2, needs: auth.ReadWrite, keys: oneKey, start: csWrite(shard.OpDeleteTag, replyPlace)},
		{name: "cs.batch", arity: -3, needs: auth.ReadWrite, keys: keySpan{2, 2, 1}, start: (*conn).csBatch},
	}
	for i := range table {
		table[i].inMulti = forbidden
	}
	return table
}

func connectionCommands() []handler {
	return []handler{
		{name: "hello", arity: -1, inMulti: forbidden, run: (*conn).hello},
		{name: "auth", arity: -2, inMulti: forbidden, run: (*conn).auth},
		{name: "quit", arity: -1, inMulti: runsAtOnce, run: (*conn).quit},
		{name: "reset", arity: 1, inMulti: runsAtOnce, run: (*conn).reset},
		{name: "ping", arity: -1, needs: auth.ReadOnly, run: (*conn).ping},
		{name: "echo", arity: 2, needs: auth.ReadOnly, run: (*conn).echo},
		{name: "readonly", arity: 1, needs: auth.ReadOnly, inMulti: forbidden, run: setReadOnly(true)},
		{name: "readwrite", arity: 1, needs: auth.ReadOnly, inMulti: forbidden, run: setReadOnly(false)},
		{name: "client", arity: -2, needs: auth.ReadOnly, start: (*conn).startClient, run: (*conn).client},
		{name: "config", arity: -2, needs: auth.ReadOnly, run: (*conn).config},
		{name: "info", arity: -1, needs: auth.ReadOnly, run: (*conn).info},
		{name: "role", arity: 1, needs: auth.ReadOnly, run: (*conn).role},
		{name: "slowlog", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).slowlog},
		{name: "command", arity: -1, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).command},
		{name: "cluster", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).cluster},
		{name: "wait", arity: 3, needs: auth.ReadOnly, run: awaitCopies(false)},
		{name: "waitaof", arity: 4, needs: auth.ReadOnly, run: awaitCopies(true)},
		{name: "asking", arity: 1, needs: auth.ReadOnly, run: func(c *conn, _ args) { c.out.OK() }},
		{name: "multi", arity: 1, needs: auth.ReadOnly, inMulti: runsAtOnce, start: (*conn).beginMulti},
		{name: "exec", arity: 1, needs: auth.ReadOnly, inMulti: runsAtOnce, start: (*conn).exec},
		{name: "discard", arity: 1, needs: auth.ReadOnly, inMulti: runsAtOnce, run: (*conn).discard},
		{name: "watch", arity: -2, needs: auth.ReadOnly, keys: allKeys, inMulti: runsAtOnce, run: (*conn).watch},
		{name: "unwatch", arity: 1, needs: auth.ReadOnly, start: (*conn).unwatch, plan: planNothing},
	}
}

// command describes the table.
func (c *conn) command(a args) {
	o, names := &c.out, slices.Sorted(maps.Keys(commands))
	switch {
	case len(a) == 1 || len(a) == 2 && is(a[1], "info"):
		o.Array(len(names))
		for _, name := range names {
			commands[name].describe(o)
		}
	case is(a[1], "info"):
		o.Array(len(a) - 2)
		for _, name := range a[2:] {
			lookUp(name).describe(o)
			c.flushIfFull()
		}
	case is(a[1], "count") && len(a) == 2:
		o.Integer(int64(len(names)))
	case is(a[1], "list") && len(a) == 2:
		o.Array(len(names))
		for _, name := range names {
			o.Text(name)
		}
	default: // Also DOCS, whose refusal makes redis-cli use its built-in help.
		o.refusal(c.refuseSubcommand(a))
	}
}

func (c *handler) describe(o *output) {
	if c == nil {
		o.Null('$')
		return
	}
	o.Array(10)
	o.Text(c.name)
	o.Integer(int64(c.arity))
	o.Array(1)
	o.Status([...]string{auth.None: "no_auth", auth.ReadOnly: "readonly", auth.ReadWrite: "write"}[c.needs])
	o.Integer(c.keys.first)
	o.Integer(c.keys.last)
	o.Integer(c.keys.stride)
	for range 4 { // No categories, tips, key specifications or subcommands.
		o.Array(0)
	}
}
