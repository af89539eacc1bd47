package command

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file has the stored form of a hash whose fields have lifetimes, which needs Level5. Such a hash is always large.
//
//	head = count floor:bytes ceiling:bytes keyDeadline
//	floor = deadline:8 [digest:4]
//
// Its row's ExpiresAt is the earlier of the key's deadline and the floor's. So rules W3 and R5 cover the fields, and
// no read ever meets one that is due. No field's place is below the floor, but the lowest may have left since.
// A field with a lifetime has two elements. The first lies where its name's hash with the lowest bit flipped would.
//
//	'h' hash^1:4 name = deadline:8 value
//	's' place = name
//	place = deadline:8 digest:16
//
// See journal/field-lifetimes.md.

const (
	deadlineBytes = 8
	// floorBytes of a place are enough to pass deleted elements, and too few to tell an erased field's name.
	floorBytes = deadlineBytes + 4
	// timedBit marks the hash in the name of a field that has a lifetime.
	timedBit nameHash = 1
	// One evaluation removes fewestLapsedFields, or one for each visitsPerLapsedField of its budget if that is more.
	// It adds to their entry only until that has maxLapsedBytes, which the heads of a write's own keys do not reach.
	fewestLapsedFields, visitsPerLapsedField = 256, 16
	maxLapsedBytes                           = 2 << 20
)

// timedHead is the head of such a hash.
type timedHead struct {
	size        int
	floor       []byte // Empty once no field can have a lifetime.
	keyDeadline shard.WallTime
}

// timedHeadOf reports false for any other row, and for one whose value has been left out.
func timedHeadOf(row shard.Row) (h timedHead, is bool) {
	if row.Type != shard.TypeHash|shard.Large {
		return h, false
	}
	size, rest := cutCount(row.Value)
	bounds, rest := cutItem(rest)
	keyDeadline, _ := binary.Uvarint(rest)
	return timedHead{size, bounds.name, shard.WallTime(keyDeadline)}, len(bounds.name) >= deadlineBytes
}

// KeyDeadline returns when a stored row's key expires, which is what users are shown. Its ExpiresAt may be a field's.
func KeyDeadline(row shard.Row) shard.WallTime {
	if h, timed := timedHeadOf(row); timed {
		return h.keyDeadline
	}
	return row.ExpiresAt
}

func (h timedHead) effect(key []byte) shard.Effect {
	put := shard.Effect{Kind: shard.Put, Key: key, Type: shard.TypeHash | shard.Large, ExpiresAt: h.keyDeadline}
	put.Value = appendBytes(appendBytes(binary.AppendUvarint(nil, uint64(h.size)), h.floor), nil)
	if len(h.floor) == 0 {
		return put
	}
	put.Value = binary.AppendUvarint(put.Value, uint64(h.keyDeadline))
	if first := deadlineIn(h.floor); h.keyDeadline == 0 || first < h.keyDeadline {
		put.ExpiresAt = first
	}
	return put
}

func deadlineIn(stored []byte) shard.WallTime { return shard.WallTime(binary.BigEndian.Uint64(stored)) }

func appendDeadline(dst []byte, at shard.WallTime) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(at))
}

// field is one of a hash. Its deadline is zero if it has no lifetime.
type field struct {
	item
	deadline shard.WallTime
}

// fieldOf returns the field that an element of a large hash holds.
func fieldOf(name, value []byte) field {
	it := itemOf(name, value)
	if nameHash(binary.BigEndian.Uint32(name[1:])) == hashOf(it.name) || len(value) < deadlineBytes {
		return field{item: it}
	}
	return field{item{it.name, value[deadlineBytes:]}, deadlineIn(value)}
}

func appendTimedName(dst, name []byte) []byte {
	return append(appendHash(dst, shard.TypeHash, hashOf(name)^timedBit), name...)
}

func (f field) place() []byte {
	digest := xxh3.Hash128(f.name).Bytes()
	return append(appendDeadline(nil, f.deadline), digest[:]...)
}

// effects returns those that put or delete the two elements of a field with a lifetime.
func (f field) effects(kind shard.EffectKind, key []byte) [2]shard.Effect {
	own := shard.Effect{Kind: kind, Key: appendTimedName(shard.AppendElementKey(nil, key, nil), f.name)}
	place := shard.Effect{Kind: kind, Key: append(shard.AppendElementKey(nil, key, placePrefix), f.place()...)}
	if kind == shard.PutElement {
		own.Value, place.Value = append(appendDeadline(nil, f.deadline), f.value...), bytes.Clone(f.name)
	}
	return [...]shard.Effect{own, place}
}

