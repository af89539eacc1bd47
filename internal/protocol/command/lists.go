package command

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// onList is on for a list.
func onList(do func(*Runner, *list) *wire.Refusal) action {
	return func(r *Runner) *wire.Refusal { return r.withList(func(l *list) *wire.Refusal { return do(r, l) }) }
}

// withList runs do on the list of the first key, and saves any change.
func (r *Runner) withList(do func(*list) *wire.Refusal) *wire.Refusal {
	l, bad := r.openList()
	if bad == nil {
		bad = do(l)
		l.save()
	}
	return bad
}

func checkValues(values ...[]byte) *wire.Refusal {
	for _, value := range values {
		if len(value) > shard.MaxValueBytes {
			return errValueSize(len(value))
		}
	}
	return nil
}

func parseSide(word []byte) (direction, *wire.Refusal) {
	if !Is(word, "left") && !Is(word, "right") {
		return forward, ErrSyntax
	}
	return direction(Is(word, "right")), nil
}

// parseSymmetric takes an integer whose negative is one too.
func parseSymmetric(word []byte) (int, *wire.Refusal) {
	switch n, ok := ParseInteger(word); {
	case !ok:
		return 0, ErrNotInteger
	case n == math.MinInt64:
		return 0, invalid("value is out of range, value must between %d and %d", int64(-math.MaxInt64), int64(math.MaxInt64))
	default:
		return int(n), nil
	}
}

// index returns the index from the left that a word names, and whether the list has it.
func (l *list) index(word []byte) (index int, has bool, _ *wire.Refusal) {
	n, ok := ParseInteger(word)
	if !ok {
		return 0, false, ErrNotInteger
	}
	if n < 0 {
		n += int64(l.size)
	}
	return int(n), 0 <= n && n < int64(l.size), nil
}

func pushValues(d direction, creates bool) action {
	return onList(func(r *Runner, l *list) *wire.Refusal {
		if bad := checkValues(r.args...); bad != nil {
			return bad
		}
		if creates || l.size > 0 {
			for _, value := range r.args {
				l.push(d, value)
			}
		}
		r.out.count(l.size)
		return nil
	})
}

func popValues(d direction) action {
	return func(r *Runner) *wire.Refusal {
		if len(r.args) > 1 {
			return ErrArity(r.command.Name)
		}
		count, bad := optionalCount(r.args)
		if bad != nil {
			return bad
		}
		return r.withList(func(l *list) *wire.Refusal {
			existed := l.size > 0
			switch l.pop(d, count); {
			case len(r.args) == 0:
				r.out.firstName(&r.picked)
			case existed:
				r.out.names(&r.picked)
			default:
				r.out.Null('*')
			}
			return nil
		})
	}
}

// popFromFirstList pops from the first of the keys that has values, and replies with its name and with them.
func (r *Runner) popFromFirstList(d direction, count int, values func(*reply, *picks)) *wire.Refusal {
	for _, key := range r.keys {
		l := &r.list
		if bad := l.load(r, key); bad != nil || !r.visit() {
			return bad
		}
		if l.size > 0 {
			l.pop(d, count)
			l.save()
			r.out.Array(2)
			r.out.bulk(shard.NameOf(key))
			values(&r.out, &r.picked)
			return nil
		}
	}
	r.out.Null('*')
	return nil
}

// popManyValues is LMPOP.
func popManyValues(r *Runner) *wire.Refusal {
	d, count, bad := r.parseManyPops("left", "right")
	if bad != nil {
		return bad
	}
	return r.popFromFirstList(d, count, (*reply).names)
}

// popFirstValue is BLPOP or BRPOP.
func popFirstValue(d direction) action {
	return func(r *Runner) *wire.Refusal {
		if bad := r.checkTimeout(); bad != nil {
			return bad
		}
		return r.popFromFirstList(d, 1, (*reply).firstName)
	}
}

