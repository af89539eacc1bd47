package command

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the stored form of a list, which can never change. Each value has a place, and the places order the list.
//
//	small head = count first value:bytes...
//	large head = count first span
//	element    = 'l' place:8
//
// A push takes the place beside an end, and the head knows both ends. So nothing passes the deleted elements that a
// queue leaves behind it. A removal from the middle of a large list leaves a gap, and moves no other value. Without
// gaps an index gives its place at once, and with them it is counted from the nearer end. See journal/lists.md.
const (
	listMark   = 'l'
	placeBytes = 8
)

var listPrefix = []byte{listMark}

// listPlace is where a value lies in its list.
type listPlace int64

// MaxListPlace bounds a list's places in both directions, for writes and restores alike. Pushes alone never get there.
// A write that would pass it, after an import or cs.lput, is too large. Release f1b2a065 could store places just beyond half of it.
const MaxListPlace = 1 << 54

func (p listPlace) appendName(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(append(dst, listMark), uint64(p)^signBit)
}

func placeIn(name []byte) listPlace { return listPlace(binary.BigEndian.Uint64(name[1:]) ^ signBit) }

func isListElement(name []byte) bool { return len(name) == 1+placeBytes && name[0] == listMark }

// ListMember returns a value of a list as feeds and backups show it. Its name is its place, in decimal.
func ListMember(place int64, value []byte) Member {
	return Member{Name: strconv.AppendInt(nil, place, 10), Value: value}
}

// step returns what leads from a place to the next one in a direction.
func (d direction) step() listPlace {
	if d == backward {
		return -1
	}
	return 1
}

// list is the values of one key, small or large. An absent key is an empty one.
// A direction stands for the end at which it starts, so forward is the left.
type list struct {
	runner    *Runner
	key       []byte
	expiresAt shard.WallTime
	size      int
	large     bool
	changed   bool

	first, last listPlace // No value lies outside them. A small list has one at each place between.
	values      [][]byte  // Of a small one.
	smallBytes  int       // Their share of the head.
}

// openList returns the list of the command's first key.
func (r *Runner) openList() (*list, *wire.Refusal) { return &r.list, r.list.load(r, r.keys[0]) }

func (l *list) load(r *Runner, key []byte) *wire.Refusal {
	row := r.source.Row(key)
	l.reset()
	l.runner, l.key = r, key
	switch {
	case !row.Exists():
		return nil
	case row.Type&^shard.Large != shard.TypeList:
		return wire.ErrWrongType
	}
	l.parse(row)
	return nil
}

// reset makes the list empty, and keeps only the room for values.
func (l *list) reset() {
	clear(l.values)
	*l = list{values: l.values[:0], last: -1}
}

func (l *list) parse(head shard.Row) {
	size, rest := cutCount(head.Value)
	first, n := binary.Varint(rest)
	rest = rest[max(n, 0):]
	l.size, l.first, l.large, l.expiresAt = size, listPlace(first), head.Type.IsLarge(), head.ExpiresAt
	if l.large {
		span, _ := cutCount(rest)
		l.last = l.first + listPlace(span) - 1
		return
	}
	l.last, l.smallBytes = l.first+listPlace(size)-1, len(rest)
	for range size {
		var value []byte
		value, rest = cutBytes(rest)
		l.values = append(l.values, value)
	}
}

// save logs the head, if anything has changed. It comes before any change to another key.
func (l *list) save() {
	if !l.changed {
		return
	}
	r := l.runner
	if l.size == 0 {
		Delete(l.key, l.large, r.store.Apply)
		return
	}
	if l.first < -MaxListPlace || l.last > MaxListPlace {
		r.Stop()
		return
	}
	head := shard.Effect{Kind: shard.Put, Key: l.key, Type: shard.TypeList, ExpiresAt: l.expiresAt}
	head.Value = binary.AppendUvarint(r.room(l.smallBytes+3*binary.MaxVarintLen64), uint64(l.size))
	head.Value = binary.AppendVarint(head.Value, int64(l.first))
	if l.large {
		head.Type |= shard.Large
		head.Value = binary.AppendUvarint(head.Value, uint64(l.last-l.first+1))
	}
	for _, value := range l.values {
		head.Value = appendBytes(head.Value, value)
	}
	r.store.Apply(head)
}

func (l *list) hasGaps() bool { return l.last-l.first+1 != listPlace(l.size) }

// end returns the bound from which a direction starts.
func (l *list) end(d direction) *listPlace {
	if d == backward {
		return &l.last
	}
	return &l.first
}

// lookedUpValues are fetched one by one, where more take a walk.
const lookedUpValues = 2

// each passes skip values in a direction, and visits the next count, which the list has.
func (l *list) each(d direction, skip, count int, visit func(listPlace, []byte) bool) {
	r, at := l.runner, *l.end(d)
	if !l.hasGaps() {
		at, skip = at+listPlace(skip)*d.step(), 0
	}
	if l.large && (count > lookedUpValues || l.hasGaps()) {
		l.walk(d, at, skip, count, visit)
		return
	}
	for ; count > 0; count, at = count-1, at+d.step() {
		value, found := l.at(at)
		if !found || !r.spend(1+len(value)/BytesPerVisit) || !visit(at, value) {
			return
		}
	}
}

