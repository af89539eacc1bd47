package resp

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the CS. commands that write. Each is a batch of one op, so that
// all of them take the same options.

var opKinds = map[string]shard.OpKind{
	"set": shard.OpPut, "del": shard.OpDelete, "incrby": shard.OpIncrement,
	"expire": shard.OpExpire, "check": shard.OpCheck, "deltag": shard.OpDeleteTag,
}

// batchParser builds a write from the words that it consumes.
type batchParser struct {
	words args
	write shard.Write
	bad   *wire.Refusal // The first error.
}

func (p *batchParser) note(bad *wire.Refusal) {
	if p.bad == nil {
		p.bad = bad
	}
}

// take returns the next word, which belongs to owner.
func (p *batchParser) take(owner []byte) []byte {
	if len(p.words) == 0 {
		p.note(errOption(owner))
		return nil
	}
	word := p.words[0]
	p.words = p.words[1:]
	return word
}

// op reads one operation's arguments and options.
func (p *batchParser) op(kind shard.OpKind, name []byte) {
	op := shard.Op{Kind: kind, Key: p.take(name)}
	switch kind {
	case shard.OpPut:
		op.Value = p.take(name)
	case shard.OpIncrement:
		var ok bool
		if op.Number, ok = parseInt(p.take(name)); !ok {
			p.note(command.ErrNotInteger)
		}
	case shard.OpDeleteTag:
		var bad *wire.Refusal
		op.Key, bad = parseTag(op.Key)
		p.note(bad)
	}
	hasLifetime := false
	for p.bad == nil && len(p.words) > 0 && opKinds[keyword(p.words[0])] == 0 {
		if !hasLifetime && p.lifetime(&op, name) {
			hasLifetime = true
		} else {
			p.option(&op, p.take(nil))
		}
	}
	if kind == shard.OpExpire && !hasLifetime {
		p.note(invalid("syntax error: EXPIRE needs EX, PX, EXAT, PXAT or PERSIST"))
	}
	p.write.Ops = append(p.write.Ops, op)
}

// lifetime reads an option that says when op's key expires, if one comes next.
func (p *batchParser) lifetime(op *shard.Op, name []byte) bool {
	lifetime, taken := command.ParseLifetime(p.words)
	if taken == 0 || !lifetime.Suits(op.Kind) {
		return false
	}
	p.words = p.words[taken:]
	p.note(lifetime.Apply(op, keyword(name)))
	return true
}

func (p *batchParser) option(op *shard.Op, word []byte) {
	switch {
	case is(word, "ifversion") && op.If == shard.Always:
		var bad *wire.Refusal
		op.Version, bad = parsePosition("IFVERSION", p.take(word))
		op.If = shard.IfVersion
		p.note(bad)
	case is(word, "ifexists") && op.If == shard.Always:
		op.If = shard.IfExists
	case is(word, "id") && !p.write.Repeat:
		name := p.take(word)
		if len(name) == 0 {
			p.note(invalid("an ID must not be empty"))
		}
		p.write.ID, p.write.Repeat = shard.NameRequest(name), true
	default:
		p.note(errOption(word))
	}
}

func (c *conn) startWrite(p *batchParser, reply func(*output, *result)) {
	if len(p.words) > 0 {
		p.note(errOption(p.words[0]))
	}
	s, shards := step{ops: p.write.Ops, reply: reply}, c.server.opts.Shards
	id, _ := s.home(shards)
	if p.note(s.check(id, shards)); p.bad != nil {
		c.fail(p.bad)
		return
	}
	c.enqueue(&job{kind: ownEntry, shard: id, id: c.login.rights.RequestID(p.write.ID), step: s})
}

// csWrite starts a command that has one op.
func csWrite(kind shard.OpKind, reply func(*output, *result)) func(*conn, args) {
	return func(c *conn, a args) {
		p := batchParser{words: a[1:].clone()}
		p.op(kind, a[0])
		p.note(c.storeOps(p.write.Ops))
		c.startWrite(&p, reply)
	}
}

func (c *conn) csBatch(a args) {
	p := batchParser{words: a[1:].clone()}
	if is(p.words[0], "id") {
		p.option(&shard.Op{}, p.take(nil))
	}
	for p.bad == nil && (len(p.words) > 0 || len(p.write.Ops) == 0) {
		name := p.take(a[0])
		if kind := opKinds[keyword(name)]; kind != 0 {
			p.op(kind, name)
		} else {
			p.note(invalid("syntax error: expected SET, DEL, INCRBY, EXPIRE, CHECK or DELTAG, got '%.*s'", maxQuotedBytes, name))
		}
	}
	p.note(c.storeOps(p.write.Ops))
	c.startWrite(&p, replyNumbers)
}

func replyPlace(o *output, r *result) {
	o.Array(2)
	o.place(r.shard, r.position)
}

func replyNumber(o *output, r *result) {
	o.Array(3)
	o.Integer(r.numbers[0])
	o.place(r.shard, r.position)
}

func replyNumbers(o *output, r *result) {
	o.Array(3)
	o.Array(len(r.numbers))
	for _, n := range r.numbers {
		o.Integer(n)
	}
	o.place(r.shard, r.position)
}
