package command

import (
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// appendToString is APPEND. It logs the whole value.
func appendToString(r *Runner) *wire.Refusal {
	row := r.source.Row(r.keys[0])
	size := len(row.Value) + len(r.args[0])
	switch {
	case row.Type != shard.TypeString:
		return wire.ErrWrongType
	case size > shard.MaxValueBytes:
		return errValueSize(size)
	case row.Exists() && size == len(row.Value):
	case r.spend(size / BytesPerVisit):
		r.store.Apply(shard.Effect{Kind: shard.Put, Key: r.keys[0], Value: slices.Concat(row.Value, r.args[0]), ExpiresAt: row.ExpiresAt})
	}
	r.out.count(size)
	return nil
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
}

func (o setOptions) hasFlags() bool { return o.nx || o.xx || o.get }

func parseSetOptions(words [][]byte) (o setOptions, _ *wire.Refusal) {
	for len(words) > 0 {
		taken := 1
		switch word := words[0]; {
		case Is(word, "get"):
			o.get = true
		case Is(word, "nx") && !o.xx:
			o.nx = true
		case Is(word, "xx") && !o.nx:
			o.xx = true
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
	if options.get {
		return returningOldValue(c, *op), bad
	}
	return Plan{Ops: ops, Reply: replyStored}, bad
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