// timed reports a hash in which some field may have a lifetime.
func (c *collection) timed() bool { return c.kind == shard.TypeHash && len(c.floor) > 0 }

// getField is get with the deadline.
func (c *collection) getField(name []byte) (_ field, found bool) {
	r := c.runner
	value, found := c.getUntimed(name)
	if found || !c.timed() || c.size == 0 || r.Stopped() || len(name) > shard.MaxMemberBytes {
		return field{item: item{name, value}}, found
	}
	r.name = appendTimedName(r.name[:0], name)
	value, found = r.source.Element(c.key, r.name)
	if !found {
		return field{item: item{name: name}}, false
	}
	r.spend(len(value) / BytesPerVisit)
	return field{item{name, value[deadlineBytes:]}, deadlineIn(value)}, true
}

// putField gives a field its value and its deadline, which has not passed.
func (c *collection) putField(f field) {
	old, found := c.getField(f.name)
	if old.deadline == 0 && f.deadline == 0 || c.runner.Stopped() {
		c.replaceUntimed(f.item, old.value, found)
		return
	}
	if !c.large {
		c.enlarge()
	}
	if found {
		c.deleteElements(old)
	} else {
		c.size++
	}
	if f.deadline == 0 {
		c.changeMember(shard.PutElement, item{f.name, bytes.Clone(f.value)})
		return
	}
	for _, effect := range f.effects(shard.PutElement, c.key) {
		c.runner.store.Apply(effect)
	}
	if place := f.place()[:floorBytes]; !c.timed() || bytes.Compare(place, c.floor) < 0 {
		c.floor = place
	}
	c.changed = true
}

// deleteElements deletes those of a field of a large hash.
func (c *collection) deleteElements(f field) {
	if f.deadline == 0 {
		c.changeMember(shard.DeleteElement, item{name: f.name})
		return
	}
	for _, effect := range f.effects(shard.DeleteElement, c.key) {
		c.runner.store.Apply(effect)
	}
	c.changed = true
}

// lapse removes the fields that are due from a hash, and returns the row that is left. If they are too many, the evaluation is Unfinished.
// A hash whose first field has been renewed only gets a later floor. Nobody can see that, so it is left to the sweep once the entry is full.
func (e *evaluation) lapse(key []byte, version shard.Position, h timedHead) shard.Row {
	if e.unfinished {
		return shard.Row{}
	}
	var effects []shard.Effect
	walk := shard.Walk{Prefix: placePrefix, Edge: append([]byte{placeMark}, h.floor...), Expect: 2}
	mostFields := max(fewestLapsedFields, e.runner.budget.Visits/visitsPerLapsedField)
	h.floor = nil
	e.log.Walk(key, walk, func(name, value []byte) bool {
		at := deadlineIn(name[1:])
		if at > e.now.Earliest || e.lapsedFields >= mostFields || e.lapsedBytes >= maxLapsedBytes {
			h.floor, e.unfinished = bytes.Clone(name[1:][:floorBytes]), at <= e.now.Earliest
			return false
		}
		both := field{item{name: value}, at}.effects(shard.DeleteElement, key)
		effects = append(effects, both[:]...)
		e.lapsedFields++
		e.lapsedBytes += len(both[0].Key) + len(both[1].Key)
		h.size--
		return h.size > 0
	})
	e.runner.spend(len(effects) / 2)
	if len(effects) == 0 && e.lapsedBytes >= maxLapsedBytes && !e.unfinished {
		return RowAfter(h.effect(key), version)
	}
	if h.size > 0 {
		effects = append(effects, h.effect(key))
	} else {
		effects = []shard.Effect{Clear(key), {Kind: shard.Delete, Key: key}}
	}
	const headBytes = 64
	e.lapsed, e.lapsedBytes = append(e.lapsed, effects...), e.lapsedBytes+len(key)+headBytes
	if e.unfinished {
		return shard.Row{}
	}
	e.effects = append(e.effects, effects...)
	e.final = len(e.effects)
	e.lapsedAt = append(e.lapsedAt, [2]int{e.final - len(effects), e.final})
	return RowAfter(effects[len(effects)-1], e.position)
}

// Looks returns ops that only make a primary look at some keys, and so log the end of whatever is due in them (W1).
func Looks(keys [][]byte) []shard.Op {
	const noVersion = 1<<63 - 1
	checks := make([]shard.Op, len(keys))
	for i, key := range keys { // The last one fails the write, so that it logs nothing of its own.
		checks[i] = shard.Op{Kind: shard.OpCheck, Key: key, If: shard.IfVersion, Version: noVersion, Optional: i < len(keys)-1}
	}
	return checks
}
