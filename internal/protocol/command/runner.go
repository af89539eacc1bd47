// Package command has the commands on hashes, sets and sorted sets. It is pure. A primary
// runs those that write against the end of its log (W1), and any copy runs those that read.
// Every interface sends the same shard.Command, and gets its reply in RESP.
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

// Store is a Source that shows the effects which it is given.
type Store interface {
	Source
	Apply(effect shard.Effect)
}

// Runner runs commands one after the other, in the same memory. Each request starts with Begin.
type Runner struct {
	account

	// Drew says that the last command drew members at random, so that the same one may have another reply.
	Drew bool

	source Source
	store  Store // Nil for a query.
	random rand.PCG
	out    reply

	words      [][]byte
	keys, args [][]byte
	first      collection // That of the first key.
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

// Seed decides which members the next commands draw.
func (r *Runner) Seed(a, b uint64) { r.random.Seed(a, b) }

// Query runs a command that only reads. Its reply lasts until the next command. A refusal is in the reply too.
func (r *Runner) Query(source Source, key []byte, command shard.Command) ([]byte, *wire.Refusal) {
	r.source, r.store = source, nil
	return r.run(key, command)
}

// Change is Query for any command. One that is refused has had no effect.
func (r *Runner) Change(store Store, key []byte, command shard.Command) ([]byte, *wire.Refusal) {
	r.source, r.store = store, store
	return r.run(key, command)
}

// keptBytes is the largest buffer that a Runner keeps from one command to the next.
const keptBytes = 64 << 10

func (r *Runner) run(key []byte, command shard.Command) ([]byte, *wire.Refusal) {
	r.out.buf, r.heldBytes, r.Drew = r.out.buf[:0], 0, false
	refusal := r.dispatch(key, command)
	if refusal != nil {
		r.out.buf = refusal.AppendReply(r.out.buf[:0])
	}
	answer := r.out.buf
	clear(r.words)
	r.picked.reset()
	r.source, r.store, r.first = nil, nil, collection{}
	if cap(answer) > keptBytes {
		r.out.buf = nil
	}
	return answer, refusal
}

func (r *Runner) dispatch(key []byte, command shard.Command) *wire.Refusal {
	words, further, dialect, ok := command.Unpack(append(r.words[:0], key))
	if r.words = words; !ok {
		return invalid("the command is malformed")
	}
	name := words[1+further]
	r.keys, r.args, r.out.dialect = words[:1+further], words[2+further:], dialect
	switch c := byName[string(name)]; {
	case c == nil:
		return errUnknown(name)
	case c.Writes && r.store == nil:
		return invalid("'%s' writes, and cannot be part of a read", c.Name)
	case !c.fits(len(r.keys), len(r.args)):
		return c.errArity()
	default:
		return c.run(r)
	}
}
