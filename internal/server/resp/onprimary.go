package resp

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A transaction that writes and uses collections cannot be rehearsed, since only a copy has their members. The primary
// evaluates all of it, reads included, and logs what those found in the outcome. So it never starts over, however hot its keys are.

// replyBytesPerLoss bounds the values of any other transaction that goes there because it keeps losing. Members remember
// those for minutes, in memory that all their shards share. So each lost attempt earns little more than a write's own receipt takes.
const replyBytesPerLoss = 128

// earnedBytes also counts the time spent, since a far writer has time for few attempts.
func earnedBytes(lost int, spent time.Duration) int {
	return max(lost, int(spent/lossTime)) * replyBytesPerLoss
}

// valueBytes returns how much of the rows that it has read the primary would log.
func (t *transaction) valueBytes(rows []shard.Row) (bytes int) {
	if slices.ContainsFunc(t.steps, func(s step) bool { return len(s.keys) > 0 && !s.needsNoValues }) {
		for i := range rows {
			bytes += len(rows[i].Value)
		}
	}
	return bytes
}

func (t *transaction) needsPrimary() bool {
	return t.changes() && slices.ContainsFunc(t.steps, func(s step) bool { return s.usesCollections() })
}

// primaryOps appends the ops that do all of a step.
func (s *step) primaryOps(ops []shard.Op) []shard.Op {
	if s.queries != nil {
		return append(ops, shard.Op{Kind: shard.OpCommand, Key: s.keys[0], Value: s.queries[0], Optional: true})
	}
	for _, key := range s.keys {
		read := shard.Op{Kind: shard.OpRead, Key: key, Number: 1}
		if s.needsNoValues {
			read.Number = 0
		}
		ops = append(ops, read)
	}
	for _, op := range s.ops {
		if s.guard != nil {
			op = *s.guarded
		} else if op.Kind == shard.OpIncrement {
			op.Kind = shard.OpTryIncrement
		}
		op.Optional = true
		ops = append(ops, op)
	}
	return ops
}

func (t *transaction) primaryOps() (ops []shard.Op) {
	for i := range t.steps {
		ops = t.steps[i].primaryOps(ops)
	}
	return ops
}

// dealOps gives each step its part of what came of primaryOps, which start at an index.
func (t *transaction) dealOps(all *result, at int) {
	for i := range t.steps {
		s, r := &t.steps[i], &t.results[i]
		if s.queries != nil {
			var reply output
			replyCommand(&reply, new(all.ofOps(at, 1)))
			r.rows, at = []shard.Row{{Value: reply.buf}}, at+1
			continue
		}
		*r = all.ofOps(at+len(s.keys), len(s.ops))
		r.rows = make([]shard.Row, len(s.keys))
		for k := range s.keys {
			if r.now = shard.WallTime(all.numbers[at+k]); all.replies != nil {
				r.rows[k] = command.RowIn(all.replies[at+k])
			}
		}
		if at += len(s.keys) + len(s.ops); s.mayFail() && r.replies != nil && len(r.replies[0]) > 0 {
			r.refusal = wire.RefusalIn(r.replies[0])
		}
	}
}

// job returns what runs a transaction. One that the primary evaluates, with nothing watched, can share an entry like any write.
func (t *transaction) job(shards int) *job {
	if len(t.watches)+len(t.lostMarks) == 0 && t.needsPrimary() {
		s := step{ops: t.primaryOps(), reply: func(o *output, r *result) {
			t.dealOps(r, 0)
			t.replyAll(o, r)
		}}
		if s.check(t.shard, shards) == nil {
			return &job{kind: plainWrite, shard: t.shard, step: s}
		}
	}
	return &job{kind: atomicSteps, shard: t.shard, transaction: t, step: step{reply: t.replyAll}}
}

func (t *transaction) runOnPrimary(ctx context.Context, l *lane) *wire.Refusal {
	for own := t.primaryOps(); ; {
		ops := slices.Concat(t.watches, own)
		if bad := (&step{ops: ops}).check(t.shard, l.shards); bad != nil {
			return bad
		}
		r := l.write(ctx, shard.Write{Ops: ops})[0]
		if r.refusal == nil {
			t.dealOps(&r, len(t.watches))
		}
		if r.failure != shard.ConditionFailed {
			return r.refusal
		}
		if bad := t.reviewWatches(ctx, l, &r); bad != nil || t.broken {
			return bad
		}
	}
}

// onlyOnString makes a step that reads a key's value write nothing if the key holds a collection.
func (s step) onlyOnString() step {
	s.guard = func(_ *rehearsal, row *rehearsedRow) bool { return row.Type == shard.TypeString }
	switch s.guarded = new(s.ops[0]); s.guarded.If {
	case shard.Always:
		s.guarded.If = shard.IfNoCollection
	case shard.IfExists:
		s.guarded.If = shard.IfString
	default:
	}
	return s
}
