package command

import (
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// reply words a command's answer as Redis does.
type reply struct {
	buf     []byte
	dialect shard.Dialect
}

func (o *reply) header(kind byte, n int64) {
	switch {
	case uint64(n) < 10:
		o.buf = append(o.buf, kind, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		o.buf = append(o.buf, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	default:
		o.buf = append(strconv.AppendInt(append(o.buf, kind), n, 10), '\r', '\n')
	}
}

func (o *reply) ok()             { o.buf = append(o.buf, "+OK\r\n"...) }
func (o *reply) integer(n int64) { o.header(':', n) }
func (o *reply) count(n int)     { o.header(':', int64(n)) }
func (o *reply) array(n int)     { o.header('*', int64(n)) }

func (o *reply) truth(is bool) {
	if is {
		o.count(1)
	} else {
		o.count(0)
	}
}

func (o *reply) bulk(b []byte) {
	const framing = 64 // With room for a score behind it.
	o.buf = doubled(o.buf, len(b)+framing)
	o.header('$', int64(len(b)))
	o.buf = append(append(o.buf, b...), '\r', '\n')
}

// null writes "no string" for the kind '$', and "no array" for '*'.
func (o *reply) null(kind byte) {
	if o.dialect == shard.RESP3 {
		o.buf = append(o.buf, "_\r\n"...)
	} else {
		o.header(kind, -1)
	}
}

func (o *reply) score(score float64) {
	if o.dialect == shard.RESP3 {
		o.buf = append(AppendScore(append(o.buf, ','), score), '\r', '\n')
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
		o.null('$')
	case kind == shard.TypeSortedSet:
		o.score(scoreIn(value))
	default:
		o.bulk(value)
	}
}

// set writes the members' names as a set, which RESP2 spells as an array.
func (o *reply) set(items *picks) {
	start := len(o.buf)
	if o.names(items); o.dialect == shard.RESP3 {
		o.buf[start] = '~'
	}
}

func (o *reply) names(items *picks) {
	o.array(items.len())
	for it := range items.all {
		o.bulk(it.name)
	}
}

// members writes names, and if asked their values. RESP3 then has an array for each pair.
func (o *reply) members(kind shard.Type, items *picks, withValues bool) {
	if withValues {
		o.pairs(kind, items, o.dialect == shard.RESP3)
	} else {
		o.names(items)
	}
}

func (o *reply) pairs(kind shard.Type, items *picks, nested bool) {
	if nested {
		o.array(items.len())
	} else {
		o.array(2 * items.len())
	}
	for it := range items.all {
		if nested {
			o.array(2)
		}
		o.bulk(it.name)
		o.value(kind, it.value, true)
	}
}

// mapOf starts a map, which RESP2 spells as a flat array.
func (o *reply) mapOf(pairs int) {
	if o.dialect == shard.RESP3 {
		o.header('%', int64(pairs))
	} else {
		o.array(2 * pairs)
	}
}
