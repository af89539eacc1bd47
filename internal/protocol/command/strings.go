package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// appendToString is APPEND. It logs the whole value.
func appendToString(r *Runner) *wire.Refusal {
	row, bad := r.openString()
	size := len(row.Value) + len(r.args[0])
	switch {
	case bad != nil:
		return bad
	case size > shard.MaxValueBytes:
		return errValueSize(size)
	case !row.Exists() || size > len(row.Value):
		r.changeString(row, slices.Concat(row.Value, r.args[0]))
	}
	r.out.count(size)
	return nil
}

func incrementByFloat(r *Runner) *wire.Refusal {
	row, bad := r.openString()
	if bad != nil {
		return bad
	}
	if !row.Exists() {
		row.Value = []byte("0")
	}
	sum, isOld := r.parseLongDouble(row.Value)
	amount, isAmount := r.parseLongDouble(r.args[0])
	if !isOld || !isAmount {
		return errNotFloat
	}
	text, bad := r.addLongDoubles(sum, amount)
	if bad == nil {
		r.changeString(row, text)
	}
	return bad
}

func deleteIfEqual(r *Runner) *wire.Refusal {
	row, bad := r.openString()
	equal := bad == nil && row.Exists() && bytes.Equal(row.Value, r.args[0])
	if equal {
		Delete(r.keys[0], false, r.store.Apply)
	}
	r.out.truth(equal)
	return bad
}

func setAllIfAbsent(r *Runner) *wire.Refusal {
	if slices.ContainsFunc(r.keys, func(key []byte) bool { return !r.visit() || r.source.Row(key).Exists() }) {
		r.out.truth(false)
		return nil
	}
	plan, _ := planMSet(Call{r.command, r.keys, r.args})
	plan.Reply = func(o *Writer, _ Found) { o.Integer(1) }
	return r.carryOut(plan)
}

func replyValue(o *Writer, f Found) { o.StringValue(&f.Rows[0]) }

func replyValues(o *Writer, f Found) {
	o.Array(len(f.Rows))
	for i := range f.Rows {
		o.Value(&f.Rows[i])
	}
}

func replyLength(o *Writer, f Found) {
	if row := &f.Rows[0]; row.Type != shard.TypeString {
		o.Failure(wire.ErrWrongType.Error())
	} else {
		o.Integer(int64(len(row.Value)))
	}
}

func replyStored(o *Writer, f Found) {
	if f.Results[0] == 1 {
		o.OK()
	} else {
		o.Null('$')
	}
}

// setOptions are the words after SET's value, or after GETEX's key.
type setOptions struct {
	nx, xx, get bool
	lifetime    Lifetime
	equals      []byte // Nil without IFEQ.
}

func (o setOptions) hasFlags() bool { return o.nx || o.xx || o.get || o.equals != nil }

func parseSetOptions(words [][]byte) (o setOptions, _ *wire.Refusal) {
	for len(words) > 0 {
		taken := 1
		switch word := words[0]; {
		case Is(word, "get"):
			o.get = true
		case Is(word, "nx") && !o.xx && o.equals == nil:
			o.nx = true
		case Is(word, "xx") && !o.nx && o.equals == nil:
			o.xx = true
		case isIfEqual(word) && len(words) > 1 && !o.nx && !o.xx && o.equals == nil:
			o.equals, taken = append([]byte{}, words[1]...), 2
		default:
			earlier := o.lifetime.option
			o.lifetime, taken = ParseLifetime(words)
			if taken == 0 || earlier != nil && earlier != o.lifetime.option {
				return o, ErrSyntax
			}
		}
		words = words[taken:]
	}
	return o, nil
}

func isIfEqual(word []byte) bool { return Is(word, "ifeq") }

func put(key, value []byte) shard.Op { return shard.Op{Kind: shard.OpPut, Key: key, Value: value} }

