package resp

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// planner turns a command's words into a step. It may keep the words.
type planner func(args) (step, *wire.Refusal)

// reading plans a command that reads every key it is given.
func reading(reply func(*output, *result)) planner {
	return func(a args) (step, *wire.Refusal) { return step{keys: a[1:], reply: reply}, nil }
}

// looking is reading for a command that shows no value.
func looking(reply func(*output, *result)) planner {
	return func(a args) (step, *wire.Refusal) { return step{keys: a[1:], needsNoValues: true, reply: reply}, nil }
}

func replyValues(o *output, r *result) {
	o.array(len(r.rows))
	for i := range r.rows {
		o.value(&r.rows[i])
	}
}

func replyCount(o *output, r *result) {
	var n int64
	for _, row := range r.rows {
		if row.Exists() {
			n++
		}
	}
	o.integer(n)
}

func replyLength(o *output, r *result) {
	if o.isString(&r.rows[0]) {
		o.integer(int64(len(r.rows[0].Value)))
	}
}

func replyType(o *output, r *result) {
	if r.rows[0].Exists() {
		o.status(r.rows[0].Type.String())
	} else {
		o.status("none")
	}
}

// setOptions are the words after SET's value, or after GETEX's key.
type setOptions struct {
	condition string // "nx", "xx" or empty.
	lifetime  string // "keepttl", "persist", a key of timeScales, or empty.
	amount    []byte
	get       bool
}

func parseSetOptions(words args) (setOptions, *wire.Refusal) {
	var o setOptions
	for i := 0; i < len(words); i++ {
		word := keyword(words[i])
		_, timed := timeScales[word]
		switch {
		case word == "get":
			o.get = true
		case (word == "nx" || word == "xx") && (o.condition == "" || o.condition == word):
			o.condition = word
		case o.lifetime != "" && o.lifetime != word:
			return o, errSyntax
		case word == "keepttl" || word == "persist":
			o.lifetime = word
		case timed && i+1 < len(words):
			i++
			o.lifetime, o.amount = word, words[i]
		default:
			return o, errSyntax
		}
	}
	return o, nil
}

// apply gives op the options' condition and lifetime.
func (o setOptions) apply(op *shard.Op, command []byte) *wire.Refusal {
	switch o.condition {
	case "nx":
		op.If, op.Optional = shard.IfVersion, true
	case "xx":
		op.If, op.Optional = shard.IfExists, true
	}
	if o.lifetime == "keepttl" {
		op.Expiry = shard.ExpiryKeep
	}
	if scale, timed := timeScales[o.lifetime]; timed {
		return scale.applyPositive(op, o.amount, command)
	}
	return nil
}

func put(key, value []byte) []shard.Op {
	return []shard.Op{{Kind: shard.OpPut, Key: key, Value: value}}
}

func planSet(a args) (step, *wire.Refusal) {
	options, bad := parseSetOptions(a[3:])
	if bad != nil || options.lifetime == "persist" {
		return step{}, errSyntax
	}
	s := step{ops: put(a[1], a[2]), reply: replyStored}
	if bad = options.apply(&s.ops[0], a[0]); options.get {
		s.keys, s.reply = a[1:2], replyValue
		s = s.onlyOnString()
	}
	return s, bad
}

func replyStored(o *output, r *result) {
	if r.numbers[0] == 1 {
		o.ok()
	} else {
		o.null('$')
	}
}

func planSetNX(a args) (step, *wire.Refusal) {
	s := step{ops: put(a[1], a[2]), reply: replySum}
	return s, setOptions{condition: "nx"}.apply(&s.ops[0], a[0])
}

func planSetEX(scale timeScale) planner {
	return func(a args) (step, *wire.Refusal) {
		s := step{ops: put(a[1], a[3]), reply: replyOK}
		return s, scale.applyPositive(&s.ops[0], a[2], a[0])
	}
}

func planGetSet(a args) (step, *wire.Refusal) {
	return step{keys: a[1:2], ops: put(a[1], a[2]), reply: replyValue}.onlyOnString(), nil
}

func planGetDel(a args) (step, *wire.Refusal) {
	return step{keys: a[1:2], ops: []shard.Op{{Kind: shard.OpDelete, Key: a[1]}}, reply: replyValue}.onlyOnString(), nil
}

func planGetEX(a args) (step, *wire.Refusal) {
	options, bad := parseSetOptions(a[2:])
	if bad != nil || options.get || options.condition != "" || options.lifetime == "keepttl" {
		return step{}, errSyntax
	}
	s := step{keys: a[1:2], reply: replyValue}
	if options.lifetime == "" {
		return s, nil
	}
	s.ops = []shard.Op{{Kind: shard.OpExpire, Key: a[1]}}
	bad = options.apply(&s.ops[0], a[0])
	return s.onlyOnString(), bad
}

func planMSet(a args) (step, *wire.Refusal) {
	if len(a)%2 == 0 {
		return step{}, errArity("mset")
	}
	s := step{reply: replyOK}
	for i := 1; i < len(a); i += 2 {
		s.ops = append(s.ops, put(a[i], a[i+1])...)
	}
	return s, nil
}

func planDel(a args) (step, *wire.Refusal) {
	s := step{reply: replySum}
	for _, key := range a[1:] {
		s.ops = append(s.ops, shard.Op{Kind: shard.OpDelete, Key: key})
	}
	return s, nil
}

// planIncrement plans INCR and INCRBY for the sign 1, and DECR and DECRBY for -1.
func planIncrement(sign int64) planner {
	return func(a args) (step, *wire.Refusal) {
		amount, ok := int64(1), true
		if len(a) > 2 {
			amount, ok = parseInt(a[2])
		}
		switch {
		case !ok:
			return step{}, errNotInteger
		case sign < 0 && amount == math.MinInt64:
			return step{}, invalid("decrement would overflow")
		}
		return step{ops: []shard.Op{{Kind: shard.OpIncrement, Key: a[1], Number: sign * amount}}, reply: replySum}, nil
	}
}
