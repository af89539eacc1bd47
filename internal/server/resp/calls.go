package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file turns the commands of the engine's table into steps. One that has a command.Plan becomes reads of rows
// and ops. Any other runs where the data is, and its reply comes back ready to send.

var keySpans = [...]keySpan{
	command.OneKey: oneKey, command.TwoKeys: {1, 2, 1}, command.OnlyKeys: allKeys, command.KeyPairs: {1, -1, 2},
	command.CountedKeys: {2, 2, 1}, command.OneAndCountedKeys: oneKey, command.ScriptKeys: {3, 3, 1}, command.UsageKey: {2, 2, 1},
	command.KeysAndTimeout: {1, -2, 1}, command.TimeoutAndCountedKeys: {3, 3, 1},
	command.WordAndKeys: {2, -1, 1}, command.SubcommandKey: {2, 2, 1}, command.StreamKeys: {},
}

func keyCommands() (table []handler) {
	for i := range command.Commands {
		row := &command.Commands[i]
		if row.RunsScript() || row.Keys == command.WholeDatabase || row.Has(command.Internal) {
			continue // See scripts.go and databases.go.
		}
		cmd := handler{name: row.Name, arity: row.Arity, needs: auth.ReadOnly, keys: keySpans[row.Keys], onKeys: row}
		if row.Has(command.Writes) {
			cmd.needs = auth.ReadWrite
		}
		if row.Has(command.Reads) {
			cmd.hold = holdCall
		}
		if row.Has(command.Blocks) {
			cmd.start, cmd.hold = (*conn).block, nil
		}
		if !row.HasPlan() {
			cmd.level = row.Level
		}
		table = append(table, cmd)
	}
	return table
}

// startCall starts a command that hasStep.
func (c *conn) startCall(cmd *handler, a args) {
	if c.parser.parted {
		c.startWithManyKeys(cmd, a[1])
	} else if s, bad := c.stepOf(cmd, a.clone()); bad != nil {
		c.fail(bad)
	} else if len(s.keys)+len(s.ops) == 0 {
		c.replyInTurn(func(o *output) { s.reply(o, nil) })
	} else {
		c.startStep(&s)
	}
}

// stepOf takes a command that hasStep, and keeps its words.
func (c *conn) stepOf(cmd *handler, a args) (step, *wire.Refusal) {
	if cmd.onKeys == nil {
		return cmd.plan(c, a)
	}
	call, bad := c.callOf(cmd, a)
	switch {
	case bad != nil:
		return step{}, bad
	case !call.HasPlan() && c.server.level() < call.Level:
		return step{}, command.ErrLevel(call.Name, call.Level)
	case !call.HasPlan():
		return c.commandStep(call), nil
	}
	plan, bad := call.Plan()
	return step{keys: plan.Reads, ops: plan.Ops, planned: plan.Reply, skipsValues: plan.SkipValues, timed: plan.Timed}, bad
}

// callOf takes a command of the engine's table, and returns it with its stored keys.
func (c *conn) callOf(cmd *handler, a args) (command.Call, *wire.Refusal) {
	call, bad := cmd.onKeys.Split(a[1:])
	if bad == nil {
		call.Keys, bad = c.stored(call.Keys)
	}
	return call, bad
}

// commandStep has the engine run a call.
func (c *conn) commandStep(call command.Call) step {
	if call.Has(command.Reads) {
		return step{keys: call.Keys, queries: []shard.Command{call.Append(nil, c.out.Dialect)}, reply: replyQuery}
	}
	op := call.Op(c.out.Dialect)
	op.Optional = true // It fails alone, whatever shares its entry.
	return step{ops: []shard.Op{op}, reply: replyCommand}
}

func replyQuery(o *output, r *result) { o.Ready(r.rows[0].Value) }

func replyCommand(o *output, r *result) {
	if reply := r.replyOf(0); len(reply) > 0 {
		o.Ready(reply)
	} else {
		o.Integer(r.numbers[0])
	}
}

