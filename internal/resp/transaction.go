package resp

import (
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/mutate"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// transaction is steps that take effect at one position of one shard: the body
// of a MULTI, or one command that both reads and writes.
//
// The write path returns no values. So the keys whose values matter are read
// first, the steps are rehearsed on them, and the ops are written on condition
// that those keys still have the versions read. A conflict starts it over.
type transaction struct {
	shard   shard.ID
	placed  bool // The shard is chosen.
	steps   []step
	results []result   // One for each step.
	watches []shard.Op // Version checks from WATCH.
	broken  bool       // A watched key changed, and nothing was done.

	doomed   *wire.Refusal // The first error since MULTI.
	size     int           // Bytes queued.
	keyCount int           // Keys queued or watched. A command without one counts as one.
}

var errContended = wire.Refuse(wire.Overloaded, "too many writers compete for the key, and nothing was written")

// keys returns, once each, the keys that the steps read, and if wary also those
// of the steps that can fail.
func (t *transaction) keys(wary bool) [][]byte {
	var keys [][]byte
	seen := map[string]bool{}
	add := func(key []byte) {
		if !seen[string(key)] {
			seen[string(key)], keys = true, append(keys, key)
		}
	}
	for _, s := range t.steps {
		for _, key := range s.keys {
			add(key)
		}
		if wary && s.mayFail() {
			add(s.ops[0].Key)
		}
	}
	return keys
}

// run fills in the results, or returns why it cannot.
func (t *transaction) run(ctx context.Context, l *lane) *wire.Refusal {
	if !slices.ContainsFunc(t.steps, func(s step) bool { return len(s.ops) > 0 }) {
		return t.runReads(ctx, l)
	}
	keys := t.keys(false)
	if len(keys) > 0 {
		endTurn, ok := l.turns.take(ctx, string(keys[0]))
		if !ok {
			return errContended
		}
		defer endTurn()
	}
	for ctx.Err() == nil {
		// The read may be old, since the write checks it. After a conflict the
		// session holds the position that was missed.
		var before result
		if len(keys) > 0 {
			if before = l.get(ctx, keys); before.refusal != nil {
				return before.refusal
			}
		}
		ops := slices.Clone(t.watches)
		for i, key := range keys {
			ops = append(ops, checkVersion(key, before.rows[i].Version))
		}
		checks := len(ops)
		ops, writers := t.rehearse(keys, before.rows, ops, l.now)
		if bad := (&step{ops: ops}).check(t.shard, l.shards); bad != nil {
			return bad
		}
		r := l.write(ctx, shard.Write{Ops: ops})[0]
		switch {
		case r.refusal == nil:
			dealNumbers(r.numbers[checks:], writers)
			return nil
		case r.failure == shard.ConditionFailed && r.failedOp() < len(t.watches):
			t.broken = true
			return nil
		case r.failure == shard.NotAnInteger || r.failure == shard.IntegerOverflow:
			keys = t.keys(true) // Redis fails only that command, so it must be found and left out.
		case r.failure != shard.ConditionFailed:
			return r.refusal
		}
	}
	return errContended
}

func (t *transaction) runReads(ctx context.Context, l *lane) *wire.Refusal {
	keys := t.keys(false)
	req := wire.Request{Verb: wire.Get, Shard: t.shard, Keys: slices.Clone(keys), MaxAge: l.view.plainAge()}
	for _, watch := range t.watches {
		req.Keys, req.MaxAge = append(req.Keys, watch.Key), 0
	}
	var r result
	if len(req.Keys) > 0 {
		if bad := req.Check(l.shards); bad != nil {
			return bad
		}
		if r = l.read(ctx, &req, l.view, false); r.refusal != nil {
			return r.refusal
		}
	}
	t.rehearse(keys, r.rows, nil, l.now)
	return t.judgeWatches(ctx, l, r.rows[len(keys):])
}

// dealNumbers gives each step that wrote the results of its own ops.
func dealNumbers(numbers []int64, writers []*result) {
	for _, own := range writers {
		numbers = numbers[copy(own.numbers, numbers):]
	}
}

func checkVersion(key []byte, version shard.Position) shard.Op {
	return shard.Op{Kind: shard.OpCheck, Key: key, If: shard.IfVersion, Version: version}
}

// rehearse plays the steps on the rows that were read, and gives each step the
// rows that it would see. It appends the ops to send, and returns the results of
// the steps that they belong to.
func (t *transaction) rehearse(keys [][]byte, rows []shard.Row, ops []shard.Op, now func() shard.WallTime) (_ []shard.Op, writers []*result) {
	known := make(map[string]*shard.Row, len(keys))
	for i, key := range keys {
		known[string(key)] = &rows[i]
	}
	for i := range t.steps {
		s, r := &t.steps[i], &t.results[i]
		*r = result{numbers: make([]int64, len(s.ops))}
		for _, key := range s.keys {
			r.rows = append(r.rows, *known[string(key)])
		}
		if s.guard != nil && !s.guard(r.rows[0], now()) {
			continue
		}
		for _, op := range s.ops { // A step that can fail has only one.
			if row := known[string(op.Key)]; row != nil {
				r.refusal = wire.Explain(shard.Outcome{Failure: rehearseOp(op, row, now())})
			}
		}
		if r.refusal == nil {
			ops, writers = append(ops, s.ops...), append(writers, r)
		}
	}
	return ops, writers
}

// rehearseOp does to row what the primary will do to the key. Whether the key is
// due is the primary's decision: if so, the check of its version fails.
func rehearseOp(op shard.Op, row *shard.Row, now shard.WallTime) shard.Failure {
	const someVersion = 1 // Plain commands ask only whether a version is zero.
	if row.Due(now) {
		now = row.ExpiresAt - 1
	}
	effects, outcome := mutate.Evaluate([]shard.Op{op}, func([]byte) shard.Row { return *row }, someVersion, now)
	for _, effect := range effects {
		*row = mutate.RowAfter(effect, someVersion)
	}
	return outcome.Failure
}

func (t *transaction) replyAlone(o *output, _ *result) { t.steps[0].answer(o, &t.results[0]) }

func (t *transaction) replyAll(o *output, _ *result) {
	if t.broken {
		o.null('*')
		return
	}
	o.array(len(t.steps))
	for i := range t.steps {
		t.steps[i].answer(o, &t.results[i])
	}
}
