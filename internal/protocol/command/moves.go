package command

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has RENAME and COPY. An element's key holds its owner's, so they write every element of a large collection anew.

// duplicate replaces the second key with the first, whose row exists.
func (r *Runner) duplicate(row, replaced shard.Row) {
	from, to := r.keys[0], r.keys[1]
	if replaced.Exists() {
		Delete(to, replaced.Type.IsLarge(), r.store.Apply)
	}
	if row.Type.IsLarge() {
		effects := []shard.Effect{Clear(to)}
		for _, prefix := range elementPrefixes(row.Type &^ shard.Large) {
			r.source.Walk(from, shard.Walk{Prefix: prefix, Expect: Size(row)}, func(name, value []byte) bool {
				key := shard.AppendElementKey(nil, to, name)
				effects = append(effects, shard.Effect{Kind: shard.PutElement, Key: key, Value: bytes.Clone(value)})
				return r.visit() && r.hold(item{key, value})
			})
		}
		for _, effect := range effects {
			r.store.Apply(effect)
		}
	}
	if r.spend(len(row.Value) / BytesPerVisit) {
		r.store.Apply(shard.Effect{Kind: shard.Put, Key: to, Type: row.Type, Value: bytes.Clone(row.Value), ExpiresAt: row.ExpiresAt})
	}
}

// move reports whether it has moved the first key to the second.
func (r *Runner) move(replaces bool) (moved bool, _ *wire.Refusal) {
	row, replaced := r.source.Row(r.keys[0]), r.source.Row(r.keys[1])
	switch {
	case !row.Exists():
		return false, invalid("no such key")
	case bytes.Equal(r.keys[0], r.keys[1]), replaced.Exists() && !replaces:
		return false, nil
	}
	r.duplicate(row, replaced)
	Delete(r.keys[0], row.Type.IsLarge(), r.store.Apply)
	return true, nil
}

func rename(r *Runner) *wire.Refusal {
	_, bad := r.move(true)
	r.out.OK()
	return bad
}

func renameIfFree(r *Runner) *wire.Refusal {
	moved, bad := r.move(false)
	r.out.truth(moved)
	return bad
}

func copyKey(r *Runner) *wire.Refusal {
	replaces := false
	for rest := r.args; len(rest) > 0; rest = rest[1:] {
		switch {
		case Is(rest[0], "replace"):
			replaces = true
		case Is(rest[0], "db") && len(rest) > 1:
			rest = rest[1:]
			if n, ok := ParseInteger(rest[0]); !ok {
				return ErrNotInteger
			} else if n != int64(shard.DatabaseOf(r.keys[0])) {
				return invalid("COPY stays within one database, since another may lie in another shard")
			}
		default:
			return ErrSyntax
		}
	}
	if bytes.Equal(r.keys[0], r.keys[1]) {
		return invalid("source and destination objects are the same")
	}
	row, replaced := r.source.Row(r.keys[0]), r.source.Row(r.keys[1])
	copies := row.Exists() && (replaces || !replaced.Exists())
	if copies {
		r.duplicate(row, replaced)
	}
	r.out.truth(copies)
	return nil
}