// moveValue is LMOVE and its kin. Those that name no sides move from the right to the left.
func moveValue(r *Runner) *wire.Refusal {
	from, to := backward, forward
	var badFrom, badTo *wire.Refusal
	if len(r.args) >= 2 {
		from, badFrom = parseSide(r.args[0])
		to, badTo = parseSide(r.args[1])
	}
	source, bad := r.openList()
	if bad = cmp.Or(badFrom, badTo, r.checkTimeout(), bad); bad != nil {
		return bad
	}
	target := source
	if source.size > 0 && !bytes.Equal(r.keys[0], r.keys[1]) {
		target = new(list)
		if bad := target.load(r, r.keys[1]); bad != nil {
			return bad
		}
	}
	if target == source && source.size == 1 { // The key stays, and with it its lifetime.
		source.pick(0, 1)
		source.changed = true
	} else {
		source.pop(from, 1)
		if target != source {
			source.save()
		}
		for it := range r.picked.all {
			target.push(to, it.name)
		}
	}
	target.save()
	r.out.firstName(&r.picked)
	return nil
}

func getLength(r *Runner, l *list) *wire.Refusal {
	r.out.count(l.size)
	return nil
}

func getValue(r *Runner, l *list) *wire.Refusal {
	index, has, bad := l.index(r.args[0])
	if bad != nil && l.size > 0 {
		return bad
	}
	if has {
		l.pick(index, 1)
	}
	r.out.firstName(&r.picked)
	return nil
}

func setValue(r *Runner, l *list) *wire.Refusal {
	index, has, bad := l.index(r.args[0])
	switch bad = cmp.Or(bad, checkValues(r.args[1])); {
	case l.size == 0:
		return invalid("no such key")
	case bad != nil:
		return bad
	case !has:
		return invalid("index out of range")
	}
	place, found := l.placeOf(index)
	if found {
		l.set(place, r.args[1])
	}
	r.out.OK()
	return nil
}

// onListRange makes an action of a command whose arguments are the first and last index of a range.
func onListRange(do func(r *Runner, l *list, from, count int)) action {
	return func(r *Runner) *wire.Refusal {
		start, startOK := ParseInteger(r.args[0])
		stop, stopOK := ParseInteger(r.args[1])
		if !startOK || !stopOK {
			return ErrNotInteger
		}
		return r.withList(func(l *list) *wire.Refusal {
			size := int64(l.size)
			if start < 0 {
				start = max(start+size, 0)
			}
			if stop < 0 {
				stop += size
			}
			if stop = min(stop, size-1); start > stop {
				start, stop = 0, -1
			}
			do(r, l, int(start), int(stop-start+1))
			return nil
		})
	}
}

func getValues(r *Runner, l *list, from, count int) {
	l.pick(from, count)
	r.out.names(&r.picked)
}

func keepValues(r *Runner, l *list, from, count int) {
	l.keep(from, count)
	r.out.OK()
}

func removeValues(r *Runner) *wire.Refusal {
	most, bad := parseSymmetric(r.args[0])
	if bad != nil {
		return bad
	}
	return r.withList(func(l *list) *wire.Refusal {
		matches := func(value []byte) bool { return bytes.Equal(value, r.args[1]) }
		r.out.count(l.remove(direction(most < 0), cmp.Or(max(most, -most), l.size), matches))
		return nil
	})
}

func insertValue(r *Runner) *wire.Refusal {
	after, pivot, value := Is(r.args[0], "after"), r.args[1], r.args[2]
	if !after && !Is(r.args[0], "before") {
		return ErrSyntax
	}
	return r.withList(func(l *list) *wire.Refusal {
		if bad := checkValues(value); bad != nil {
			return bad
		}
		passed, found := 0, false
		l.each(forward, 0, l.size, func(_ listPlace, value []byte) bool {
			if found = bytes.Equal(value, pivot); !found || after {
				passed++
			}
			return !found
		})
		if found {
			l.insert(passed, value)
		}
		if found || l.size == 0 {
			r.out.count(l.size)
		} else {
			r.out.count(-1)
		}
		return nil
	})
}

// search is the options of LPOS. A count or a length of zero sets no limit.
type search struct {
	rank, count, length int
	counted             bool
}

