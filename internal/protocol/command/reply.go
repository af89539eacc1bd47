package command

import "github.com/cascade-kv/cascade/internal/shard"

// reply adds to a Writer the forms that members and scores take.
type reply struct{ Writer }

func (o *reply) count(n int) { o.Integer(int64(n)) }

func (o *reply) truth(is bool) {
	if is {
		o.count(1)
	} else {
		o.count(0)
	}
}

// bulk is Bulk for a reply that may have many.
func (o *reply) bulk(b []byte) {
	const framing = 64 // With room for a score behind it.
	o.Buf = doubled(o.Buf, len(b)+framing)
	o.Bulk(b)
}

func (o *reply) score(score float64) {
	if o.Dialect == shard.RESP3 {
		o.Buf = append(AppendScore(append(o.Buf, ','), score), '\r', '\n')
	} else {
		o.scoreAsText(score)
	}
}

func (o *reply) scoreAsText(score float64) {
	var room [32]byte
	o.bulk(AppendScore(room[:0], score))
}

// value writes what a member of some type holds.
func (o *reply) value(kind shard.Type, value []byte, found bool) {
	switch {
	case kind == shard.TypeSet:
		o.truth(found)
	case !found:
		o.Null('$')
	case kind == shard.TypeSortedSet:
		o.score(scoreIn(value))
	default:
		o.bulk(value)
	}
}

// set writes the members' names as a set, which RESP2 spells as an array.
func (o *reply) set(items *picks) {
	start := len(o.Buf)
	if o.names(items); o.Dialect == shard.RESP3 {
		o.Buf[start] = '~'
	}
}

func (o *reply) names(items *picks) {
	o.Array(items.len())
	for it := range items.all {
		o.bulk(it.name)
	}
}

// firstName writes that of the first member, or "no string".
func (o *reply) firstName(items *picks) {
	if items.len() == 0 {
		o.Null('$')
	} else {
		o.bulk(items.at(0).name)
	}
}

// members writes names, and if asked their values. RESP3 then has an array for each pair.
func (o *reply) members(kind shard.Type, items *picks, withValues bool) {
	if withValues {
		o.pairs(kind, items, o.Dialect == shard.RESP3)
	} else {
		o.names(items)
	}
}

func (o *reply) pairs(kind shard.Type, items *picks, nested bool) {
	if nested {
		o.Array(items.len())
	} else {
		o.Array(2 * items.len())
	}
	for it := range items.all {
		if nested {
			o.Array(2)
		}
		o.bulk(it.name)
		o.value(kind, it.value, true)
	}
}
