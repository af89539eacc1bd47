package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A transaction that writes becomes one write, whose ops include its reads. The primary evaluates all of it, and
// logs what the reads found in the outcome. So it does not start over, however hot its keys are, unless it has
// left large values out of the log: see oldvalues.go.

var errContended = wire.Refuse(wire.Overloaded, "too many writers compete for the key, and nothing was written")

// primaryOps returns the ops that do all of the transaction. None of them can fail the others.
// Its reads of values get the Number reads.
func (t *transaction) primaryOps(reads int64) []shard.Op {
	ops := make([]shard.Op, 0, len(t.steps)+1)
	for i := range t.steps {
		s := &t.steps[i]
		if s.queries != nil {
			ops = append(ops, shard.Op{Kind: shard.OpCommand, Key: s.keys[0], Value: s.queries[0], Optional: true})
			continue
		}
		for _, key := range s.keys {
			read := shard.Op{Kind: shard.OpRead, Key: key, Number: reads}
			if s.skipsValues {
				read.Number = shard.ReadNoValue
			}
			ops = append(ops, read)
		}
		for _, op := range s.ops {
			if op.Kind == shard.OpIncrement {
				op.Kind = shard.OpTryIncrement
			}
			op.Optional = true
			ops = append(ops, op)
		}
	}
	return ops
}

// deal gives each step its part of what came of a write. That ended with the ops, which stand for primaryOps.
func (t *transaction) deal(whole *result, ops []shard.Op, spared fetched) {
	all, at := whole.ofOps(len(whole.numbers)-len(ops), len(ops)), 0
	rows := spared.rowsRead(ops, &all)
	for i := range t.steps {
		s, r := &t.steps[i], &t.results[i]
		if s.queries != nil {
			s.reply, *r, at = replyCommand, all.ofOps(at, 1), at+1
			continue
		}
		*r = all.ofOps(at+len(s.keys), len(s.ops))
		if r.rows = rows[at:][:len(s.keys)]; s.timed {
			r.now = shard.WallTime(all.numbers[at])
		}
		if s.increments() && len(r.replyOf(0)) > 0 {
			r.refusal = wire.RefusalIn(r.replyOf(0))
		}
		at += len(s.keys) + len(s.ops)
	}
}

// gatherScripts moves the scripts without keys to the transaction's shard.
func (t *transaction) gatherScripts(shards int) {
	var home []byte
	for i := range t.steps {
		if s := &t.steps[i]; s.anywhere {
			if home == nil {
				home = shard.KeyIn(t.shard, shards)
			}
			s.moveTo(home)
		}
	}
}

// job returns what runs the transaction. One that needs nothing but its write can share an entry like any other.
func (t *transaction) job(b *backend) *job {
	t.results = make([]result, len(t.steps))
	t.setMessagesAside(b.shards)
	t.gatherScripts(b.shards)
	j := &job{kind: atomicSteps, shard: t.shard, transaction: t, step: step{reply: t.reply}}
	t.findFetches()
	if !t.changes() {
		return j
	}
	reads := int64(shard.ReadValue)
	if t.fetches != nil { // Nobody has looked at the values, so the primary must not log a large one.
		t.credit, reads = &b.credits[t.shard], shard.ReadShortValue
	}
	j.step.ops = t.primaryOps(reads)
	fetchesFirst := t.credit != nil && !t.credit.positive()
	if !fetchesFirst && t.forwards == 0 && len(t.watches)+len(t.lostMarks) == 0 && j.step.check(t.shard, b.shards) == nil {
		j.kind = plainWrite
		j.step.reply = func(o *output, r *result) {
			if r.numbers != nil { // Otherwise it has run by itself after all.
				t.deal(r, j.step.ops, nil)
				t.countReads(b.meter, nil)
			}
			t.reply(o, r)
		}
	}
	return j
}

// runOnPrimary fills in the results of a transaction that writes, or returns why it cannot.
func (t *transaction) runOnPrimary(ctx context.Context, l *lane) *wire.Refusal {
	competing, cancel := timeToCompete(ctx)
	defer cancel()
	tries := contest{precedence: &l.claims}
	defer tries.end()
	bytes, lost, tooLargeToLog := 0, false, false
	mayLog := func(lost bool) bool { return !tooLargeToLog && (lost || bytes <= loggedBytes) }
	for {
		var spared fetched
		if t.fetches != nil && (!lost || !mayLog(true)) {
			// The rows may be old, since the write checks them. After a failed check, the session holds the position that was missed.
			tries.begin(ctx, t.fetches)
			before := l.get(ctx, t.fetches)
			if before.refusal != nil {
				return before.refusal
			}
			if bytes = valueBytes(before.rows); !mayLog(false) {
				spared = fetchedOf(t.fetches, before.rows)
			}
		}
		if lost && competing.Err() != nil {
			return errContended
		}
		switch r := t.attempt(ctx, l, spared); {
		case r.failure == shard.ConditionFailed && r.failedOp() < len(t.watches):
			if bad := t.reviewWatches(ctx, l, &r); bad != nil || t.broken {
				return bad
			}
		case r.failure == shard.ConditionFailed:
			lost = true
		case r.failure == shard.EffectsTooLarge && t.fetches != nil && spared == nil && !tooLargeToLog:
			tooLargeToLog = true
		default:
			return r.refusal
		}
	}
}

// attempt sends the transaction as one write, and fills in the results if that succeeds.
func (t *transaction) attempt(ctx context.Context, l *lane, spared fetched) result {
	own := t.primaryOps(shard.ReadValue)
	ops := slices.Concat(t.watches, spared.spare(own))
	if len(ops) > shard.MaxBatchKeys { // There is no room for the checks.
		ops, spared = slices.Concat(t.watches, own), nil
	}
	if bad := (&step{ops: ops}).check(t.shard, l.shards); bad != nil {
		return result{refusal: bad}
	}
	r := l.write(ctx, shard.Write{Ops: ops})[0]
	if r.refusal == nil {
		t.deal(&r, ops[len(ops)-len(own):], spared)
		t.countReads(l.meter, t.fetches)
	}
	return r
}