func parseSearch(words [][]byte) (s search, bad *wire.Refusal) {
	for s.rank, s.count = 1, 1; len(words) > 0 && bad == nil; words = words[2:] {
		var ok bool
		switch {
		case len(words) == 1:
			return s, ErrSyntax
		case Is(words[0], "rank"):
			if s.rank, bad = parseSymmetric(words[1]); bad == nil && s.rank == 0 {
				bad = invalid("RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case Is(words[0], "count"):
			s.counted = true
			if s.count, ok = parseCount(words[1], 0); !ok {
				bad = invalid("COUNT can't be negative")
			}
		case Is(words[0], "maxlen"):
			if s.length, ok = parseCount(words[1], 0); !ok {
				bad = invalid("MAXLEN can't be negative")
			}
		default:
			bad = ErrSyntax
		}
	}
	return s, bad
}

// findValues is LPOS.
func findValues(r *Runner) *wire.Refusal {
	s, bad := parseSearch(r.args[1:])
	if bad != nil {
		return bad
	}
	return r.withList(func(l *list) *wire.Refusal {
		d, toPass, index := direction(s.rank < 0), max(s.rank, -s.rank)-1, 0
		if d == backward {
			index = l.size - 1
		}
		var found []int
		l.each(d, 0, min(cmp.Or(s.length, l.size), l.size), func(_ listPlace, value []byte) bool {
			if bytes.Equal(value, r.args[0]) {
				if toPass--; toPass < 0 && r.hold(item{}) {
					found = append(found, index)
				}
			}
			index += int(d.step())
			return s.count == 0 || len(found) < s.count
		})
		if s.counted {
			r.out.Array(len(found))
		} else if len(found) == 0 {
			r.out.Null('$')
		}
		for _, index := range found {
			r.out.count(index)
		}
		return nil
	})
}

// parsePlaces takes every stride-th word, starting with the first.
func parsePlaces(words [][]byte, stride int) (places []listPlace, _ *wire.Refusal) {
	for i := 0; i < len(words); i += stride {
		n, ok := ParseInteger(words[i])
		if !ok || n < -MaxListPlace || n > MaxListPlace {
			return nil, ErrNotInteger
		}
		places = append(places, listPlace(n))
	}
	return places, nil
}

// deleteValues takes places. With putValues, it lets a live copy of a cluster repeat a list's changes.
func deleteValues(r *Runner, l *list) *wire.Refusal {
	places, bad := parsePlaces(r.args, 1)
	for i := 0; i < len(places) && l.size > 0 && r.visit(); i++ {
		l.delete(places[i])
	}
	l.tighten()
	r.out.count(l.size)
	return bad
}

// putValues takes pairs of a place and a value, as ListMember has them. So restores and imports can store
// the pieces of a list in any order, and any of them twice.
func putValues(r *Runner, l *list) *wire.Refusal {
	if len(r.args)%2 != 0 {
		return ErrArity(r.command.Name)
	}
	places, bad := parsePlaces(r.args, 2)
	if bad = cmp.Or(bad, checkValues(r.args...)); bad != nil {
		return bad
	}
	for i := 0; i < len(places) && r.visit(); i++ {
		l.put(places[i], r.args[2*i+1])
	}
	r.out.count(l.size)
	return nil
}

// scanValues takes a cursor, COUNT and a number, and replies as HSCAN does, with places and values. A cursor
// is 0, or an @ and the place from which to go on.
func scanValues(r *Runner, l *list) *wire.Refusal {
	from, cursor := l.first, []byte("0")
	if digits, resumes := bytes.CutPrefix(r.args[0], []byte("@")); resumes {
		n, _ := ParseInteger(digits)
		from = max(from, listPlace(n))
	}
	count, ok := parseCount(r.args[2], 1)
	if !ok {
		return ErrSyntax
	}
	l.eachFrom(from, func(place listPlace, value []byte) bool {
		member := ListMember(int64(place), value)
		if r.picked.len() == count || r.heldBytes > shard.MaxPageBytes {
			cursor = append([]byte("@"), member.Name...)
			return false
		}
		return r.pick(item{member.Name, value})
	})
	r.out.Array(2)
	r.out.bulk(cursor)
	r.out.pairs(shard.TypeList, &r.picked, false)
	return nil
}
