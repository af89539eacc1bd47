package resp

import (
	"cmp"
	"context"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A connection turns its client's names into stored keys as it parses a command, and nothing behind
// that knows of databases. See shard.Database.

func databaseCommands() []handler {
	return []handler{
		{name: "select", arity: 2, needs: auth.ReadOnly, inMulti: runsAtOnce, start: (*conn).selectDatabase, plan: planNothing},
		{name: "flushdb", arity: -1, needs: auth.ReadWrite, plan: planFlush},
		{name: "keys", arity: 2, needs: auth.ReadOnly, plan: planOnDatabase},
	}
}

func parseDatabase(word []byte) (shard.Database, *wire.Refusal) {
	switch n, isNumber := parseInt(word); {
	case !isNumber:
		return 0, command.ErrNotInteger
	case n < 0 || n >= shard.Databases:
		return 0, invalid("DB index is out of range")
	default:
		return shard.Database(n), nil
	}
}

// selectDatabase works at any feature level. Some libraries go on after its error, and would write to database 0.
func (c *conn) selectDatabase(a args) {
	database, bad := parseDatabase(a[1])
	switch {
	case bad != nil:
		c.reject("select", bad)
	case c.login.within != nil && database != c.database:
		c.reject("select", wire.ErrOutside(c.login.within))
	case c.queuing && database != c.database:
		c.reject("select", invalid("a transaction stays in one database; send SELECT before MULTI"))
	case c.queuing:
		c.queue(commands["select"], a)
	default:
		if t := c.tracker; t != nil && t.mode == broadcast { // Its prefixes hold in every database that it uses.
			c.settle()
			if bad = c.broadcastIn(database, t.prefixes); bad != nil {
				c.fail(bad)
				c.done = true // Some libraries would go on in the wrong database.
				return
			}
		}
		c.database = database
		c.updateCard()
		c.acknowledge("OK")
	}
}

// stored returns the stored keys of some names, if the token may use them.
func (c *conn) stored(names args) (args, *wire.Refusal) {
	keys, bad := c.storedAnywhere(names)
	return keys, cmp.Or(bad, c.mayUse(keys))
}

func (c *conn) storedAnywhere(names args) (args, *wire.Refusal) {
	keys, ok := c.database.StoreAll(names)
	if !ok {
		return nil, wire.ErrOtherDatabase
	}
	return keys, nil
}

// storeOps does the same for the keys of some ops, in place.
func (c *conn) storeOps(ops []shard.Op) *wire.Refusal {
	for i, op := range ops {
		var ok bool
		if ops[i], ok = c.database.StoreOp(op); !ok {
			return wire.ErrNotStored(op)
		}
		if bad := c.mayApply(&ops[i]); bad != nil {
			return bad
		}
	}
	return nil
}

// needDatabase refuses a command on all keys in database 0, or to a token that has only some of them.
func (c *conn) needDatabase(a args) *wire.Refusal {
	if within := c.login.within; !within.HasDatabase(c.database) {
		return wire.ErrOutside(within)
	}
	if c.database == 0 {
		c.server.refused.count(keyword(a[0]))
		return command.ErrOnlyNumbered
	}
	return nil
}

func planFlush(c *conn, a args) (step, *wire.Refusal) {
	return step{ops: []shard.Op{c.database.Flush()}, reply: replyOK}, cmp.Or(command.CheckFlush(a[1:]), c.needDatabase(a))
}

// planOnDatabase has the engine list or count the keys.
func planOnDatabase(c *conn, a args) (step, *wire.Refusal) {
	call, bad := command.Parse(a)
	if bad = cmp.Or(bad, c.needDatabase(a)); bad != nil {
		return step{}, bad
	}
	call.Keys[0] = c.database.Prefix()
	return c.commandStep(call), nil
}

// countAtOnce answers DBSIZE from one position, or reports that the database is too large for that.
func (c *conn) countAtOnce(a args) bool {
	s, bad := planOnDatabase(c, a)
	r := result{refusal: bad}
	if bad == nil {
		ctx, cancel := context.WithTimeout(c.server.ctx, c.server.opts.Timeout)
		defer cancel()
		c.stamp()
		id, _ := s.home(c.server.opts.Shards)
		req := wire.Request{Verb: wire.Get, Shard: id, Keys: s.keys, Queries: s.queries, MaxAge: c.view.plainAge()}
		c.pause()
		c.await(func() { r = c.server.backend.read(ctx, &req, &c.view, false) })
	}
	if tooLarge(r.refusal) {
		return false
	}
	s.answer(&c.out, &r)
	return true
}
