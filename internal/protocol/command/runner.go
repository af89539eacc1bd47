package command

import (
	"math/rand/v2"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Source is a shard at one position. The bytes that it gives last until the command ends.
// One that has failed gives nothing more, and its owner then drops the reply.
type Source interface {
	Row(key []byte) shard.Row
	// Element and Walk are asked only about a key whose row is large.
	Element(key, name []byte) (value []byte, found bool)
	Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool)
}

// chargedSource is the only way in which a command reads, so none can walk past deleted rows for free.
type chargedSource struct {
	Source
	pass func(rows int) bool
}

func (s *chargedSource) Walk(key []byte, w shard.Walk, visit func(name, value []byte) bool) {
	w.Passed = s.pass
	s.Source.Walk(key, w, visit)
}

// Store is a Source that shows the effects which it is given.
type Store interface {
	Source
	Apply(effect shard.Effect)
	run(op *shard.Op) (result int64, _ shard.Failure)
	deadline(op *shard.Op) shard.WallTime
	hasPassed(op *shard.Op) bool
	// changedIn returns the names of the keys that it has changed in a database, and whether it has flushed that.
	changedIn(shard.Database) (names map[string]bool, flushed bool)
}

// Clock tells the time of day from which lifetimes count.
type Clock interface {
	Now() shard.WallTime
}

// Runner runs commands one after the other, in the same memory. Each request starts with Begin.
// It must not be copied once it has run one.
type Runner struct {
	account

	// Clock serves the commands that are Timed.
	Clock     Clock
	Scripting Scripting
	OnBug     OnBug // For Query.
	// Varies says that the last command drew members at random, or used the time or other keys, so that the same one may have another reply.
	Varies bool

	// ToldTime says that a command has shown or stored the time of day, or one that counts from it, as no lifetime does. The caller clears it.
	ToldTime bool

	own    account // See aside.
	source chargedSource
	store  Store       // Nil for a query.
	level  shard.Level // See Scratch.
	random rand.PCG
	out    reply

	forwarding forwarding
	command    *Command
	words      [][]byte
	keys, args [][]byte
	first      collection // That of the first key.
	list       list       // Or this.
	picked     picks
	name       []byte
	spare      []byte // See room.
}

// room returns an empty slice of this capacity, which is the caller's for good. Short ones share an allocation.
func (r *Runner) room(bytes int) []byte {
	const sharedBytes = 2 << 10
	if bytes > len(r.spare) {
		if bytes > sharedBytes/8 {
			return make([]byte, 0, bytes)
		}
		r.spare = make([]byte, sharedBytes)
	}
	room := r.spare[:0:bytes]
	r.spare = r.spare[bytes:]
	return room
}

// tellTime returns the time for a reply or a stream.
func (r *Runner) tellTime() shard.WallTime {
	r.ToldTime = true
	return r.Clock.Now()
}

// Seed decides which members the next commands draw.
func (r *Runner) Seed(a, b uint64) { r.random.Seed(a, b) }

// Query runs a command that only reads. Its reply lasts until the next command. A refusal is in the reply too.
func (r *Runner) Query(source Source, key []byte, command shard.Command) (reply []byte, refusal *wire.Refusal) {
	clock := r.Clock // A script replaces it.
	defer r.OnBug.Catch(func() {
		*r = Runner{account: r.account, Clock: clock, Scripting: r.Scripting, OnBug: r.OnBug, Varies: true, random: r.random}
		reply, refusal = replyToBug(), errBug
	})
	r.source.Source, r.store = source, nil
	return r.run(key, command)
}

// Change is Query for any command. One that is refused has had no effect.
func (r *Runner) Change(store Store, key []byte, command shard.Command) ([]byte, *wire.Refusal) {
	r.source.Source, r.store = store, store
	return r.run(key, command)
}

// keptBytes is the largest buffer that a Runner keeps from one command to the next.
const keptBytes = 64 << 10

func (r *Runner) run(key []byte, command shard.Command) ([]byte, *wire.Refusal) {
	if r.source.pass == nil {
		r.source.pass = r.Pass
	}
	r.out.Buf, r.heldBytes, r.Varies = r.out.Buf[:0], 0, false
	refusal := r.dispatch(key, command)
	if refusal != nil {
		r.out.Buf = r.out.Buf[:0]
		r.out.Failure(refusal.Error())
	}
	answer := r.out.Buf
	clear(r.words)
	r.picked.reset()
	r.list.reset()
	r.source.Source, r.store, r.first = nil, nil, collection{}
	if cap(answer) > keptBytes {
		r.out.Buf = nil
	}
	return answer, refusal
}

func (r *Runner) dispatch(key []byte, command shard.Command) *wire.Refusal {
	words, further, dialect, ok := command.Unpack(append(r.words[:0], key))
	if r.words = words; !ok {
		return invalid("the command is malformed")
	}
	name := words[1+further]
	call := Call{byName[string(name)], words[:1+further], words[2+further:]}
	switch {
	case call.Command == nil:
		return ErrUnknown(name)
	case !call.fits(len(call.Keys), len(call.Arguments)):
		return ErrArity(call.Name)
	}
	return r.start(call, dialect)
}

func (r *Runner) start(call Call, dialect shard.Dialect) *wire.Refusal {
	if call.Has(Writes) && r.store == nil {
		return invalid("'%s' writes, and cannot be part of a read", call.Name)
	}
	r.command, r.keys, r.args, r.out.Dialect = call.Command, call.Keys, call.Arguments, dialect
	r.Varies = r.Varies || call.Has(Timed)
	return call.body.run(r)
}

// Nest runs a call from within the present command, as a script does. The call sees that command's changes, and
// spends its budget. The reply is the caller's own. The caller must have no collection open and no members picked.
func (r *Runner) Nest(call Call, dialect shard.Dialect) ([]byte, *wire.Refusal) {
	if !r.visit() {
		return nil, invalid("the request has passed its budget")
	}
	outer, out, held := Call{r.command, r.keys, r.args}, r.out, r.heldBytes
	r.out = reply{}
	refusal := r.start(call, dialect)
	answer := r.out.Buf
	r.picked.reset()
	r.command, r.keys, r.args, r.out, r.heldBytes = outer.Command, outer.Keys, outer.Arguments, out, held
	if refusal != nil {
		return nil, refusal
	}
	return answer, nil
}
