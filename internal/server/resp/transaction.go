package resp

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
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
	// lostMarks would show that its client has lost a watch. See lostwatch.go.
	lostMarks []shard.Mark
	broken    bool // A watched key changed, and nothing was done.

	doomed   *wire.Refusal // The first error since MULTI.
	size     int           // Bytes queued.
	retained int           // Bytes of memory.
	keyCount int           // Keys queued or watched. A command without one counts as one.
}

var errContended = wire.Refuse(wire.Overloaded, "too many writers compete for the key, and nothing was written")

// timeToCompete returns the part of a request's time in which it may wait for its turn, or start over.
// The rest is for the last attempt, since a write that the deadline cuts short ends UNKNOWN.
func timeToCompete(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline() // Every request has one.
	return context.WithDeadline(ctx, deadline.Add(-min(lastAttemptTime, time.Until(deadline)/2)))
}

// keys returns, once each, the keys whose rows the steps read, and those of the steps that are suspected of failing.
func (t *transaction) keys() [][]byte {
	var keys [][]byte
	seen := map[string]bool{}
	add := func(key []byte) {
		if !seen[string(key)] {
			seen[string(key)], keys = true, append(keys, key)
		}
	}
	for _, s := range t.steps {
		for _, key := range s.keys {
			if s.queries == nil {
				add(key)
			}
		}
		if s.suspect {
			add(s.ops[0].Key)
		}
	}
	return keys
}

// countRepeats tells the meter of the reads that keys has left out, and that no copy has seen.
func (t *transaction) countRepeats(m *meter.Meter) {
	if len(t.steps) < 2 || !m.Watched() {
		return
	}
	reads := map[string]uint64{}
	for _, s := range t.steps {
		for _, key := range s.keys {
			if s.queries == nil {
				reads[string(key)]++
			}
		}
	}
	for key, n := range reads {
		if n > 1 {
			m.Reread(shard.Key{Shard: t.shard, Key: []byte(key)}, n-1)
		}
	}
}

// changes reports whether any step writes.
func (t *transaction) changes() bool {
	return slices.ContainsFunc(t.steps, func(s step) bool { return len(s.ops) > 0 })
}

// run fills in the results, or returns why it cannot.
func (t *transaction) run(ctx context.Context, l *lane) *wire.Refusal {
	if !t.changes() {
		return t.runReads(ctx, l)
	}
	if bad := l.findMarks(ctx, t.shard, t.lostMarks); bad != nil {
		return bad
	}
	if t.needsPrimary() {
		return t.runOnPrimary(ctx, l)
	}
	competing, cancel := timeToCompete(ctx)
	defer cancel()
	keys := t.keys()
	if len(keys) > 0 {
		endTurn, ok := l.turns.take(competing, string(keys[0]))
		if !ok {
			return errContended
		}
		defer endTurn()
	}
	h, tries := rehearsal{guess: l.now()}, contest{precedence: &l.claims}
	defer tries.end()
	began, valueBytes, mayEscalate := clock.Now(), 0, l.level() >= shard.Level3
	for first, lost := true, -1; first || competing.Err() == nil; first = false {
		if lost++; mayEscalate && lost >= lossesBeforeClaim && valueBytes <= earnedBytes(lost, clock.Now().Sub(began)) { // The primary cannot be overtaken.
			if bad := t.runOnPrimary(ctx, l); !tooLarge(bad) {
				return bad
			}
			mayEscalate = false
		}
		tries.begin(ctx, keys)
		// The read may be old, since the write checks it. After a conflict the
		// session holds the position that was missed.
		var before result
		if len(keys) > 0 {
			if before = l.get(ctx, keys); before.refusal != nil {
				return before.refusal
			}
		}
		if !first && competing.Err() != nil {
			break
		}
		h.keys, h.rows, valueBytes = keys, before.rows, t.valueBytes(before.rows)
		ops, writers := h.play(t)
		ops = slices.Concat(t.watches, ops)
		if bad := (&step{ops: ops}).check(t.shard, l.shards); bad != nil {
			return bad
		}
		r := l.write(ctx, shard.Write{Ops: ops})[0]
		switch primaryTime, missed := command.Missed(r.numbers); {
		case r.refusal == nil:
			h.confirm(t, writers, r.numbers[len(t.watches):], r.position)
			t.countRepeats(l.meter)
			return nil
		case r.failure == shard.ConditionFailed && r.failedOp() < len(t.watches):
			if bad := t.reviewWatches(ctx, l, &r); bad != nil || t.broken {
				return bad
			}
		case missed:
			h.guess = primaryTime
		case r.failure == shard.NotAnInteger || r.failure == shard.IntegerOverflow || r.failure == shard.WrongType:
			// Redis fails only that command, so it must be found and left out.
			if bad := t.findFailures(ctx, l, h.guess, ops[r.failedOp()].Key); bad != nil {
				return bad
			}
			keys = t.keys()
		case r.failure != shard.ConditionFailed:
			return r.refusal
		}
	}
	return errContended
}

