package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Log is the end of the primary's log.
type Log interface {
	Elements
	Row(key []byte) shard.Row
	// DeletedFrom reports whether a key may have been deleted at a position or later.
	DeletedFrom(key []byte, from shard.Position) bool
}

// maxEffectBytes bounds an entry. Changing an expiry logs the value again, so
// effects can be larger than the ops that caused them.
const maxEffectBytes = shard.MaxBatchBytes + shard.MaxBatchKeys*len("-9223372036854775808")

// evaluation is a write in progress.
type evaluation struct {
	log      Log
	position shard.Position
	now      walltime.Span
	disputed shard.WallTime // See Scratch.DisputedUntil.
	effects  []shard.Effect
	messages []shard.Effect // They follow the effects, and no lookup sees them.
	final    int            // So many effects are those of other callers, and must not be replaced.
	lookedUp int            // Bytes of values.
	due      []shard.Row
	isDue    map[string]bool // By the keys of those.
	size     int             // Of the effects.

	lapsed       []shard.Effect // See Scratch.
	lapsedAt     [][2]int       // Where effects has those too, so that lookups see them.
	lapsedFields int
	lapsedBytes  int
	unfinished   bool

	runner   *Runner
	op       int    // The index of the present op.
	reply    []byte // Of that op.
	elements Patch  // What effects[:patched] do.
	patched  int

	// Each key's and tag's last effect among effects[:indexed], counted from 1.
	lastOfKey, lastOfTag map[string]int
	indexed              int
}

// maxUnindexed effects are searched one by one. Most writes have no more, and
// build no index.
const maxUnindexed = 16

// Scratch is memory for evaluating short writes.
type Scratch struct {
	effects    [8]shard.Effect
	results    [4]int64
	evaluation evaluation
	runner     Runner
	Scripting  Scripting
	OnBug      OnBug
	Sparing    bool // See shard.MaxSparingReplyBytes.
	// Level is the cluster's, which decides how long a new member may be.
	Level shard.Level
	// Visits, unless it is zero, takes the place of shard.MaxWriteVisits.
	Visits    int
	Abandoned func() bool // See Budget.
	// DisputedUntil is zero unless two clocks are tied (W3). It is then the time by the later one.
	DisputedUntil shard.WallTime
	// Due has the Key and Type of the rows that the last write took as absent because they were due.
	Due []shard.Row
	// Lapsed removes the fields that the last write found due. It must be logged before that write's own effects.
	Lapsed []shard.Effect
	// Unfinished says that more fields are due. The write is then void, and must be evaluated again once Lapsed is logged.
	Unfinished bool
}

// Evaluate returns the effects and the outcome of ops, as the entry at position. They last until its next call.
// A write that fails has no effects. Only ops that need a key's row look it up, and to them a key that is due is absent.
func (s *Scratch) Evaluate(ops []shard.Op, log Log, position shard.Position, now walltime.Span) (effects []shard.Effect, outcome shard.Outcome) {
	e := &s.evaluation
	defer s.OnBug.Catch(func() {
		effects, outcome = nil, failedByBug(e.op)
		s.runner, s.Due, s.Lapsed, s.Unfinished = Runner{}, nil, nil, false
	})
	*e = evaluation{log: log, position: position, now: now, disputed: s.DisputedUntil, effects: slices.Grow(s.effects[:0], len(ops)), runner: &s.runner}
	budget := WriteBudget()
	budget.Visits, budget.Abandoned = cmp.Or(s.Visits, budget.Visits), s.Abandoned
	s.runner.Begin(budget)
	s.runner.Clock, s.runner.Scripting, s.runner.ToldTime = e, s.Scripting, false
	s.runner.level = s.Level
	s.runner.Seed(uint64(position), uint64(now.Latest))
	results := slices.Grow(s.results[:0], len(ops))[:len(ops)]
	var replies [][]byte
	replyBytes := 0
	for i := range ops {
		e.op, e.reply = i, nil
		result, failure := e.run(&ops[i])
		s.Due, s.Lapsed, s.Unfinished = e.due, e.lapsed, e.unfinished
		replyBytes += len(e.reply)
		if e.size > maxEffectBytes || e.lookedUp > shard.MaxLookupBytes || replyBytes > shard.MaxReplyBytes || s.Sparing && replyBytes > shard.MaxSparingReplyBytes {
			failure = shard.EffectsTooLarge
		}
		if failure == shard.CommandFailed {
			return nil, shard.Outcome{Failure: failure, Results: []int64{int64(i)}, Replies: [][]byte{e.reply}}
		}
		if failure != shard.NoFailure {
			return nil, shard.Outcome{Failure: failure, Results: []int64{int64(i)}}
		}
		if times, bound := timeRangeOf(&ops[i]); bound {
			if result = int64(now.Latest); !times.holds(now) {
				return nil, shard.Outcome{Failure: shard.ConditionFailed, Results: []int64{int64(i), int64(now.Earliest), int64(now.Latest)}}
			}
		}
		if results[i] = result; e.reply != nil {
			replies = slices.Grow(replies, len(ops)-len(replies))[:len(ops)]
			replies[i] = e.reply
		}
	}
	for _, span := range slices.Backward(e.lapsedAt) {
		e.effects = slices.Delete(e.effects, span[0], span[1])
	}
	return append(e.effects, e.messages...), shard.Outcome{Results: results, Replies: replies}
}

