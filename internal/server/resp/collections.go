package resp

import (
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A command on hashes, sets or sorted sets runs where the data is, and its reply comes back ready to
// send. So this file only finds its keys. See package command.

var keySpans = [...]keySpan{
	command.OneKey: oneKey, command.TwoKeys: {1, 2, 1}, command.OnlyKeys: allKeys,
	command.CountedKeys: {2, 2, 1}, command.OneAndCountedKeys: oneKey,
}

func collectionCommands() []handler {
	table := []handler{
		{name: "cs.read", arity: -4, needs: auth.ReadOnly, keys: oneKey, inMulti: forbidden, start: (*conn).csCall},
		{name: "cs.write", arity: -4, needs: auth.ReadWrite, keys: oneKey, inMulti: forbidden, start: (*conn).csCall},
	}
	for i := range command.Commands {
		own := &command.Commands[i]
		cmd := handler{name: own.Name, arity: own.Arity, needs: auth.ReadOnly, keys: keySpans[own.Keys], collection: own}
		if cmd.start = func(c *conn, a args) { c.startCall(own, a) }; own.Writes {
			cmd.needs = auth.ReadWrite
		}
		table = append(table, cmd)
	}
	return table
}

func (c *conn) startCall(cmd *command.Command, a args) {
	if cmd.Writes || !c.view.readOnly || !c.answerQuery(cmd, a) {
		c.startStep(c.planCall(cmd), a)
	}
}

// answerQuery is the hot path of a quick read of one key, and allocates nothing. It reports whether it has answered.
func (c *conn) answerQuery(cmd *command.Command, a args) bool {
	call, bad := cmd.Split(a[1:])
	if bad != nil || len(call.Keys) > 1 || len(call.Keys[0]) > shard.MaxKeyBytes || c.flow != nil || !c.server.hasCollections() {
		return false
	}
	c.oneQuery[0] = call.Append(c.queryRoom[:0], c.out.dialect())
	c.request = wire.Request{
		Verb: wire.Get, Shard: shard.Of(call.Keys[0], c.server.opts.Shards), Keys: call.Keys, Queries: c.oneQuery[:], MaxAge: c.view.maxAge,
	}
	answered := c.answerNow(replyQuery)
	c.oneQuery[0] = nil
	return answered
}

// hasCollections remembers a level that has been reached, since it never falls.
func (s *Server) hasCollections() bool {
	if !s.collections.Load() && s.level() >= shard.Level3 {
		s.collections.Store(true)
	}
	return s.collections.Load()
}

func (c *conn) planCall(cmd *command.Command) planner {
	return func(a args) (step, *wire.Refusal) { return c.stepOf(cmd.Split(a[1:])) }
}

func (c *conn) stepOf(call command.Call, bad *wire.Refusal) (step, *wire.Refusal) {
	switch {
	case bad != nil:
		return step{}, bad
	case !c.server.hasCollections():
		return step{}, wire.ErrNoCollections
	case !call.Writes:
		return step{keys: call.Keys, queries: []shard.Command{call.Append(nil, c.out.dialect())}, reply: replyQuery}, nil
	}
	op := call.Op(c.out.dialect())
	op.Optional = true // It fails alone, whatever shares its entry.
	return step{ops: []shard.Op{op}, reply: replyCommand}, nil
}

func (o *output) dialect() shard.Dialect { return shard.Dialect(o.protocol) }

// ready writes a reply that is already in RESP.
func (o *output) ready(reply []byte) {
	if o.buf = append(o.buf, reply...); len(o.buf) >= flushBytes && o.spill != nil {
		o.spill()
	}
}

func replyQuery(o *output, r *result) { o.ready(r.rows[0].Value) }

func replyCommand(o *output, r *result) {
	if r.replies != nil && len(r.replies[0]) > 0 {
		o.ready(r.replies[0])
	} else {
		o.integer(r.numbers[0])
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

func (s *step) usesCollections() bool {
	return s.queries != nil || slices.ContainsFunc(s.ops, func(op shard.Op) bool { return op.Kind == shard.OpCommand })
}

// csCall is (CS.READ | CS.WRITE) key [options] DO command arguments. It gives a command on collections the options
// of a CS. read or write, and its position.
func (c *conn) csCall(a args) {
	a = a.clone()
	end := 2
	for ; end < len(a) && !is(a[end], "do"); end++ {
		if is(a[end], "id") {
			end++
		}
	}
	if end >= len(a)-1 {
		c.fail(invalid("syntax error: %s takes a key, any options, DO, and a command on that key", a[0]))
		return
	}
	call, bad := command.Parse(a[end+1:])
	s, bad := c.stepOf(call, bad)
	reply := func(o *output, r *result) {
		inner := output{protocol: o.protocol}
		if s.reply(&inner, r); inner.buf[0] == '-' {
			o.ready(inner.buf)
			return
		}
		o.array(3)
		o.ready(inner.buf)
		o.place(r.shard, r.position)
	}
	switch {
	case bad != nil:
		c.fail(bad)
	case string(call.Keys[0]) != string(a[1]):
		c.fail(invalid("the key of %s must be the first key of its command", a[0]))
	case call.Writes != is(a[0], "cs.write"):
		c.fail(invalid("CS.WRITE is for the commands that write, and CS.READ for the others"))
	case !call.Writes:
		c.startQuery(step{keys: s.keys, queries: s.queries, reply: reply}, a[2:end])
	default:
		p, op := batchParser{words: a[2:end]}, call.Op(c.out.dialect())
		for p.bad == nil && len(p.words) > 0 {
			p.option(&op, p.take(nil))
		}
		p.write.Ops = []shard.Op{op}
		c.startWrite(&p, reply)
	}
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

// missing names the commands of the parts of Redis that Cascade lacks, by what to say of them.
var missing = map[string]string{
	"lists; a sorted set can keep items in order": "lpush rpush lpushx rpushx lpop rpop lmpop blpop brpop blmpop llen lrange lindex linsert " +
		"lset lrem ltrim lpos lmove blmove rpoplpush brpoplpush",
	"streams; CS.CHANGES follows a tag's writes": "xadd xread xreadgroup xrange xrevrange xlen xdel xtrim xack xgroup xpending xclaim xautoclaim xinfo xsetid",
	"scripts; use MULTI, WATCH or CS.BATCH":      "eval evalsha eval_ro evalsha_ro script function fcall_ro",
	"commands that block":                        "bzpopmin bzpopmax bzmpop",
	"lifetimes for single fields": "hexpire hpexpire hexpireat hpexpireat httl hpttl hexpiretime hpexpiretime hpersist " +
		"hgetex hsetex",
}

func errUnknownCommand(name []byte) *wire.Refusal {
	for part, names := range missing {
		if slices.Contains(strings.Fields(names), keyword(name)) {
			return invalid("unknown command '%s'; Cascade has no %s", name, part)
		}
	}
	return invalid("unknown command '%.*s'; COMMAND LIST shows what Cascade has", maxQuotedBytes, name)
}
