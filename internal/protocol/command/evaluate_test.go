package command

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

const now shard.WallTime = 1000

var keys = []string{"{x}1", "{x}2", "{y}1", "x"}

type row struct {
	value     string
	version   shard.Position
	expiresAt shard.WallTime
}

// table is the model: plain rows that ops change in place.
type table map[string]row

func (t table) deleteTag(tag []byte) {
	maps.DeleteFunc(t, func(key string, _ row) bool { return strings.HasPrefix(key, "{"+string(tag)+"}") })
}

func (t table) store(op shard.Op, value string, position shard.Position) {
	key := string(op.Key)
	at := map[shard.Expiry]shard.WallTime{
		shard.ExpiryKeep: t[key].expiresAt, shard.ExpiryAfter: now + shard.WallTime(op.Number), shard.ExpiryAt: shard.WallTime(op.Number),
	}[op.Expiry]
	if op.Expiry == shard.ExpiryAfter && op.Number == math.MaxInt64 {
		at = math.MaxInt64
	}
	if t[key] = (row{value, position, at}); op.Expiry >= shard.ExpiryAfter && at <= now {
		delete(t, key)
	}
}

func (t table) run(op shard.Op, position shard.Position) (int64, shard.Failure) {
	old, exists := t[string(op.Key)]
	holds := op.If == shard.Always || op.If == shard.IfExists && exists || op.If == shard.IfVersion && old.version == op.Version
	switch {
	case !holds && !op.Optional:
		return 0, shard.ConditionFailed
	case !holds, !exists && (op.Kind == shard.OpDelete || op.Kind == shard.OpExpire):
		return 0, shard.NoFailure
	case op.Kind == shard.OpExpire && op.Expiry == shard.ExpiryNever && old.expiresAt == 0:
		return 0, shard.NoFailure
	case op.Kind == shard.OpExpire:
		t.store(op, old.value, position)
	case op.Kind == shard.OpPut:
		t.store(op, string(op.Value), position)
	case op.Kind == shard.OpDelete:
		delete(t, string(op.Key))
	case op.Kind == shard.OpDeleteTag:
		t.deleteTag(op.Key)
	case op.Kind == shard.OpIncrement:
		sum := new(big.Int)
		if exists {
			if _, ok := sum.SetString(old.value, 10); !ok || !sum.IsInt64() || sum.String() != old.value {
				return 0, shard.NotAnInteger
			}
		}
		if !sum.Add(sum, big.NewInt(op.Number)).IsInt64() {
			return 0, shard.IntegerOverflow
		}
		t[string(op.Key)] = row{sum.String(), position, old.expiresAt}
		return sum.Int64(), shard.NoFailure
	}
	return 1, shard.NoFailure
}

func (t table) write(ops []shard.Op, position shard.Position) (table, shard.Outcome) {
	after := maps.Clone(t)
	var outcome shard.Outcome
	for i, op := range ops {
		result, failure := after.run(op, position)
		if failure != shard.NoFailure {
			return t, shard.Outcome{Failure: failure, Results: []int64{int64(i)}}
		}
		outcome.Results = append(outcome.Results, result)
	}
	return after, outcome
}

// primary is a log whose end is ahead of its state.
type primary struct {
	state   table
	applied shard.Position
	last    shard.Point
	pending []shard.Entry
	overlay Overlay
}

func (p *primary) lookup(key []byte) shard.Row {
	if r, ok := p.overlay.Lookup(key, p.applied, p.pending); ok {
		return r.Row
	}
	r := p.state[string(key)]
	return shard.Row{Value: []byte(r.value), Version: r.version, ExpiresAt: r.expiresAt}
}

func (p *primary) write(ops ...shard.Op) shard.Outcome {
	effects, outcome := Evaluate(ops, p.lookup, p.last.Position+1, now)
	entry := shard.Draft{Effects: effects}.After(p.last)
	p.last, p.pending = entry.Point, append(p.pending, entry)
	return outcome
}

func (p *primary) apply(count int) {
	for _, entry := range p.pending[:count] {
		for e := range entry.Effects() {
			switch e.Kind {
			case shard.Put:
				p.state[string(e.Key)] = row{string(e.Value), entry.Position, e.ExpiresAt}
			case shard.Delete:
				delete(p.state, string(e.Key))
			case shard.DeleteTag:
				p.state.deleteTag(e.Key)
			}
		}
		p.applied = entry.Position
	}
	p.pending = p.pending[count:]
}

func anyOp(model table) *rapid.Generator[shard.Op] {
	return rapid.Custom(func(t *rapid.T) shard.Op {
		kind := shard.OpKind(rapid.IntRange(int(shard.OpPut), int(shard.OpDeleteTag)).Draw(t, "kind"))
		if kind == shard.OpDeleteTag {
			return shard.Op{Kind: kind, Key: []byte(rapid.SampledFrom([]string{"x", "y"}).Draw(t, "tag"))}
		}
		key := rapid.SampledFrom(keys).Draw(t, "key")
		return shard.Op{
			Kind: kind, Key: []byte(key),
			Value:    []byte(rapid.SampledFrom([]string{"", "7", "-3", "07", "+1", "-0", "word", "9223372036854775807"}).Draw(t, "value")),
			Number:   rapid.SampledFrom([]int64{0, 1, -1, 5000, math.MaxInt64, math.MinInt64}).Draw(t, "number"),
			Expiry:   shard.Expiry(rapid.IntRange(0, int(shard.ExpiryAt)).Draw(t, "expiry")),
			If:       rapid.SampledFrom([]shard.Condition{shard.Always, shard.Always, shard.IfVersion, shard.IfExists}).Draw(t, "if"),
			Version:  rapid.SampledFrom([]shard.Position{0, 1, model[key].version}).Draw(t, "version"),
			Optional: rapid.Bool().Draw(t, "optional"),
		}
	})
}

func TestWritesOverAnOverlayMatchTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, model := &primary{state: table{}}, table{}
		for range rapid.IntRange(1, 100).Draw(t, "writes") {
			ops := rapid.SliceOfN(anyOp(model), 1, 4).Draw(t, "ops")
			var want shard.Outcome
			model, want = model.write(ops, p.last.Position+1)
			if got := p.write(ops...); got.Failure != want.Failure || !slices.Equal(got.Results, want.Results) {
				t.Fatalf("got %v, want %v", got, want)
			}
			p.apply(rapid.IntRange(0, len(p.pending)).Draw(t, "applied"))
		}
		if p.apply(len(p.pending)); !maps.Equal(p.state, model) {
			t.Fatalf("the effects gave %v, want %v", p.state, model)
		}
	})
}

func TestAnOverlayThatIsNeverEmptyStaysSmall(t *testing.T) {
	p := &primary{state: table{}}
	p.write(shard.Op{Kind: shard.OpPut, Key: []byte("first")})
	for i := range int64(5 * spareEntries) {
		fresh := shard.Op{Kind: shard.OpPut, Key: big.NewInt(i).Append(nil, 10)}
		if got := p.write(fresh, shard.Op{Kind: shard.OpIncrement, Key: []byte("n"), Number: 1}); got.Results[1] != i+1 {
			t.Fatalf("increment %d gave %v", i+1, got)
		}
		if p.apply(1); len(p.overlay.rows) > 2*spareEntries {
			t.Fatalf("the overlay holds %d rows", len(p.overlay.rows))
		}
	}
}

func TestAPlainPutLooksNothingUp(t *testing.T) {
	Evaluate([]shard.Op{{Kind: shard.OpPut, Key: []byte("k")}}, func(key []byte) shard.Row {
		t.Errorf("looked up %q", key)
		return shard.Row{}
	}, 1, now)
}

func TestEffectsAreBounded(t *testing.T) {
	large := shard.Row{Value: make([]byte, shard.MaxValueBytes), Version: 1}
	ops := slices.Repeat([]shard.Op{{Kind: shard.OpExpire, Key: []byte("k"), Expiry: shard.ExpiryAfter, Number: 9}}, 10)
	effects, outcome := Evaluate(ops, func([]byte) shard.Row { return large }, 2, now)
	if effects != nil || outcome.Failure != shard.EffectsTooLarge {
		t.Errorf("got %d effects and %v", len(effects), outcome)
	}
}

func TestAnOverlayLetsGoOfLargeValuesOnceApplied(t *testing.T) {
	p := &primary{state: table{}}
	p.write(shard.Op{Kind: shard.OpPut, Key: []byte("first")})
	value := make([]byte, shard.MaxValueBytes)
	for i := range int64(32) {
		p.write(shard.Op{Kind: shard.OpPut, Key: big.NewInt(i).Append(nil, 10), Value: value, If: shard.IfVersion})
		if p.apply(1); len(p.overlay.rows) > 8 {
			t.Fatalf("with one entry pending, the overlay holds %d values of a megabyte", len(p.overlay.rows))
		}
	}
}

func TestAWriteLooksUpABoundedSizeOfValues(t *testing.T) {
	ops := make([]shard.Op, shard.MaxBatchKeys)
	for i := range ops {
		ops[i] = shard.Op{Kind: shard.OpDelete, Key: big.NewInt(int64(i)).Append(nil, 10)}
	}
	large, megabytes := shard.Row{Value: make([]byte, shard.MaxValueBytes), Version: 1}, 0
	_, outcome := Evaluate(ops, func([]byte) shard.Row { megabytes++; return large }, 2, now)
	if outcome.Failure != shard.EffectsTooLarge || megabytes > 100 {
		t.Fatalf("got failure %d after reading %d MB", outcome.Failure, megabytes)
	}
}

// Lookup is a Log that has rows, but no elements and no past.
type Lookup func(key []byte) shard.Row

func (l Lookup) Row(key []byte) shard.Row                      { return l(key) }
func (Lookup) DeletedFrom([]byte, shard.Position) bool         { return false }
func (Lookup) Element(_, _ []byte) ([]byte, bool)              { return nil, false }
func (Lookup) Walk([]byte, shard.Walk, func(_, _ []byte) bool) {}

func Evaluate(ops []shard.Op, lookup Lookup, position shard.Position, now shard.WallTime) ([]shard.Effect, shard.Outcome) {
	return new(Scratch).Evaluate(ops, lookup, position, walltime.Exactly(now))
}