// Spent returns the visits of the present write, or of the last.
func (s *Scratch) Spent() int { return s.runner.Spent() }

// ToldTime is that of Runner, for the last write.
func (s *Scratch) ToldTime() bool { return s.runner.ToldTime }

// Stopped reports that the last write has passed its budget, or was stopped.
func (s *Scratch) Stopped() bool { return s.runner.Stopped() }

// Stop is for a Log that will have the present write's results thrown away. Its commands then end soon.
func (s *Scratch) Stop() { s.runner.Stop() }

// LooksUp reports whether evaluating an op needs its key's row.
func LooksUp(op *shard.Op) bool {
	blind := op.Kind == shard.OpDeleteTag || op.Kind == shard.OpPublish || op.Kind == shard.OpPut && op.If == shard.Always && op.Expiry != shard.ExpiryKeep
	return !blind
}

// NamesTime reports whether an op depends on the time of day, whatever its key holds.
func NamesTime(op *shard.Op) bool {
	_, bound := timeRangeOf(op)
	return bound || op.Expiry == shard.ExpiryAfter || mayWriteTime(op)
}

// mayWriteTime reports that an op runs a command which may store a time, such as a deadline or a stream's id.
func mayWriteTime(op *shard.Op) (may bool) {
	c := Of(op)
	if c == nil || !c.Has(Timed) || !c.Has(Writes) {
		return false
	}
	defer OnBug(func(error) {}).Catch(func() { may = true }) // The op's evaluation makes the same plan, and reports the bug.
	words, further, _, ok := shard.Command(op.Value).Unpack([][]byte{op.Key})
	return !ok || !c.fits(1+further, len(words)-2-further) || Call{c, words[:1+further], words[2+further:]}.mayWriteTime()
}

func (c Call) mayWriteTime() bool {
	if timed := c.Has(Timed) && c.Has(Writes); !timed || !c.HasPlan() {
		return timed
	}
	plan, _ := c.Plan()
	return slices.ContainsFunc(plan.Ops, func(op shard.Op) bool { return op.Expiry >= shard.ExpiryAfter })
}