// eachFrom visits the values from a place on, which is not before the first.
func (l *list) eachFrom(from listPlace, visit func(listPlace, []byte) bool) {
	switch {
	case from > l.last:
	case l.hasGaps():
		l.walk(forward, from, 0, l.size, visit)
	default:
		l.each(forward, int(from-l.first), int(l.last-from+1), visit)
	}
}

// walk stops at the last value that it wants, and so does not search deleted elements for another.
func (l *list) walk(d direction, from listPlace, skip, count int, visit func(listPlace, []byte) bool) {
	r := l.runner
	if count <= 0 || r.Stopped() {
		return
	}
	if d == backward {
		from++ // Such a walk starts below its edge.
	}
	const expectAtMost = 64 // A search may end early.
	w := shard.Walk{Prefix: listPrefix, Edge: from.appendName(r.room(1 + placeBytes)), Reverse: d == backward, Expect: skip + min(count, expectAtMost)}
	r.source.Walk(l.key, w, func(name, value []byte) bool {
		if !r.spend(1 + len(value)/BytesPerVisit) {
			return false
		}
		if skip > 0 {
			skip--
			return true
		}
		count--
		return visit(placeIn(name), value) && count > 0
	})
}

func (l *list) at(place listPlace) (value []byte, found bool) {
	if place < l.first || place > l.last {
		return nil, false
	}
	if !l.large {
		return l.values[place-l.first], true
	}
	r := l.runner
	r.name = place.appendName(r.name[:0])
	return r.source.Element(l.key, r.name)
}

// placeOf takes an index from the left, which the list has. It finds nothing only if the request has stopped.
func (l *list) placeOf(index int) (place listPlace, found bool) {
	if !l.hasGaps() {
		return l.first + listPlace(index), true
	}
	d := forward
	if fromRight := l.size - 1 - index; fromRight < index {
		d, index = backward, fromRight
	}
	l.each(d, index, 1, func(at listPlace, _ []byte) bool {
		place, found = at, true
		return false
	})
	return place, found
}

// pick picks count values from an index on, as the names of members.
func (l *list) pick(from, count int) {
	r := l.runner
	take := func(_ listPlace, value []byte) bool { return r.pick(item{name: value}) }
	d, skip := l.wayTo(from, count)
	l.each(d, skip, count, take)
	if d == backward {
		r.picked.reverse()
	}
}

// wayTo returns the cheaper direction to count values from an index on, and how many others it must skip.
func (l *list) wayTo(from, count int) (_ direction, skip int) {
	if beyond := l.size - from - count; l.hasGaps() && beyond < from {
		return backward, beyond
	}
	return forward, from
}

// changeElement logs a copy of the value, since a Source's bytes do not outlast the command.
func (l *list) changeElement(kind shard.EffectKind, place listPlace, value []byte) {
	const framing = 16
	r := l.runner
	key := place.appendName(shard.AppendElementKey(r.room(len(l.key)+framing), l.key, nil))
	l.changed = true
	r.store.Apply(shard.Effect{Kind: kind, Key: key, Value: append(r.room(len(value)), value...)})
}

// enlarge gives each value of a small list an element.
func (l *list) enlarge() {
	l.runner.store.Apply(Clear(l.key))
	for i, value := range l.values {
		l.changeElement(shard.PutElement, l.first+listPlace(i), value)
	}
	clear(l.values)
	l.large, l.values, l.smallBytes = true, l.values[:0], 0
}

// splice replaces some values of a small list. The first place stays.
func (l *list) splice(from, to int, with ...[]byte) {
	const longFrom = 0x80 // From here on a length has two bytes.
	bytesOf := func(values [][]byte) (bytes int) {
		for _, value := range values {
			bytes += len(value) + 1 + min(len(value)/longFrom, 1)
		}
		return bytes
	}
	l.smallBytes += bytesOf(with) - bytesOf(l.values[from:to])
	l.values = slices.Replace(l.values, from, to, with...)
	l.size, l.last, l.changed = len(l.values), l.first+listPlace(len(l.values))-1, true
	if l.smallBytes > maxSmallBytes {
		l.enlarge()
	}
}

func (l *list) push(d direction, value []byte) {
	switch {
	case !l.runner.visit():
	case l.large:
		*l.end(d) -= d.step()
		l.size++
		l.changeElement(shard.PutElement, *l.end(d), value)
	case d == forward:
		l.first--
		l.splice(0, 0, value)
	default:
		l.splice(l.size, l.size, value)
	}
}

// set replaces the value at a place that has one.
func (l *list) set(place listPlace, value []byte) {
	if l.large {
		l.changeElement(shard.PutElement, place, value)
	} else {
		l.splice(int(place-l.first), int(place-l.first)+1, value)
	}
}

// put stores a value at any place.
func (l *list) put(place listPlace, value []byte) {
	if l.size == 0 {
		l.first, l.last = place, place-1
	}
	switch _, found := l.at(place); {
	case found:
		l.set(place, value)
	case place == l.last+1:
		l.push(backward, value)
	case place == l.first-1:
		l.push(forward, value)
	default:
		if !l.large {
			l.enlarge()
		}
		l.size, l.first, l.last = l.size+1, min(l.first, place), max(l.last, place)
		l.changeElement(shard.PutElement, place, value)
	}
}