func planSet(c Call) (Plan, *wire.Refusal) {
	ops := []shard.Op{{Kind: shard.OpPut, Key: c.Keys[0], Value: c.Arguments[0]}}
	if len(c.Arguments) == 1 {
		return Plan{Ops: ops, Reply: replyOK}, nil
	}
	op := &ops[0]
	options, bad := parseSetOptions(c.Arguments[1:])
	if bad != nil || !options.lifetime.Suits(op.Kind) {
		return Plan{}, ErrSyntax
	}
	if options.nx {
		op.If, op.Optional = shard.IfVersion, true
	} else if options.xx {
		op.If, op.Optional = shard.IfExists, true
	}
	bad = options.lifetime.Apply(op, c.Name)
	plan := Plan{Ops: ops, Reply: replyStored}
	if options.get {
		plan = returningOldValue(c, *op)
	}
	plan.equals = options.equals
	return plan, bad
}

// returningOldValue plans a command that replies as GET would, and then has an op unless that reply is an error.
func returningOldValue(c Call, op shard.Op) Plan {
	switch op.If {
	case shard.Always:
		op.If = shard.IfNoCollection
	case shard.IfExists:
		op.If = shard.IfString
	default: // The key must be absent.
	}
	op.Optional = true
	return Plan{Reads: c.Keys, Ops: []shard.Op{op}, Reply: replyValue}
}

func planSetNX(c Call) (Plan, *wire.Refusal) {
	op := put(c.Keys[0], c.Arguments[0])
	op.If, op.Optional = shard.IfVersion, true
	return Plan{Ops: []shard.Op{op}, Reply: ReplySum}, nil
}

func planSetEX(scale timeScale) planner {
	return func(c Call) (Plan, *wire.Refusal) {
		op := put(c.Keys[0], c.Arguments[1])
		bad := scale.applyPositive(&op, c.Arguments[0], c.Name)
		return Plan{Ops: []shard.Op{op}, Reply: replyOK}, bad
	}
}

func planGetSet(c Call) (Plan, *wire.Refusal) {
	return returningOldValue(c, put(c.Keys[0], c.Arguments[0])), nil
}

func planGetDel(c Call) (Plan, *wire.Refusal) {
	return returningOldValue(c, shard.Op{Kind: shard.OpDelete, Key: c.Keys[0]}), nil
}

func planGetEX(c Call) (Plan, *wire.Refusal) {
	if len(c.Arguments) == 0 {
		return Plan{Reads: c.Keys, Reply: replyValue}, nil
	}
	op := shard.Op{Kind: shard.OpExpire, Key: c.Keys[0]}
	options, bad := parseSetOptions(c.Arguments)
	if bad != nil || options.hasFlags() || !options.lifetime.Suits(op.Kind) {
		return Plan{}, ErrSyntax
	}
	bad = options.lifetime.Apply(&op, c.Name)
	return returningOldValue(c, op), bad
}

func planMSet(c Call) (Plan, *wire.Refusal) {
	ops := make([]shard.Op, len(c.Keys))
	for i, key := range c.Keys {
		ops[i] = put(key, c.Arguments[i])
	}
	return Plan{Ops: ops, Reply: replyOK}, nil
}

// planIncrement plans INCR and INCRBY for the sign 1, and DECR and DECRBY for -1.
func planIncrement(sign int64) planner {
	return func(c Call) (Plan, *wire.Refusal) {
		amount, ok := int64(1), true
		if len(c.Arguments) > 0 {
			amount, ok = ParseInteger(c.Arguments[0])
		}
		switch {
		case !ok:
			return Plan{}, ErrNotInteger
		case sign < 0 && amount == math.MinInt64:
			return Plan{}, invalid("decrement would overflow")
		}
		return Plan{Ops: []shard.Op{{Kind: shard.OpIncrement, Key: c.Keys[0], Number: sign * amount}}, Reply: ReplySum}, nil
	}
}
