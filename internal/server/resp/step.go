package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// step is what one command asks of the data, and how it words the answer. The
// same step serves alone, merged with its neighbours in a pipeline, and inside
// MULTI.
type step struct {
	keys [][]byte   // Read, before the ops.
	ops  []shard.Op // Written atomically.
	// guard, if set, sees the row of keys[0], and says whether the ops happen.
	guard func(*rehearsal, *rehearsedRow) bool
	// guarded is then its one op, with a condition that has the primary do the same.
	guarded *shard.Op
	// queries is nil, or has the one command that reads the keys. Its reply is the value of the first row.
	queries       []shard.Command
	needsNoValues bool // Of its keys.
	reply         func(*output, *result)
	// suspect says that its increment may be what failed a transaction, so its key is read too.
	suspect bool
}

// result is what came of a step or a request.
type result struct {
	refusal  *wire.Refusal
	failure  shard.Failure // Set if the refusal is a write's outcome.
	shard    shard.ID
	position shard.Position
	rows     []shard.Row // One for each key.
	numbers  []int64     // One for each op. All are zero if the guard said no.
	replies  [][]byte    // Nil, or one for each op. See shard.Outcome.
	entries  []shard.Entry
	now      shard.WallTime // At which a write saw the rows, or zero.
}

func (s *step) answer(o *output, r *result) {
	if r.refusal != nil {
		o.refusal(r.refusal)
	} else {
		s.reply(o, r)
	}
}

// mayFail reports whether an op can fail because of what its key holds.
func (s *step) mayFail() bool {
	return slices.ContainsFunc(s.ops, func(op shard.Op) bool { return op.Kind == shard.OpIncrement })
}

func (s *step) keyByKey() []shard.Op { return (&shard.Write{Ops: s.ops}).KeyByKey() }

// writeBytes returns the size of the ops' keys and values.
func (s *step) writeBytes() (size int) {
	for i := range s.ops {
		size += len(s.ops[i].Key) + len(s.ops[i].Value)
	}
	return size
}

// home returns the step's first shard, if it touches any.
func (s *step) home(shards int) (shard.ID, bool) {
	switch {
	case len(s.ops) > 0:
		return s.ops[0].Shard(shards), true
	case len(s.keys) > 0:
		return shard.Of(s.keys[0], shards), true
	}
	return 0, false
}

// check returns why the step cannot run atomically on the given shard, or nil.
func (s *step) check(id shard.ID, shards int) *wire.Refusal {
	if slices.ContainsFunc(s.keyByKey(), func(op shard.Op) bool { return op.Shard(shards) != id }) ||
		slices.ContainsFunc(s.keys, func(key []byte) bool { return shard.Of(key, shards) != id }) {
		return errCrossShard
	}
	if len(s.keys) > 0 {
		if bad := (&wire.Request{Verb: wire.Get, Shard: id, Keys: s.keys, Queries: s.queries}).Check(shards); bad != nil {
			return bad
		}
	}
	if len(s.ops) > 0 {
		return (&wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: s.ops}}).Check(shards)
	}
	return nil
}

func invalid(format string, values ...any) *wire.Refusal {
	return wire.Refuse(wire.Invalid, format, values...)
}

// Errors that Redis has too are worded as there, because clients match on them.
var (
	errSyntax     = invalid("syntax error")
	errNotInteger = wire.Explain(shard.Outcome{Failure: shard.NotAnInteger})
	errCrossShard = invalid("the keys are in different shards, so this cannot be atomic and nothing was done; " +
		"give them a common {tag}, or send separate commands outside MULTI")
)

func errArity(name string) *wire.Refusal {
	return invalid("wrong number of arguments for '%s' command", name)
}

func replyOK(o *output, _ *result)    { o.ok() }
func replyValue(o *output, r *result) { o.stringValue(&r.rows[0]) }

// replySum answers with the sum of the ops' results.
func replySum(o *output, r *result) {
	var sum int64
	for _, n := range r.numbers {
		sum += n
	}
	o.integer(sum)
}
