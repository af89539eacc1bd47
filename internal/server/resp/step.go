package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// step is what one command asks of the data, and how it words the answer. The
// same step serves alone, merged with its neighbours in a pipeline, and inside
// MULTI.
type step struct {
	keys [][]byte   // Read, before the ops.
	ops  []shard.Op // Written atomically.
	// queries is nil, or has the one command that reads the keys. Its reply is the value of the first row.
	queries []shard.Command
	reply   func(*output, *result)
	// anywhere marks a script without keys, which a transaction may move to its own shard.
	anywhere bool
	// forwardable marks a PUBLISH in a numbered database. If its transaction is of another shard, its op moves to forwarded: see forward.go.
	forwardable bool
	forwarded   *shard.Op
	// blockingPop marks a write whose client waits for its outcome past the timeout: see pops.go.
	blockingPop bool
	// untracked marks a step of a MULTI whose reads the client will not cache.
	untracked bool
	// sourceBytes is the size of a script that the client has named by its digest.
	sourceBytes int

	// These come from a command.Plan. If planned is set, it takes the place of reply.
	planned     func(*command.Writer, command.Found)
	skipsValues bool
	timed       bool
}

// result is what came of a step or a request.
type result struct {
	refusal  *wire.Refusal
	failure  shard.Failure // Set if the refusal is a write's outcome.
	shard    shard.ID
	position shard.Position
	unlogged bool        // It is a write that has changed nothing, and follows the entry at its position.
	rows     []shard.Row // One for each key.
	numbers  []int64     // One for each op.
	replies  [][]byte    // Nil, or one for each op. See shard.Outcome.
	entries  []shard.Entry
	now      shard.WallTime // At which a write saw the rows, or zero.
}

// replyOf returns that of one op, or nothing if its number says it all.
func (r *result) replyOf(op int) []byte {
	if r.replies == nil {
		return nil
	}
	return r.replies[op]
}

func (s *step) answer(o *output, r *result) {
	now, bad := r.now, r.refusal
	if s.timed && bad == nil && now == 0 && r.rows[0].ExpiresAt != 0 {
		now, bad = o.now(r.shard)
	}
	switch {
	case bad != nil:
		o.refusal(bad)
	case s.planned != nil:
		s.planned(&o.Writer, command.Found{Rows: r.rows, Results: r.numbers, Now: now})
	default:
		s.reply(o, r)
	}
}

// increments reports that the step's one op can fail because of what its key holds.
func (s *step) increments() bool { return len(s.ops) == 1 && s.ops[0].Kind == shard.OpIncrement }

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
	if slices.ContainsFunc(s.keys, func(key []byte) bool { return shard.Of(key, shards) != id }) {
		return errCrossShard
	}
	if len(s.keys) > shard.MaxBatchKeys {
		return errManyKeys(len(s.keys))
	}
	var bad *wire.Refusal
	if len(s.keys) > 0 {
		bad = (&wire.Request{Verb: wire.Get, Shard: id, Keys: s.keys, Queries: s.queries}).Check(shards)
	}
	if bad == nil && len(s.ops) > 0 {
		bad = (&wire.Request{Verb: wire.Change, Shard: id, Write: shard.Write{Ops: s.ops}}).Check(shards)
	}
	// That check has hashed the ops' keys, so they are hashed again only to find out why it failed.
	if bad != nil && slices.ContainsFunc(s.keyByKey(), func(op shard.Op) bool { return op.Shard(shards) != id }) {
		return errCrossShard
	}
	return bad
}

func invalid(format string, values ...any) *wire.Refusal {
	return wire.Refuse(wire.Invalid, format, values...)
}

var errCrossShard = invalid("the keys are in different shards, so this cannot be atomic and nothing was done; " +
	"give them a common {tag}, or SELECT a numbered database, which lies in one shard")

func replyOK(o *output, _ *result) { o.OK() }
