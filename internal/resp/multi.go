package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// acknowledge answers with a status, in its turn, without waiting for the window.
func (c *conn) acknowledge(status string) {
	if len(c.window.jobs) == 0 {
		c.out.status(status)
		return
	}
	c.enqueue(&job{kind: onlyReply, step: step{reply: func(o *output, _ *result) { o.status(status) }}})
}

func (c *conn) beginMulti(args) {
	if c.queuing {
		c.reject(invalid("MULTI calls can not be nested"))
		return
	}
	c.queuing = true
	c.acknowledge("OK")
}

func (c *conn) endMulti() transaction {
	t := c.multi
	c.multi, c.queuing = transaction{}, false
	return t
}

// queue adds a command to the open transaction. As in Redis, a command with bad
// arguments fails by itself when its turn comes.
func (c *conn) queue(cmd *command, a args) {
	var s step
	var bad *wire.Refusal
	switch {
	case cmd.inMulti == forbidden:
		c.reject(invalid("Command '%s' not allowed inside a transaction", cmd.name))
		return
	case cmd.plan == nil:
		s.reply = func(*output, *result) { cmd.run(c, a) }
	default:
		if s, bad = cmd.plan(a); bad != nil {
			s = step{reply: func(o *output, _ *result) { o.refusal(bad) }}
		}
	}
	t := &c.multi
	if problem := t.admit(&s, a, c.server.opts.Shards); problem != nil {
		c.reject(problem)
		return
	}
	if size := t.size; size > c.held.free && !c.held.queued.raiseTo(size) {
		c.reject(errQueueFull)
		return
	}
	t.steps = append(t.steps, s)
	c.acknowledge("QUEUED")
}

var errQueueFull = wire.Refuse(wire.Overloaded, "too many large transactions are open on this node")

// admit checks that a step is in the transaction's shard and within its limits.
func (t *transaction) admit(s *step, a args, shards int) *wire.Refusal {
	for _, word := range a {
		t.size += len(word)
	}
	t.keyCount += max(1, len(s.keys), len(s.ops))
	if t.keyCount > shard.MaxBatchKeys || t.size > maxCommandBytes {
		return wire.Refuse(wire.TooLarge, "a transaction may have %d keys and %d bytes", shard.MaxBatchKeys, shard.MaxBatchBytes)
	}
	if id, touches := s.home(shards); touches && !t.placed {
		t.shard, t.placed = id, true
	}
	return s.check(t.shard, shards)
}

func (c *conn) exec(args) {
	if !c.queuing {
		c.fail(invalid("EXEC without MULTI"))
		return
	}
	t := c.endMulti()
	if t.doomed != nil {
		c.settle()
		c.out.failure("EXECABORT Transaction discarded because of previous errors. The first: " + t.doomed.Error())
		return
	}
	t.results = make([]result, len(t.steps))
	c.enqueue(&job{kind: atomicSteps, shard: t.shard, transaction: &t, step: step{reply: t.replyAll}})
}

func (c *conn) discard(args) {
	if !c.queuing {
		c.out.refusal(invalid("DISCARD without MULTI"))
		return
	}
	c.endMulti()
	c.out.ok()
}

func (c *conn) unwatch(args) {
	c.multi = transaction{}
	c.acknowledge("OK")
}

// planNothing is UNWATCH inside MULTI, where EXEC ends the watches anyway.
func planNothing(args) (step, *wire.Refusal) { return step{reply: replyOK}, nil }
