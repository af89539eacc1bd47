// Package mutate turns a write's operations into effects (W1). It is pure.
package mutate

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Log is the end of the primary's log.
type Log interface {
	Row(key []byte) shard.Row
	// DeletedFrom reports whether a key may have been deleted at a position or later.
	DeletedFrom(key []byte, from shard.Position) bool
}

// Lookup is a Log that has rows and no past.
type Lookup func(key []byte) shard.Row

// Row implements Log.
func (l Lookup) Row(key []byte) shard.Row { return l(key) }

// DeletedFrom implements Log.
func (Lookup) DeletedFrom([]byte, shard.Position) bool { return false }

// maxEffectBytes bounds an entry. Changing an expiry logs the value again, so
// effects can be larger than the ops that caused them.
const maxEffectBytes = shard.MaxBatchBytes + shard.MaxBatchKeys*len("-9223372036854775808")

// evaluation is a write in progress.
type evaluation struct {
	log      Log
	position shard.Position
	now      walltime.Span
	effects  []shard.Effect
	lookedUp int // Bytes of values.
	due      [][]byte

	// Each key's and tag's last effect among effects[:indexed], counted from 1.
	lastOfKey, lastOfTag map[string]int
	indexed              int
}

// maxUnindexed effects are searched one by one. Most writes have no more, and
// build no index.
const maxUnindexed = 16

// Evaluate returns the effects and the outcome of ops, as the entry at position.
// A write that fails has no effects. Only ops that need a key's row look it up,
// and to them a key that is due is absent.
func Evaluate(ops []shard.Op, lookup Lookup, position shard.Position, now shard.WallTime) ([]shard.Effect, shard.Outcome) {
	return new(Scratch).Evaluate(ops, lookup, position, walltime.Exactly(now))
}

// Scratch is memory for evaluating short writes.
type Scratch struct {
	effects [4]shard.Effect
	results [4]int64
	// Due has the keys that the last write took as absent because they were due.
	Due [][]byte
}

// Evaluate is the package's Evaluate, with results that last until its next call.
func (s *Scratch) Evaluate(ops []shard.Op, log Log, position shard.Position, now walltime.Span) ([]shard.Effect, shard.Outcome) {
	e := evaluation{log: log, position: position, now: now, effects: slices.Grow(s.effects[:0], len(ops))}
	results := slices.Grow(s.results[:0], len(ops))[:len(ops)]
	size := 0
	for i := range ops {
		before := len(e.effects)
		result, failure := e.run(&ops[i])
		s.Due = e.due
		for _, effect := range e.effects[before:] {
			size += len(effect.Key) + len(effect.Value)
		}
		if size > maxEffectBytes || e.lookedUp > shard.MaxLookupBytes {
			failure = shard.EffectsTooLarge
		}
		if failure != shard.NoFailure {
			return nil, shard.Outcome{Failure: failure, Results: []int64{int64(i)}}
		}
		if window, bound := windowOf(&ops[i]); bound {
			if result = int64(now.Latest); !window.holds(now) {
				return nil, shard.Outcome{Failure: shard.ConditionFailed, Results: []int64{int64(i), int64(now.Earliest), int64(now.Latest)}}
			}
		}
		results[i] = result
	}
	return e.effects, shard.Outcome{Results: results}
}

// LooksUp reports whether evaluating an op needs its key's row.
func LooksUp(op *shard.Op) bool {
	blind := op.Kind == shard.OpDeleteTag || op.Kind == shard.OpPut && op.If == shard.Always && op.Expiry != shard.ExpiryKeep
	return !blind
}

// NamesTime reports whether an op depends on the time of day, whatever its key holds.
func NamesTime(op *shard.Op) bool {
	_, bound := windowOf(op)
	return bound || op.Expiry == shard.ExpiryAfter
}

func (e *evaluation) run(op *shard.Op) (int64, shard.Failure) {
	var row shard.Row
	if LooksUp(op) {
		row = e.row(op.Key)
	}
	if !e.holds(op, row) {
		if op.Optional {
			return 0, shard.NoFailure
		}
		return 0, shard.ConditionFailed
	}
	switch op.Kind {
	case shard.OpPut:
		e.put(op, op.Value, row)
	case shard.OpDelete:
		if !row.Exists() {
			return 0, shard.NoFailure
		}
		e.effects = append(e.effects, shard.Effect{Kind: shard.Delete, Key: op.Key})
	case shard.OpIncrement:
		return e.increment(op, row)
	case shard.OpExpire:
		if !row.Exists() || op.Expiry == shard.ExpiryNever && row.ExpiresAt == 0 {
			return 0, shard.NoFailure
		}
		e.put(op, row.Value, row)
	case shard.OpDeleteTag:
		e.effects = append(e.effects, shard.Effect{Kind: shard.DeleteTag, Key: op.Key})
	case shard.OpCheck:
	}
	return 1, shard.NoFailure
}