// delete removes any value at a place, and moves no other.
func (l *list) delete(place listPlace) {
	switch _, found := l.at(place); {
	case !found:
	case place == l.first || l.size == 1:
		l.trim(forward, 1)
	case place == l.last:
		l.trim(backward, 1)
	default:
		if !l.large {
			l.enlarge()
		}
		l.size--
		l.changeElement(shard.DeleteElement, place, nil)
	}
}

// tighten moves the bounds of a list that has changed to its outermost values, so that no later walk passes deleted ones.
func (l *list) tighten() {
	for _, d := range [...]direction{forward, backward} {
		if l.changed && l.size > 0 && l.hasGaps() {
			l.each(d, 0, 1, func(place listPlace, _ []byte) bool {
				*l.end(d) = place
				return false
			})
		}
	}
}

// trim removes count values from an end, which the list has. Only save may follow if that is all of them.
func (l *list) trim(d direction, count int) {
	switch {
	case count == 0:
	case count == l.size:
		l.size, l.changed = 0, true
	case !l.large && d == forward:
		l.first += listPlace(count)
		l.splice(0, count)
	case !l.large:
		l.splice(l.size-count, l.size)
	case l.hasGaps():
		var places []listPlace
		l.each(d, 0, count, func(place listPlace, _ []byte) bool {
			places = append(places, place)
			return true
		})
		for _, place := range places {
			l.dropEnd(d, place)
		}
	default:
		for ; count > 0 && l.runner.visit(); count-- {
			l.dropEnd(d, *l.end(d))
		}
	}
}

// dropEnd removes the first value of a large list in a direction.
func (l *list) dropEnd(d direction, place listPlace) {
	l.size--
	*l.end(d) = place + d.step()
	l.changeElement(shard.DeleteElement, place, nil)
}

// pop picks and removes up to count values from an end.
func (l *list) pop(d direction, count int) {
	count = min(count, l.size)
	l.each(d, 0, count, func(_ listPlace, value []byte) bool { return l.runner.pick(item{name: value}) })
	l.trim(d, count)
}

// keep removes all but count values from an index on. If few are left of many, it writes those anew.
// They keep their places, which are the cursors of scans.
func (l *list) keep(from, count int) {
	const droppedOneByOne = 1000
	r := l.runner
	if count == 0 {
		l.trim(forward, l.size)
	} else if dropped := l.size - count; !l.large || dropped <= max(count, droppedOneByOne) {
		l.trim(forward, from)
		l.trim(backward, l.size-count)
	} else {
		var places []listPlace
		d, skip := l.wayTo(from, count)
		l.each(d, skip, count, func(place listPlace, value []byte) bool {
			places = append(places, place)
			return r.pick(item{name: value})
		})
		if d == backward {
			slices.Reverse(places)
			r.picked.reverse()
		}
		r.store.Apply(Clear(l.key))
		l.size = 0
		for i := 0; i < len(places) && !r.Stopped(); i++ {
			l.put(places[i], r.picked.at(i).name)
		}
	}
}

// remove takes out up to most values that match, and goes in a direction.
func (l *list) remove(d direction, most int, matches func([]byte) bool) (removed int) {
	var places []listPlace
	l.each(d, 0, l.size, func(place listPlace, value []byte) bool {
		if matches(value) {
			places = append(places, place)
		}
		return len(places) < most
	})
	switch removed = len(places); {
	case removed == 0 || removed == l.size:
		l.trim(d, removed)
	case !l.large:
		slices.Sort(places)
		for _, place := range slices.Backward(places) {
			l.splice(int(place-l.first), int(place-l.first)+1)
		}
	default:
		for _, place := range places {
			l.changeElement(shard.DeleteElement, place, nil)
		}
		l.size -= removed
		l.tighten()
	}
	return removed
}

// insert adds a value at an index from the left. In a large list, the values of the shorter side move
// outward by one place, as far as the first gap.
func (l *list) insert(index int, value []byte) {
	if !l.large {
		l.splice(index, index, value)
		return
	}
	side, count := forward, index
	if l.size-index < index {
		side, count = backward, l.size-index
	}
	if count == 0 {
		l.push(side, value)
		return
	}
	r, vacated := l.runner, *l.end(side)-side.step()
	l.each(side, 0, count, func(place listPlace, value []byte) bool {
		if place != vacated+side.step() { // Those before a gap can stay.
			r.picked.reset()
			r.heldBytes = 0
		}
		vacated = place
		return r.pick(item{name: value})
	})
	outermost := vacated - listPlace(r.picked.len())*side.step()
	for i := range r.picked.len() {
		l.changeElement(shard.PutElement, outermost+listPlace(i)*side.step(), r.picked.at(i).name)
	}
	l.changeElement(shard.PutElement, vacated, value)
	l.size, l.first, l.last = l.size+1, min(l.first, outermost), max(l.last, outermost)
}
