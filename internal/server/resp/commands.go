package resp

import (
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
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
	oneKey   = keySpan{1, 1, 1}
	allKeys  = keySpan{1, -1, 1}
	keyPairs = keySpan{1, -1, 2}
)

// handler is one row of the command table.
type handler struct {
	name    string
	arity   int // Words, the name included. Negative means "at least".
	needs   auth.Access
	level   shard.Level // The feature level that it waits for, or zero.
	keys    keySpan
	inMulti multiRule
	// keyless says that it concerns the connection or a channel, and so works without a database.
	keyless bool

	// collection is set for a command on hashes, sets or sorted sets. MULTI plans it by that.
	collection *command.Command

	// The first of these that is set runs the command. MULTI uses plan or run.
	start func(*conn, args) // Answers in its turn by itself, perhaps through the window.
	plan  planner
	run   func(*conn, args) // Runs once all earlier commands are answered.
}

func (c *handler) takes(words int) bool { return words == c.arity || c.arity < 0 && words >= -c.arity }

// commands is filled by init, because COMMAND refers back to it.
var commands = map[string]*handler{}

const maxCommandName = 16

func lookUp(name []byte) *handler {
	var store [maxCommandName]byte
	if len(name) > len(store) {
		return nil
	}
	return commands[string(appendLower(store[:0], name))]
}

func init() {
	for _, cmd := range slices.Concat(plainCommands(), collectionCommands(), positionCommands(), connectionCommands(), keyspaceCommands(), channelCommands()) {
		commands[cmd.name] = &cmd
	}
	for _, cmd := range slices.Concat(connectionCommands(), channelCommands()) {
		commands[cmd.name].keyless = cmd.name != "watch"
	}
}

func plainCommands() []handler {
	read := func(name string, arity int, keys keySpan, reply func(*output, *result)) handler {
		return handler{name: name, arity: arity, needs: auth.ReadOnly, keys: keys, plan: reading(reply)}
	}
	look := func(name string, arity int, keys keySpan, reply func(*output, *result)) handler {
		return handler{name: name, arity: arity, needs: auth.ReadOnly, keys: keys, plan: looking(reply)}
	}
	write := func(name string, arity int, keys keySpan, plan planner) handler {
		return handler{name: name, arity: arity, needs: auth.ReadWrite, keys: keys, plan: plan}
	}
	return []handler{
		read("get", 2, oneKey, replyValue), // After READONLY, see holdGet.
		read("mget", -2, allKeys, replyValues),
		look("exists", -2, allKeys, replyCount),
		read("strlen", 2, oneKey, replyLength),
		look("type", 2, oneKey, replyType),
		look("ttl", 2, oneKey, replyExpiry(inSeconds)),
		look("pttl", 2, oneKey, replyExpiry(inMilliseconds)),
		look("expiretime", 2, oneKey, replyExpiry(atSeconds)),
		look("pexpiretime", 2, oneKey, replyExpiry(atMilliseconds)),
		write("set", -3, oneKey, planSet),
		write("setnx", 3, oneKey, planSetNX),
		write("setex", 4, oneKey, planSetEX(inSeconds)),
		write("psetex", 4, oneKey, planSetEX(inMilliseconds)),
		write("getset", 3, oneKey, planGetSet),
		write("getdel", 2, oneKey, planGetDel),
		write("getex", -2, oneKey, planGetEX),
		write("mset", -3, keyPairs, planMSet),
		write("del", -2, allKeys, planDel),
		write("unlink", -2, allKeys, planDel),
		write("incr", 2, oneKey, planIncrement(1)),
		write("incrby", 3, oneKey, planIncrement(1)),
		write("decr", 2, oneKey, planIncrement(-1)),
		write("decrby", 3, oneKey, planIncrement(-1)),
		write("expire", -3, oneKey, planExpire(inSeconds)),
		write("pexpire", -3, oneKey, planExpire(inMilliseconds)),
		write("expireat", -3, oneKey, planExpire(atSeconds)),
		write("pexpireat", -3, oneKey, planExpire(atMilliseconds)),
		write("persist", 2, oneKey, planPersist),
	}
}

func positionCommands() []handler {
	table := []handler{
		{name: "cs.get", arity: -2, needs: auth.ReadOnly, keys: oneKey, start: (*conn).csGet},
		{name: "cs.mget", arity: -3, needs: auth.ReadOnly, keys: keySpan{2, 2, 1}, start: (*conn).csMGet},
		{name: "cs.scan", arity: -2, needs: auth.ReadOnly, keys: oneKey, start: (*conn).csScan},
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
		{name: "select", arity: 2, needs: auth.ReadOnly, inMulti: runsAtOnce, start: (*conn).selectDB, plan: planNothing},
		{name: "readonly", arity: 1, needs: auth.ReadOnly, inMulti: forbidden, run: setReadOnly(true)},
		{name: "readwrite", arity: 1, needs: auth.ReadOnly, inMulti: forbidden, run: setReadOnly(false)},
		{name: "client", arity: -2, needs: auth.ReadOnly, run: (*conn).client},
		{name: "config", arity: -2, needs: auth.ReadOnly, run: (*conn).config},
		{name: "info", arity: -1, needs: auth.ReadOnly, run: (*conn).info},
		{name: "role", arity: 1, needs: auth.ReadOnly, run: (*conn).role},
		{name: "slowlog", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).slowlog},
		{name: "command", arity: -1, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).command},
		{name: "cluster", arity: -2, needs: auth.ReadOnly, inMulti: forbidden, run: (*conn).cluster},
		{name: "asking", arity: 1, needs: auth.ReadOnly, run: func(c *conn, _ args) { c.out.ok() }},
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
		o.array(len(names))
		for _, name := range names {
			commands[name].describe(o)
		}
	case is(a[1], "info"):
		o.array(len(a) - 2)
		for _, name := range a[2:] {
			lookUp(name).describe(o)
			c.flushIfFull()
		}
	case is(a[1], "count") && len(a) == 2:
		o.integer(int64(len(names)))
	case is(a[1], "list") && len(a) == 2:
		o.array(len(names))
		for _, name := range names {
			o.text(name)
		}
	default: // Also DOCS, whose refusal makes redis-cli use its built-in help.
		o.refusal(errSubcommand(a))
	}
}

func (c *handler) describe(o *output) {
	if c == nil {
		o.null('$')
		return
	}
	o.array(10)
	o.text(c.name)
	o.integer(int64(c.arity))
	o.array(1)
	o.status([...]string{auth.None: "no_auth", auth.ReadOnly: "readonly", auth.ReadWrite: "write"}[c.needs])
	o.integer(c.keys.first)
	o.integer(c.keys.last)
	o.integer(c.keys.stride)
	for range 4 { // No categories, tips, key specifications or subcommands.
		o.array(0)
	}
}
