package resp

import (
	"strconv"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A server keeps the sources of its clients' scripts, and sends the whole source with each call. So nothing about
// scripts is replicated, and a failover loses none. The commands in the engine's table take their names from here.

// scriptsShare is the part of the memory for sources.
const scriptsShare = 32

// scriptForm is one of the four commands that run a script.
type scriptForm struct{ byDigest, readOnly bool }

func scriptCommands() []handler {
	form := func(name string, needs auth.Access, f scriptForm) handler {
		return handler{name: name, arity: -3, needs: needs, keys: keySpans[command.ScriptKeys], plan: f.plan}
	}
	return []handler{
		form("eval", auth.ReadWrite, scriptForm{}),
		form("evalsha", auth.ReadWrite, scriptForm{byDigest: true}),
		form("eval_ro", auth.ReadOnly, scriptForm{readOnly: true}),
		form("evalsha_ro", auth.ReadOnly, scriptForm{byDigest: true, readOnly: true}),
		{name: "script", arity: -2, needs: auth.ReadOnly, plan: planScriptCommand},
		{name: "time", arity: 1, needs: auth.ReadOnly, run: (*conn).time},
	}
}

// within returns the form of a command that suits some rights. A token that may only read can still EVAL a script that does.
func (c *handler) within(access auth.Access) *handler {
	if access == auth.ReadOnly && c != nil && (c.name == "eval" || c.name == "evalsha") {
		return commands[c.name+"_ro"]
	}
	return c
}

// errNoScript is worded as in Redis, because clients match on it.
const errNoScript = "NOSCRIPT No matching script. Please use EVAL."

// failing returns a step that only replies with an error.
func failing(text string) step { return step{reply: func(o *output, _ *result) { o.Failure(text) }} }

func (f scriptForm) plan(c *conn, a args) (step, *wire.Refusal) {
	if f.byDigest {
		source, found := c.findScript(a[1])
		if !found {
			return failing(errNoScript), nil
		}
		a = append(args{a[0], source}, a[2:]...)
	}
	row := evalRow
	if f.readOnly || c.server.opts.OnlyReads || script.OnlyReads(a[1]) {
		row = evalReadOnlyRow
	}
	call, bad := row.Split(a[1:])
	if bad == nil {
		call, bad = c.storeCall(call)
	}
	if bad != nil {
		return step{}, bad
	}
	if !f.byDigest {
		c.server.scripts.Add(c.scriptOwner(), a[1])
	}
	s := c.commandStep(call)
	s.reply = c.server.replyScript
	if call.Has(command.Reads) {
		s.reply = c.server.replyReadingScript
	}
	s.anywhere = call.NamesNoKey() && c.database == 0
	if f.byDigest {
		s.sourceBytes = len(a[1])
		c.commandBytes += s.sourceBytes // It is held as if it had arrived.
	}
	if len(s.ops) > 0 && !c.queuing {
		s.ops[0].Number = shard.LoneScript
	}
	if len(s.ops) > 0 && c.database != 0 {
		s.ops[0].Number |= shard.ForwardsMessages
	}
	return s, nil
}

func (s *Server) replyScript(o *output, r *result) {
	s.refused.countScript(r.replyOf(0))
	replyCommand(o, r)
}

func (s *Server) replyReadingScript(o *output, r *result) {
	s.refused.countScript(r.rows[0].Value)
	replyQuery(o, r)
}

var evalRow, evalReadOnlyRow *command.Command

func init() {
	evalRow, evalReadOnlyRow = command.Named([]byte("eval")), command.Named([]byte("eval_ro"))
}

// moveTo makes a script without keys run in the shard of some key.
func (s *step) moveTo(key []byte) {
	if len(s.ops) > 0 {
		s.ops[0].Key = key
	} else {
		s.keys[0] = key
	}
}

// scriptOwner keeps each token's scripts from all others. A source may hold secrets, and its digest is no secret.
func (c *conn) scriptOwner() script.Owner { return script.Owner(c.login.token) }

func (c *conn) findScript(name []byte) (source []byte, found bool) {
	var digest script.Digest
	if len(name) != len(digest) {
		return nil, false
	}
	command.AppendLower(digest[:0], name)
	return c.server.scripts.Find(c.scriptOwner(), digest)
}

// planScriptCommand is SCRIPT. It takes effect at once, so an EVALSHA behind it in a pipeline or a transaction finds what it has loaded.
func planScriptCommand(c *conn, a args) (step, *wire.Refusal) {
	switch sub := keyword(a[1]); {
	case sub == "load" && len(a) == 3:
		return c.loadScript(a[2])
	case sub == "exists" && len(a) > 2:
		found := make([]int64, len(a)-2)
		for i, name := range a[2:] {
			if _, is := c.findScript(name); is {
				found[i] = 1
			}
		}
		return step{reply: func(o *output, _ *result) {
			o.Array(len(found))
			for _, n := range found {
				o.Integer(n)
			}
		}}, nil
	case sub == "show" && len(a) == 3:
		if source, found := c.findScript(a[2]); found {
			return step{reply: func(o *output, _ *result) { o.Bulk(source) }}, nil
		}
		return failing(errNoScript), nil
	case sub == "flush" && (len(a) > 3 || len(a) == 3 && !a[2:].name("sync", "async")):
		return step{}, invalid("SCRIPT FLUSH only support SYNC|ASYNC option")
	case sub == "flush" && (c.login.access < auth.ReadWrite || c.server.opts.OnlyReads):
		return step{}, errAccess(auth.ReadOnly, "script flush")
	case sub == "flush" && c.login.access == auth.Admin:
		c.server.scripts.FlushAll()
		return step{reply: replyOK}, nil
	case sub == "flush":
		c.server.scripts.Flush(c.scriptOwner())
		return step{reply: replyOK}, nil
	case sub == "kill" && len(a) == 2: // A script ends by itself, within its budget.
		return failing("NOTBUSY No scripts in execution right now."), nil
	}
	return step{}, c.refuseSubcommand(a)
}

func (c *conn) loadScript(source []byte) (step, *wire.Refusal) {
	if len(source) > command.MaxScriptBytes {
		return step{}, command.ErrScriptSize(len(source))
	}
	var problem string
	c.pause()
	c.await(func() { problem = script.Check(source) })
	if problem != "" {
		return failing(problem), nil
	}
	digest := c.server.scripts.Add(c.scriptOwner(), source)
	return step{reply: func(o *output, _ *result) { o.Bulk(digest[:]) }}, nil
}

// time tells the time by which keys expire, which is kept in milliseconds.
func (c *conn) time(args) {
	const millisPerSecond = 1000
	now, bad := c.out.now(0)
	if bad != nil {
		c.out.refusal(bad)
		return
	}
	c.out.Array(2)
	c.out.Text(strconv.Itoa(int(now / millisPerSecond)))
	c.out.Text(strconv.Itoa(int(now % millisPerSecond * 1000)))
}
