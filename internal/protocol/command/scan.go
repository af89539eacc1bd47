package command

import (
	"math"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A cursor is the least nameHash that has yet to be returned. So it holds on any node, and for any time.

const (
	defaultScanCount = 10
	// maxPageSteps of matching end a page, so that a slow pattern gets short pages and no refusal. A usual one takes a step or two for each byte.
	maxPageSteps = 8 * shard.MaxPageBytes
)

type scanOptions struct {
	pattern   []byte // Nil matches all.
	count     int
	onlyNames bool
}

func parseScanOptions(kind shard.Type, words [][]byte) (scanOptions, *wire.Refusal) {
	o := scanOptions{count: defaultScanCount, onlyNames: kind == shard.TypeSet}
	for ; len(words) > 0; words = words[1:] {
		switch word := words[0]; {
		case Is(word, "count") && len(words) > 1:
			n, ok := ParseInteger(words[1])
			if !ok {
				return o, ErrNotInteger
			} else if n < 1 {
				return o, ErrSyntax
			}
			o.count, words = int(min(n, shard.MaxPageRows)), words[1:]
		case Is(word, "match") && len(words) > 1:
			if o.pattern, words = words[1], words[1:]; string(o.pattern) == "*" {
				o.pattern = nil
			}
		case Is(word, "novalues") && kind != shard.TypeHash:
			return o, invalid("NOVALUES option can only be used in HSCAN")
		case Is(word, "noscores") && kind != shard.TypeSortedSet:
			return o, invalid("NOSCORES option can only be used in ZSCAN")
		case Is(word, "novalues") || Is(word, "noscores"):
			o.onlyNames = true
		default:
			return o, ErrSyntax
		}
	}
	return o, nil
}

func scan(kind shard.Type) action {
	return func(r *Runner) *wire.Refusal {
		cursor, err := strconv.ParseUint(string(r.args[0]), 10, 64)
		if err != nil {
			return invalid("invalid cursor")
		}
		c, bad := r.open(kind)
		var o scanOptions
		if c.size > 0 {
			o, bad = parseScanOptions(kind, r.args[1:])
		}
		if bad != nil {
			return bad
		}
		next := c.pickPage(nameHash(min(cursor, math.MaxUint32)), o)
		r.out.Array(2)
		r.out.bulk(strconv.AppendUint(nil, uint64(next), 10))
		r.out.Dialect = shard.RESP2 // The list is flat, and its scores are text.
		r.out.members(kind, &r.picked, !o.onlyNames)
		return nil
	}
}

// cursorOf returns the cursor just before a member, whether or not that has a lifetime.
func cursorOf(name []byte) nameHash { return hashOf(name) &^ timedBit }

// pickPage ends only between two cursors. It returns the next, or zero at the end.
func (c *collection) pickPage(from nameHash, o scanOptions) (next nameHash) {
	var last []byte
	seen, bytes, steps := 0, 0, 0
	c.eachFrom(from, o.count+1, func(it item) bool {
		if !c.large && hashOf(it.name) < from { // It has replaced a large one during the scan.
			return true
		}
		if c.large && (seen >= o.count || bytes >= shard.MaxPageBytes || steps >= maxPageSteps) && cursorOf(it.name) != cursorOf(last) {
			next = cursorOf(it.name)
			return false
		}
		last, seen, bytes = it.name, seen+1, bytes+len(it.name)+len(it.value)
		if o.pattern != nil {
			fits, spent := c.runner.match(o.pattern, it.name)
			if steps += spent; !fits {
				return true
			}
		}
		return c.runner.pick(it.only(!o.onlyNames))
	})
	return next
}