// ofOps returns what came of some of a write's ops.
func (r *result) ofOps(first, n int) result {
	part := *r
	if part.numbers = r.numbers[first:][:n]; r.replies != nil {
		part.replies = r.replies[first:][:n]
	}
	return part
}

// addTo makes a Get read the step's keys too.
func (s *step) addTo(req *wire.Request) {
	if s.queries != nil {
		req.Queries = append(append(req.Queries, make([]shard.Command, len(req.Keys)-len(req.Queries))...), s.queries...)
	}
	req.Keys = append(req.Keys, s.keys...)
}

func (s *step) runsCommand() bool {
	return s.queries != nil || slices.ContainsFunc(s.ops, func(op shard.Op) bool { return op.Kind == shard.OpCommand })
}

// csCall is (CS.READ | CS.WRITE) key [options] DO command arguments. It gives a command on keys the options
// of a CS. read or write, and its position.
func (c *conn) csCall(a args) {
	call, options, bad := c.splitCall(a.clone())
	if bad == nil {
		call, bad = c.storeCall(call)
	}
	if bad == nil {
		bad = c.mayUse(call.Keys) // The options may test the key of a script that declares none.
	}
	switch {
	case bad != nil:
		c.fail(bad)
	case call.Has(command.Reads):
		s := c.commandStep(call)
		s.reply = replyPlacedQuery
		c.startQuery(s, options)
	default:
		p, op := batchParser{words: options}, call.Op(c.out.Dialect)
		for p.bad == nil && len(p.words) > 0 {
			p.option(&op, p.take(nil))
		}
		p.write.Ops = []shard.Op{op}
		c.startWrite(&p, replyPlacedCommand)
	}
}

// splitCall returns the command and the options of CS.READ or CS.WRITE.
func (c *conn) splitCall(a args) (call command.Call, options args, bad *wire.Refusal) {
	end := 2
	for ; end < len(a) && !is(a[end], "do"); end++ {
		if is(a[end], "id") {
			end++
		}
	}
	if end >= len(a)-1 {
		return call, nil, invalid("syntax error: %s takes a key, any options, DO, and a command on that key", a[0])
	}
	call, bad = command.Parse(a[end+1:])
	switch {
	case bad != nil:
	case call.Has(command.Internal):
		bad = command.ErrUnknown(a[end+1])
	case c.server.level() < call.Level:
		bad = command.ErrLevel(call.Name, call.Level)
	case string(call.Keys[0]) != string(a[1]):
		bad = invalid("the key of %s must be the first key of its command", a[0])
	case call.Has(command.Writes) != is(a[0], "cs.write"):
		bad = invalid("CS.WRITE is for the commands that write, and CS.READ for the others")
	}
	return call, a[2:end], bad
}

func replyPlacedQuery(o *output, r *result) { o.withPlace(r.rows[0].Value, r) }

func replyPlacedCommand(o *output, r *result) {
	inner := o.inner()
	replyCommand(&inner, r)
	o.withPlace(inner.Buf, r)
}

// withPlace writes a command's reply with its shard and position, unless it is an error.
func (o *output) withPlace(reply []byte, r *result) {
	if reply[0] == '-' {
		o.Ready(reply)
		return
	}
	o.Array(3)
	o.Ready(reply)
	o.place(r.shard, r.position)
}

func (c *conn) startQuery(s step, words args) {
	shards := c.server.opts.Shards
	id, _ := s.home(shards)
	options, bad := c.parseReadOptions(words, nil)
	if bad == nil {
		bad = s.check(id, shards)
	}
	switch {
	case bad != nil:
		c.fail(bad)
	case options.shared:
		c.enqueue(&job{kind: plainRead, shard: id, step: s, linearizable: true, showsPosition: true})
	default:
		c.request = wire.Request{Verb: wire.Get, Shard: id, Keys: s.keys, Queries: s.queries}
		c.startRead(options, s.reply)
	}
}