// holds tests an op's condition.
func (e *evaluation) holds(op *shard.Op, row shard.Row) bool {
	switch op.If {
	case shard.IfVersion:
		watched := op.Kind == shard.OpCheck && op.Number != 0 // See shard.Unchanged.
		return row.Version == op.Version && (!watched || !e.log.DeletedFrom(op.Key, shard.Position(op.Number)))
	case shard.IfExists:
		return row.Exists()
	default:
		return true
	}
}

// row returns a key's row after the effects so far.
func (e *evaluation) row(key []byte) shard.Row {
	if len(e.effects)-e.indexed > maxUnindexed {
		e.index()
	}
	tag := shard.Tag(key)
	for _, effect := range slices.Backward(e.effects[e.indexed:]) {
		switch {
		case effect.Kind == shard.DeleteTag && bytes.Equal(effect.Key, tag):
			return shard.Row{}
		case effect.Kind != shard.DeleteTag && bytes.Equal(effect.Key, key):
			return RowAfter(effect, e.position)
		}
	}
	if last := max(e.lastOfKey[string(key)], e.lastOfTag[string(tag)]); last > 0 {
		return RowAfter(e.effects[last-1], e.position)
	}
	row := e.log.Row(key)
	if e.lookedUp += len(row.Value); row.Due(e.now.Earliest) {
		e.due = append(e.due, key)
		return shard.Row{}
	}
	return row
}

func (e *evaluation) index() {
	if e.lastOfKey == nil {
		e.lastOfKey, e.lastOfTag = make(map[string]int, cap(e.effects)), make(map[string]int)
	}
	for _, effect := range e.effects[e.indexed:] {
		if e.indexed++; effect.Kind == shard.DeleteTag {
			e.lastOfTag[string(effect.Key)] = e.indexed
		} else {
			e.lastOfKey[string(effect.Key)] = e.indexed
		}
	}
}

// RowAfter returns the row that a Put or Delete at position leaves.
func RowAfter(effect shard.Effect, position shard.Position) shard.Row {
	if effect.Kind != shard.Put {
		return shard.Row{}
	}
	return shard.Row{Value: effect.Value, Version: position, ExpiresAt: effect.ExpiresAt}
}

func (e *evaluation) put(op *shard.Op, value []byte, old shard.Row) {
	effect := shard.Effect{Kind: shard.Put, Key: op.Key, Value: value}
	switch op.Expiry {
	case shard.ExpiryKeep:
		effect.ExpiresAt = old.ExpiresAt
	case shard.ExpiryAfter, shard.ExpiryAt:
		effect.ExpiresAt = shard.WallTime(op.Number)
		passed := effect.ExpiresAt <= e.now.Earliest
		if op.Expiry == shard.ExpiryAfter {
			effect.ExpiresAt, passed = e.now.Latest+min(effect.ExpiresAt, math.MaxInt64-e.now.Latest), op.Number <= 0
		}
		if passed {
			effect = shard.Effect{Kind: shard.Delete, Key: op.Key}
		}
	case shard.ExpiryNever:
	}
	e.effects = append(e.effects, effect)
}

func (e *evaluation) increment(op *shard.Op, row shard.Row) (int64, shard.Failure) {
	var old int64
	if row.Exists() {
		// Like Redis, take only the one way to write a number: no "+1" or "01".
		var err error
		if old, err = strconv.ParseInt(string(row.Value), 10, 64); err != nil || strconv.FormatInt(old, 10) != string(row.Value) {
			return 0, shard.NotAnInteger
		}
	}
	sum := old + op.Number
	if (sum > old) != (op.Number > 0) {
		return 0, shard.IntegerOverflow
	}
	e.effects = append(e.effects, shard.Effect{
		Kind: shard.Put, Key: op.Key, Value: strconv.AppendInt(nil, sum, 10), ExpiresAt: row.ExpiresAt,
	})
	return sum, shard.NoFailure
}
