package command

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands that combine several sets or sorted sets.

type operation uint8

const (
	unite operation = iota
	intersect
	subtract
)

type operand struct {
	*collection
	weight float64
}

// weighted returns what a member adds to a result. That of a plain set has the score 1.
func (o operand) weighted(value []byte) float64 {
	if o.kind == shard.TypeSet {
		return o.weight
	}
	return float64(scoreIn(value) * o.weight) // The conversion forbids fusing this with a sum.
}

func zeroIfNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

type aggregate func(sofar, next float64) float64

func sum(sofar, next float64) float64 { return zeroIfNaN(sofar + next) }

func least(sofar, next float64) float64 {
	if next < sofar {
		return next
	}
	return sofar
}

func greatest(sofar, next float64) float64 { return -least(-sofar, -next) }

// combination is the operands of a command, and its options.
type combination struct {
	runner     *Runner
	operands   []operand
	aggregate  aggregate
	withScores bool
}

func (r *Runner) openAll(keys [][]byte, kinds ...shard.Type) (*combination, *wire.Refusal) {
	m := &combination{runner: r, aggregate: sum}
	for _, key := range keys {
		c, bad := r.openKey(key, kinds...)
		if bad != nil {
			return nil, bad
		}
		if m.operands = append(m.operands, operand{c, 1}); !r.visit() {
			break
		}
	}
	return m, nil
}

// order puts the smallest operand first, where that changes nothing. Sums are rounded in this order in Redis too.
func (m *combination) order(op operation) {
	if op != subtract {
		slices.SortStableFunc(m.operands, func(a, b operand) int { return cmp.Compare(a.size, b.size) })
	}
}

// pickResult picks the members of the result, with their scores if that is a sorted set.
func (m *combination) pickResult(op operation, kind shard.Type) {
	r, room := m.runner, make([]byte, scoreBytes)
	member := func(name []byte, score float64) item {
		if kind == shard.TypeSet {
			return item{name: name}
		}
		binary.BigEndian.PutUint64(room, ordered(score))
		return item{name, room}
	}
	if m.order(op); op != unite {
		m.eachOfFirst(op, func(name []byte, score float64) bool { return r.pick(member(name, score)) })
		return
	}
	index := pickIndex{}
	for _, o := range m.operands {
		o.each(func(it item) bool {
			score := zeroIfNaN(o.weighted(it.value))
			if sofar, seen := r.pickOnce(index, member(it.name, score)); seen && kind == shard.TypeSortedSet {
				binary.BigEndian.PutUint64(sofar.value, ordered(m.aggregate(sofar.score(), score)))
			}
			return !r.Stopped()
		})
	}
}

func (r *Runner) pickSets(op operation, keys [][]byte) *wire.Refusal {
	m, bad := r.openAll(keys, shard.TypeSet)
	if bad == nil {
		m.pickResult(op, shard.TypeSet)
	}
	return bad
}

func combineSets(op operation) action {
	return func(r *Runner) *wire.Refusal {
		bad := r.pickSets(op, r.keys)
		r.out.set(&r.picked)
		return bad
	}
}

func storeSets(op operation) action {
	return func(r *Runner) *wire.Refusal {
		bad := r.pickSets(op, r.keys[1:])
		if bad == nil {
			r.overwrite(shard.TypeSet)
		}
		return bad
	}
}

func (m *combination) parse(words [][]byte, op operation, storing bool) *wire.Refusal {
	for ; len(words) > 0; words = words[1:] {
		switch word := words[0]; {
		case Is(word, "weights") && op != subtract && len(words) > len(m.operands):
			for i := range m.operands {
				weight, ok := m.runner.parseScore(words[1])
				if m.operands[i].weight, words = weight, words[1:]; !ok {
					return invalid("weight value is not a float")
				}
			}
		case Is(word, "aggregate") && op != subtract && len(words) > 1:
			switch words = words[1:]; {
			case Is(words[0], "sum"):
				m.aggregate = sum
			case Is(words[0], "min"):
				m.aggregate = least
			case Is(words[0], "max"):
				m.aggregate = greatest
			default:
				return ErrSyntax
			}
		case Is(word, "withscores") && !storing:
			m.withScores = true
		default:
			return ErrSyntax
		}
	}
	return nil
}

func (r *Runner) pickSortedSets(op operation, keys [][]byte) (withScores bool, _ *wire.Refusal) {
	m, bad := r.openAll(keys, shard.TypeSortedSet, shard.TypeSet)
	if bad == nil {
		bad = m.parse(r.args, op, len(keys) < len(r.keys))
	}
	if bad != nil {
		return false, bad
	}
	if m.pickResult(op, shard.TypeSortedSet); !r.Stopped() {
		r.picked.sort()
	}
	return m.withScores, nil
}

func combineSortedSets(op operation) action {
	return func(r *Runner) *wire.Refusal {
		withScores, bad := r.pickSortedSets(op, r.keys)
		r.out.members(shard.TypeSortedSet, &r.picked, withScores)
		return bad
	}
}

func storeSortedSets(op operation) action {
	return func(r *Runner) *wire.Refusal {
		_, bad := r.pickSortedSets(op, r.keys[1:])
		if bad == nil {
			r.overwrite(shard.TypeSortedSet)
		}
		return bad
	}
}

// countCommon is SINTERCARD and ZINTERCARD.
func countCommon(kinds ...shard.Type) action {
	return func(r *Runner) *wire.Refusal {
		limit, badLimit := parseCommonLimit(r.args)
		m, bad := r.openAll(r.keys, kinds...)
		if kinds[0] == shard.TypeSet { // Redis looks at their mistakes in a different order.
			bad = cmp.Or(badLimit, bad)
		}
		if bad = cmp.Or(bad, badLimit); bad != nil {
			return bad
		}
		count := 0
		m.order(intersect)
		m.eachOfFirst(intersect, func([]byte, float64) bool {
			count++
			return count != limit
		})
		r.out.count(count)
		return nil
	}
}

func parseCommonLimit(words [][]byte) (limit int, _ *wire.Refusal) {
	for ; len(words) > 0; words = words[2:] {
		if len(words) < 2 || !Is(words[0], "limit") {
			return 0, ErrSyntax
		}
		var ok bool
		if limit, ok = parseCount(words[1], 0); !ok {
			return 0, invalid("LIMIT can't be negative")
		}
	}
	return limit, nil
}
