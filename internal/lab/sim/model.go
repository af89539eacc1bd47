package sim

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// model runs ops on plain rows, without package command. It knows no wall clock, so
// it marks an expiring row with 1.
func model(before rows, ops []shard.Op, position shard.Position) (rows, shard.Outcome) {
	after := make(rows)
	maps.Copy(after, before)
	var outcome shard.Outcome
	for i, op := range ops {
		key := string(op.Key)
		row, result := after[key], int64(1)
		number, err := strconv.ParseInt(string(row.Value), 10, 64)
		switch {
		case op.If == shard.IfVersion && row.Version != op.Version || op.If == shard.IfExists && !row.Exists():
			return before, shard.Outcome{Failure: shard.ConditionFailed, Results: []int64{int64(i)}}
		case op.Kind == shard.OpCommand:
			n, reply, fits := modelCommand(after, op, position)
			if result, outcome.Replies = n, append(outcome.Replies, reply); !fits {
				return before, shard.Outcome{Failure: shard.CommandFailed, Results: []int64{int64(i)}}
			}
		case op.Kind == shard.OpIncrement && row.Type != shard.TypeString:
			return before, shard.Outcome{Failure: shard.WrongType, Results: []int64{int64(i)}}
		case op.Kind == shard.OpIncrement && row.Exists() && err != nil:
			return before, shard.Outcome{Failure: shard.NotAnInteger, Results: []int64{int64(i)}}
		case op.Kind == shard.OpIncrement:
			result = number + op.Number
			after[key] = shard.Row{Value: strconv.AppendInt(nil, result, 10), Version: position, ExpiresAt: row.ExpiresAt}
		case op.Kind == shard.OpPut && op.Expiry == shard.ExpiryKeep:
			after[key] = shard.Row{Value: op.Value, Version: position, ExpiresAt: row.ExpiresAt}
		case op.Kind == shard.OpExpire && (!row.Exists() || op.Expiry == shard.ExpiryNever && row.ExpiresAt == 0):
			result = 0
		case op.Kind == shard.OpExpire:
			after[key] = shard.Row{Type: row.Type, Value: row.Value, Version: position, ExpiresAt: shard.WallTime(min(op.Expiry, 1))}
		case op.Kind == shard.OpPut:
			after[key] = shard.Row{Value: op.Value, Version: position, ExpiresAt: shard.WallTime(min(op.Expiry, 1))}
		case op.Kind == shard.OpDeleteTag:
			after.deleteTag(op.Key)
		case op.Kind == shard.OpDelete && !row.Exists():
			result = 0
		case op.Kind == shard.OpDelete:
			delete(after, key)
		}
		outcome.Results = append(outcome.Results, result)
	}
	return after, outcome
}

func sameRow(a, b shard.Row) bool {
	return a.Version == b.Version && bytes.Equal(a.Value, b.Value) && (a.ExpiresAt == 0) == (b.ExpiresAt == 0)
}

func sameOutcome(a, b shard.Outcome) bool {
	return a.Failure == b.Failure && slices.Equal(a.Results, b.Results) &&
		(a.Failure != shard.NoFailure || bytes.Equal(slices.Concat(a.Replies...), slices.Concat(b.Replies...)))
}

// checkEntry checks a newly committed entry against the write that caused it (W1, W2).
func (t *truth) checkEntry(im *image) {
	c, position, id := t.cluster, im.point.Position, im.receipt.Request
	if im.receipt.Time < im.prev.receipt.Time {
		c.failf("W2: the clock of shard %d went back at position %d", t.id, position)
	}
	w := c.writes[id]
	if t.checkLifetimes(im, w); w == nil {
		for key, row := range im.prev.rows {
			if now := im.rows[key]; !sameRow(row, now) && (row.ExpiresAt == 0 || now.Exists()) {
				c.failf("W1: position %d of shard %d has no request, and does more than expire keys", position, t.id)
			}
		}
		return
	}
	want, outcome := model(im.prev.modelled(), w.Ops, position)
	if got := im.receipt.Outcome.Unpack(); w.failedOnWatch(got) {
		want, outcome = im.prev.modelled(), got
	} else if got.Failure == shard.NoFailure {
		t.checkWatches(im.prev, w)
	}
	switch {
	case t.logged[id] != 0:
		c.failf("W2: %v committed at both %d and %d", w, t.logged[id], position)
	case w.previous != nil && t.logged[w.previous.ID] == 0:
		c.failf("W2: %v committed at %d, before %v of its series", w, position, w.previous)
	case !maps.EqualFunc(want, im.modelled(), sameRow) || !sameOutcome(outcome, im.receipt.Outcome.Unpack()):
		c.failf("W1: %v at position %d has the outcome %v, and should have %v or other effects", w, position, im.receipt.Outcome.Unpack(), outcome)
	case w.void() && outcome.Failure == shard.NoFailure && position.Generation() == w.result.Position.Generation():
		c.failf("%v committed at %d after its client was told that it had not", w, position)
	}
	t.logged[id] = position
}

// checkInherited checks the answer to a write that the answerer's generation took
// over from a promoted copy. It reports false for any other write.
func (t *truth) checkInherited(w *write, by *node, position shard.Position, outcome shard.Outcome) bool {
	e := t.eras[by.disk.states[t.id].point.Position.Generation()]
	if e == nil {
		return false
	}
	i := slices.IndexFunc(e.inherited, func(r shard.Receipt) bool { return r.Request == w.ID })
	if i < 0 {
		return false
	}
	if r := e.inherited[i]; r.Position != position || !sameOutcome(outcome, r.Outcome.Unpack()) {
		t.cluster.failf("W2: %v was answered %v at %d, and promoted as %v at %d", w, outcome, position, r.Outcome.Unpack(), r.Position)
	}
	return true
}

// checkAnswer checks what a primary tells a client whose attempt arrived at since.
func (t *truth) checkAnswer(w *write, position shard.Position, packed shard.PackedOutcome, since moment) {
	c, im, outcome := t.cluster, t.imageAt(position), packed.Unpack()
	if im == nil {
		if t.logged[w.ID] != position { // It may be from the tail that an operator promoted.
			c.failf("P1: %v was confirmed at %d, which has not committed", w, position)
		}
		return
	}
	if im.receipt.Request == w.ID || t.logged[w.ID] == position {
		if im.receipt.Request == w.ID && !sameOutcome(outcome, im.receipt.Outcome.Unpack()) {
			c.failf("W2: %v was answered %v, and logged %v", w, outcome, im.receipt.Outcome.Unpack())
		}
		return
	}
	// A write that was not logged is a linearizable read.
	after, want := model(im.modelled(), w.Ops, position+1)
	if w.failedOnWatch(outcome) {
		after, want = im.modelled(), outcome
	} else if outcome.Failure == shard.NoFailure {
		t.checkWatches(im, w)
	}
	unchanged := !packed.Binds() && maps.EqualFunc(after, im.modelled(), sameRow)
	if owed := t.committedBefore(since); !unchanged || !sameOutcome(outcome, want) || position < owed {
		c.failf("W1: %v was answered %v at position %d; that position gives %v, and %d had committed", w, outcome, position, want, owed)
	}
}
