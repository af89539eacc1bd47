package resp

import (
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is the hot path of a READONLY connection, and allocates nothing. A lookup mostly
// waits for memory, so neighbouring GETs are parsed first, and their rows fetched side by side.

// maxHeldGets is about how many rows a processor's first cache holds.
const maxHeldGets = 32

// holdGet keeps a command for answerGets, if it is a GET that dispatch would start
// and that need not wait. Its key stays in the read buffer.
func (c *conn) holdGet(a args) bool {
	if len(a) != 2 || !is(a[0], "get") || !c.view.readOnly || c.queuing || c.login.access < auth.ReadOnly {
		return false
	}
	id := shard.Of(a[1], c.server.opts.Shards)
	if c.gets = append(c.gets, shard.Key{Shard: id, Key: a[1]}); len(c.gets) == maxHeldGets {
		c.borrowSpare()
		c.answerGets()
	}
	return true
}

// answerGets gives what startStep would for each GET that is held.
func (c *conn) answerGets() {
	if len(c.gets) == 0 {
		return
	}
	c.finishWrites()
	if len(c.gets) > 1 && len(c.window.jobs) == 0 {
		c.server.backend.local.Warm(c.gets)
	}
	for i := 0; i < len(c.gets) && !c.done; i++ {
		get := &c.gets[i]
		c.oneKey[0] = get.Key
		c.request.Verb, c.request.Shard, c.request.Keys = wire.Get, get.Shard, c.oneKey[:]
		c.request.After, c.request.MaxAge = 0, c.view.maxAge
		c.awaitSighting()
		// The size is all that Request.Check could object to, and it would hash the key again.
		switch c.reviewLogin(); {
		case c.login.access < auth.ReadOnly:
			c.fail(c.denial("get"))
		case len(get.Key) > shard.MaxKeyBytes || len(c.window.jobs) > 0 || c.held.usual > c.held.free ||
			!c.server.backend.tryRead(&c.request, &c.view, &c.response, &c.scratch):
			c.startStep(reading(replyValue), args{nil, get.Key})
		case len(c.response.Rows[0].Value) <= c.held.free: // It is sent at once, and so needs no accounting.
			c.out.value(&c.response.Rows[0])
			c.flushIfFull()
			continue
		case c.keepResponse():
			c.out.value(&c.response.Rows[0])
		default:
			c.startStep(reading(replyValue), args{nil, get.Key})
		}
		c.endCommand()
	}
	clear(c.gets) // They would keep a large buffer alive.
	c.gets, c.oneKey[0] = c.gets[:0], nil
}