func (e *evaluation) run(op *shard.Op) (int64, shard.Failure) {
	var row shard.Row
	if LooksUp(op) && (op.Kind != shard.OpCommand || op.If != shard.Always) { // A command looks for itself.
		row = e.Row(op.Key)
		row.ExpiresAt = KeyDeadline(row)
	}
	if !e.holds(op, row) {
		if op.Optional {
			return 0, shard.NoFailure
		}
		return 0, shard.ConditionFailed
	}
	switch op.Kind {
	case shard.OpPut:
		e.put(op, op.Value, shard.TypeString, row)
	case shard.OpDelete:
		if !row.Exists() {
			return 0, shard.NoFailure
		}
		e.delete(op.Key, row)
	case shard.OpCommand:
		if op.IsApart() {
			e.final = len(e.effects)
		}
		return e.command(op)
	case shard.OpRead:
		return e.read(op, row)
	case shard.OpIncrement, shard.OpTryIncrement:
		return e.increment(op, row)
	case shard.OpExpire:
		if !row.Exists() || op.Expiry == shard.ExpiryNever && row.ExpiresAt == 0 {
			return 0, shard.NoFailure
		}
		e.put(op, row.Value, row.Type, row)
	case shard.OpDeleteTag:
		e.Apply(shard.Effect{Kind: shard.DeleteTag, Key: op.Key})
	case shard.OpPublish:
		e.messages, e.size = append(e.messages, op.Message().Effect()), e.size+len(op.Key)+len(op.Value)
	case shard.OpCheck:
	}
	return 1, shard.NoFailure
}

// holds tests an op's condition.
func (e *evaluation) holds(op *shard.Op, row shard.Row) bool {
	switch op.If {
	case shard.IfVersion:
		watched := op.Kind == shard.OpCheck && op.Number != 0 // See shard.Unchanged.
		return row.Version == op.Version && (!watched || !e.deletedFrom(op.Key, shard.Position(op.Number)))
	case shard.IfStillAbsent:
		return !row.Exists() && !e.deletedFrom(op.Key, op.Version+1)
	case shard.IfExists:
		return row.Exists()
	case shard.Always:
		return true
	case shard.IfString, shard.IfNoCollection:
		return row.Type == shard.TypeString && (row.Exists() || op.If == shard.IfNoCollection)
	default:
		return row.Exists() && allowsDeadline(op.If, row.ExpiresAt, e.deadline(op))
	}
}

// deletedFrom is that of the log, after the deletes of due keys that will precede the write's entry.
func (e *evaluation) deletedFrom(key []byte, from shard.Position) bool {
	return e.isDue[string(key)] || e.log.DeletedFrom(key, from)
}

// allowsDeadline tests a condition on the present deadline of a key or a field, which is zero if it has none.
func allowsDeadline(condition shard.Condition, present, wanted shard.WallTime) bool {
	switch condition {
	case shard.Always:
		return true
	case shard.IfPersistent, shard.IfExpiring:
		return (present == 0) == (condition == shard.IfPersistent)
	case shard.IfExtends:
		return present != 0 && wanted > present
	default:
		return present == 0 && condition == shard.IfShortens || present != 0 && wanted < present
	}
}

// hasPassed reports that the time which an op names has come.
func (e *evaluation) hasPassed(op *shard.Op) bool {
	return op.Expiry == shard.ExpiryAfter && op.Number <= 0 || op.Expiry == shard.ExpiryAt && shard.WallTime(op.Number) <= e.now.Earliest
}

// deadline returns the time that an op names. Every lifetime that a command sets passes here.
func (e *evaluation) deadline(op *shard.Op) shard.WallTime {
	if inCommand := e.runner.store != nil; inCommand && e.disputes(op) {
		e.runner.Scripting.Guard.UseTime(true)
	}
	if op.Expiry == shard.ExpiryAfter {
		return e.now.Latest + min(shard.WallTime(op.Number), math.MaxInt64-e.now.Latest)
	}
	return shard.WallTime(op.Number)
}

// disputes reports that two clocks are tied, and differ on when the life that an op gives would end, or on whether it has.
func (e *evaluation) disputes(op *shard.Op) bool {
	return e.disputed != 0 && !e.hasPassed(op) && (op.Expiry == shard.ExpiryAfter || shard.WallTime(op.Number) <= e.disputed)
}

func (e *evaluation) delete(key []byte, old shard.Row) {
	Delete(key, old.Type.IsLarge(), e.Apply)
}

