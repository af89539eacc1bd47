package resp

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// rehearsal works out what a transaction's steps will see, from the rows that were read.
// Only the primary judges time (W3). So a rehearsal guesses the primary's time, and notes
// the range of times in which each of its decisions would be the same.
type rehearsal struct {
	keys [][]byte
	rows []shard.Row

	guess walltime.Span
	times command.TimeRange
	timed bool // Something depends on the time.
}

// rehearsedRow is a key's row after the steps so far.
type rehearsedRow struct {
	shard.Row
	relative bool // Its deadline was counted from the guess.
}

// deadline is a time at which a key expires, in a rehearsal.
type deadline struct {
	at       shard.WallTime
	relative bool
}

// play runs the steps, and gives each the rows that it would see. It returns the ops to
// send, which start with a check of each key, and the results of the steps that the
// others belong to.
func (h *rehearsal) play(t *transaction) (ops []shard.Op, writers []*result) {
	h.times, h.timed = command.AnyTime(), false
	known := make(map[string]*rehearsedRow, len(h.keys))
	for i, key := range h.keys {
		known[string(key)] = &rehearsedRow{Row: h.rows[i]}
		ops = append(ops, checkVersion(key, h.rows[i].Version))
	}
	for i := range t.steps {
		s, r := &t.steps[i], &t.results[i]
		if s.queries != nil {
			continue
		}
		*r = result{numbers: make([]int64, len(s.ops)), now: h.guess.Latest, shard: t.shard}
		for _, key := range s.keys {
			row := known[string(key)]
			r.rows, h.timed = append(r.rows, row.Row), h.timed || row.ExpiresAt != 0
		}
		if s.guard != nil && !s.guard(h, known[string(s.keys[0])]) {
			continue
		}
		for _, op := range s.ops { // A step that can fail has only one.
			if row := known[string(op.Key)]; row != nil && op.Kind != shard.OpPublish {
				r.refusal = wire.Explain(shard.Outcome{Failure: h.apply(op, row)})
			}
		}
		if r.refusal == nil {
			ops, writers = append(ops, s.ops...), append(writers, r)
		}
	}
	if h.timed {
		h.times.Bind(&ops[0])
	}
	return ops, writers
}

// confirm takes the results of the ops that play returned and their position, and completes those of the steps.
func (h *rehearsal) confirm(t *transaction, writers []*result, numbers []int64, at shard.Position) {
	if h.timed {
		if began, told := command.Began(numbers[0]); told {
			h.guess.Latest = began
			_, writers = h.play(t) // That is within the range, so the same steps write.
		}
	}
	numbers = numbers[len(h.keys):]
	for _, own := range writers {
		numbers, own.position = numbers[copy(own.numbers, numbers):], at
	}
}

// apply does to row what the primary will do to the key. No row that was read counts as
// due, since the check of its version would then fail.
func (h *rehearsal) apply(op shard.Op, row *rehearsedRow) shard.Failure {
	const someVersion = 1 // Plain commands ask only whether a version is zero.
	lookup := command.Lookup(func([]byte) shard.Row { return row.Row })
	effects, outcome := new(command.Scratch).Evaluate([]shard.Op{op}, lookup, someVersion, walltime.Span{Latest: h.guess.Latest})
	for _, effect := range effects {
		kept := op.Expiry == shard.ExpiryKeep || op.Kind == shard.OpIncrement
		*row = rehearsedRow{command.RowAfter(effect, someVersion), op.Expiry == shard.ExpiryAfter || kept && row.relative}
		if op.Expiry == shard.ExpiryAt && row.Exists() && h.passed(row.ExpiresAt) {
			*row = rehearsedRow{}
		}
	}
	return outcome.Failure
}

// passed reports whether a time has come.
func (h *rehearsal) passed(at shard.WallTime) bool {
	h.timed = true
	if at <= h.guess.Earliest {
		h.times.From.Earliest = max(h.times.From.Earliest, at)
		return true
	}
	h.times.To.Earliest = min(h.times.To.Earliest, at-1)
	return false
}

// later reports whether one deadline is after another.
func (h *rehearsal) later(a, b deadline) bool {
	later, now := a.at > b.at, h.guess.Latest
	if a.relative == b.relative {
		return later
	}
	h.timed = true
	// One of them moves with the time, and the answer changes between turn-1 and turn.
	gap := within(a.at) - within(b.at)
	if gap == 0 && within(a.at) != a.at {
		return later
	}
	turn := now + gap
	if a.relative {
		turn = now - gap + 1
	}
	if now >= turn {
		h.times.From.Latest = max(h.times.From.Latest, turn)
	} else {
		h.times.To.Latest = min(h.times.To.Latest, turn-1)
	}
	return later
}

// within keeps sums of times from overflowing. No clock comes near its bounds.
func within(t shard.WallTime) shard.WallTime {
	const bound = 1 << 60
	return min(max(t, -bound), bound)
}
