package command

import (
	"cmp"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands on keys of any type.

func replyCount(o *Writer, f Found) {
	var n int64
	for i := range f.Rows {
		if f.Rows[i].Exists() {
			n++
		}
	}
	o.Integer(n)
}

func replyType(o *Writer, f Found) {
	if row := &f.Rows[0]; row.Exists() {
		o.Status(row.Type.String())
	} else {
		o.Status("none")
	}
}

// measureKey is MEMORY USAGE. It replies with the bytes that a key has in the state, before compression. Those of a
// large collection are worked out from its first members, which lie in the order of their hashes.
func measureKey(r *Runner) *wire.Refusal {
	const usualSamples, overheadBytes = 5, 16
	samples, ok := usualSamples, len(r.args) == 0
	if len(r.args) == 2 && Is(r.args[0], "samples") {
		samples, ok = parseCount(r.args[1], 0)
	}
	if !ok {
		return ErrSyntax
	}
	key := r.keys[0]
	row := r.source.Row(key)
	if !row.Exists() {
		r.out.Null('$')
		return nil
	}
	bytes := len(key) + len(row.Value) + overheadBytes
	if row.Type.IsLarge() {
		members := Size(row)
		samples = min(cmp.Or(samples, members), members)
		for _, prefix := range elementPrefixes(row.Type &^ shard.Large) {
			seen, sampled := 0, 0
			r.source.Walk(key, shard.Walk{Prefix: prefix, Expect: samples}, func(name, value []byte) bool {
				seen, sampled = seen+1, sampled+len(key)+len(name)+len(value)+overheadBytes
				return r.spend(visitsOf(name)+len(value)/BytesPerVisit) && seen < samples
			})
			bytes += sampled * members / max(seen, 1)
		}
	}
	r.out.count(bytes)
	return nil
}

func planDel(c Call) (Plan, *wire.Refusal) {
	ops := make([]shard.Op, len(c.Keys))
	for i, key := range c.Keys {
		ops[i] = shard.Op{Kind: shard.OpDelete, Key: key}
	}
	return Plan{Ops: ops, Reply: ReplySum}, nil
}

// parseExpireCondition takes EXPIRE's options, which concern the key's present expiry.
func parseExpireCondition(words [][]byte) (shard.Condition, *wire.Refusal) {
	var nx, xx, gt, lt bool
	for _, word := range words {
		switch {
		case Is(word, "nx"):
			nx = true
		case Is(word, "xx"):
			xx = true
		case Is(word, "gt"):
			gt = true
		case Is(word, "lt"):
			lt = true
		default:
			return 0, invalid("Unsupported option %.*s", MaxQuotedBytes, word)
		}
	}
	switch {
	case nx && (xx || gt || lt):
		return 0, invalid("NX and XX, GT or LT options at the same time are not compatible")
	case gt && lt:
		return 0, invalid("GT and LT options at the same time are not compatible")
	case nx:
		return shard.IfPersistent, nil
	case gt:
		return shard.IfExtends, nil
	case lt && xx:
		return shard.IfShortensExpiring, nil
	case lt:
		return shard.IfShortens, nil
	case xx:
		return shard.IfExpiring, nil
	}
	return shard.Always, nil
}

func planExpire(scale timeScale) planner {
	return func(c Call) (Plan, *wire.Refusal) {
		condition, bad := parseExpireCondition(c.Arguments[1:])
		if bad != nil {
			return Plan{}, bad
		}
		op := shard.Op{Kind: shard.OpExpire, Key: c.Keys[0], If: condition, Optional: condition != shard.Always}
		bad = scale.apply(&op, c.Arguments[0], c.Name)
		if op.Number <= 0 && condition == shard.Always { // A full disk still takes a delete.
			op = shard.Op{Kind: shard.OpDelete, Key: op.Key}
		}
		return Plan{Ops: []shard.Op{op}, Reply: ReplySum}, bad
	}
}

func planPersist(c Call) (Plan, *wire.Refusal) {
	return Plan{Ops: []shard.Op{{Kind: shard.OpExpire, Key: c.Keys[0], Expiry: shard.ExpiryNever}}, Reply: ReplySum}, nil
}

// planTTL plans TTL and its kin.
func planTTL(scale timeScale) planner {
	reply := func(o *Writer, f Found) {
		switch row := &f.Rows[0]; {
		case !row.Exists():
			o.Integer(-2)
		case row.ExpiresAt == 0:
			o.Integer(-1)
		default:
			at := row.ExpiresAt
			if scale.expiry == shard.ExpiryAfter {
				at = max(0, at-f.Now)
			}
			o.Integer(scale.nearest(at))
		}
	}
	return func(c Call) (Plan, *wire.Refusal) {
		return Plan{Reads: c.Keys, SkipValues: true, Reply: reply, Timed: scale.expiry == shard.ExpiryAfter}, nil
	}
}