// Row returns a key's row after the effects so far.
func (e *evaluation) Row(key []byte) shard.Row {
	if len(e.effects)-e.indexed > maxUnindexed {
		e.index()
	}
	tag := shard.Tag(key)
	for _, effect := range slices.Backward(e.effects[e.indexed:]) {
		switch {
		case effect.Kind == shard.DeleteTag && bytes.Equal(effect.Key, tag):
			return shard.Row{}
		case effect.Kind < shard.DeleteTag && bytes.Equal(effect.Key, key):
			return RowAfter(effect, e.position)
		}
	}
	if last := max(e.lastOfKey[string(key)], e.lastOfTag[string(tag)]); last > 0 {
		return RowAfter(e.effects[last-1], e.position)
	}
	row := e.log.Row(key)
	if e.lookedUp += len(row.Value); e.lookedUp > shard.MaxLookupBytes {
		e.runner.Stop()
	}
	if !row.Due(e.now.Earliest) {
		return row
	}
	if head, timed := timedHeadOf(row); timed && (head.keyDeadline == 0 || head.keyDeadline > e.now.Earliest) {
		return e.lapse(key, row.Version, head)
	}
	e.noteDue(key, row.Type)
	return shard.Row{}
}

// noteDue has a key deleted once, however often the write looks at it.
func (e *evaluation) noteDue(key []byte, t shard.Type) {
	if e.isDue == nil {
		e.isDue = map[string]bool{}
	}
	if !e.isDue[string(key)] {
		e.isDue[string(key)], e.due = true, append(e.due, shard.Row{Key: key, Type: t})
	}
}

func (e *evaluation) index() {
	if e.lastOfKey == nil {
		e.lastOfKey, e.lastOfTag = make(map[string]int, cap(e.effects)), make(map[string]int)
	}
	for _, effect := range e.effects[e.indexed:] {
		if e.indexed++; effect.Kind == shard.DeleteTag {
			e.lastOfTag[string(effect.Key)] = e.indexed
		} else if effect.Kind < shard.DeleteTag {
			e.lastOfKey[string(effect.Key)] = e.indexed
		}
	}
}

// RowAfter returns the row that a Put or Delete at position leaves.
func RowAfter(effect shard.Effect, position shard.Position) shard.Row {
	if effect.Kind != shard.Put {
		return shard.Row{}
	}
	return shard.Row{Value: effect.Value, Version: position, ExpiresAt: effect.ExpiresAt, Type: effect.Type}
}

func (e *evaluation) put(op *shard.Op, value []byte, holds shard.Type, old shard.Row) {
	effect := shard.Effect{Kind: shard.Put, Type: holds, Key: op.Key, Value: value, KeepsValue: op.Kind == shard.OpExpire}
	switch op.Expiry {
	case shard.ExpiryKeep:
		effect.ExpiresAt = old.ExpiresAt
	case shard.ExpiryAfter, shard.ExpiryAt:
		effect.ExpiresAt = e.deadline(op)
		if e.hasPassed(op) {
			e.delete(op.Key, old)
			return
		}
	case shard.ExpiryNever:
	}
	if head, timed := timedHeadOf(shard.Row{Type: holds, Value: value}); timed {
		head.keyDeadline = effect.ExpiresAt
		effect = head.effect(op.Key)
	}
	e.Apply(effect)
}

func (e *evaluation) increment(op *shard.Op, row shard.Row) (int64, shard.Failure) {
	var old int64
	if row.Type != shard.TypeString {
		return e.failAlone(op, shard.WrongType)
	} else if row.Exists() {
		var ok bool
		if old, ok = ParseInteger(row.Value); !ok {
			return e.failAlone(op, shard.NotAnInteger)
		}
	}
	sum := old + op.Number
	if (sum > old) != (op.Number > 0) {
		return e.failAlone(op, shard.IntegerOverflow)
	}
	e.Apply(shard.Effect{
		Kind: shard.Put, Key: op.Key, Value: strconv.AppendInt(nil, sum, 10), ExpiresAt: row.ExpiresAt,
	})
	return sum, shard.NoFailure
}