// findFailures follows a write that failed at an increment of a key. It suspects that key's increments, and any
// others that fail in a rehearsal. The rest need no check of their keys, for which the write may have no room.
func (t *transaction) findFailures(ctx context.Context, l *lane, guess walltime.Span, culprit []byte) *wire.Refusal {
	trial := transaction{shard: t.shard, steps: slices.Clone(t.steps), results: make([]result, len(t.steps))}
	for i := range trial.steps {
		trial.steps[i].suspect = trial.steps[i].mayFail()
	}
	keys := trial.keys()
	read := l.get(ctx, keys)
	if read.refusal != nil {
		return read.refusal
	}
	(&rehearsal{keys: keys, rows: read.rows, guess: guess}).play(&trial)
	for i := range t.steps {
		if s := &t.steps[i]; s.mayFail() {
			s.suspect = s.suspect || trial.results[i].refusal != nil || bytes.Equal(s.ops[0].Key, culprit)
		}
	}
	return nil
}

func (t *transaction) runReads(ctx context.Context, l *lane) *wire.Refusal {
	keys := t.keys()
	req := wire.Request{Verb: wire.Get, Shard: t.shard, Keys: slices.Clone(keys), MaxAge: l.view.plainAge()}
	for _, watch := range t.watches {
		req.Keys, req.MaxAge = append(req.Keys, watch.Key), 0
	}
	var r result
	if t.addQueries(&req); len(req.Keys) > 0 {
		if bad := req.Check(l.shards); bad != nil {
			return bad
		}
		r = l.read(ctx, &req, l.view, false)
	}
	unread := tooLarge(r.refusal) && len(t.watches) > 0 // The watched values need not come with it.
	if unread {
		r, req.Keys, req.Queries = result{}, slices.Clone(keys), nil
		if t.addQueries(&req); len(req.Keys) > 0 {
			r = l.read(ctx, &req, l.view, false)
		}
	}
	if r.refusal != nil {
		return r.refusal
	}
	(&rehearsal{keys: keys, rows: r.rows}).play(t) // Without ops, nothing needs the time before the replies.
	t.countRepeats(l.meter)
	if t.dealQueries(r.rows); unread {
		return t.testWatches(ctx, l)
	}
	return t.judgeWatches(ctx, l, r.rows[len(keys):])
}

func (t *transaction) addQueries(req *wire.Request) {
	for i := range t.steps {
		if s := &t.steps[i]; s.queries != nil {
			s.addTo(req)
		}
	}
}

// dealQueries takes rows that end with those of addQueries.
func (t *transaction) dealQueries(rows []shard.Row) {
	for i, s := range slices.Backward(t.steps) {
		if s.queries != nil {
			first := len(rows) - len(s.keys)
			rows, t.results[i].rows = rows[:first], rows[first:]
		}
	}
}

func checkVersion(key []byte, version shard.Position) shard.Op {
	return shard.Op{Kind: shard.OpCheck, Key: key, If: shard.IfVersion, Version: version}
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
