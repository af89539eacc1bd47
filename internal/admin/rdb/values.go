package rdb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// encoding says how a key's value is laid out.
type encoding byte

const (
	plainString       encoding = 0
	plainList         encoding = 1
	plainSet          encoding = 2
	sortedSetOfTexts  encoding = 3
	plainHash         encoding = 4
	plainSortedSet    encoding = 5
	moduleValue       encoding = 7
	zipmapHash        encoding = 9
	ziplistList       encoding = 10
	integerSet        encoding = 11
	ziplistSortedSet  encoding = 12
	ziplistHash       encoding = 13
	quickList         encoding = 14
	stream1           encoding = 15
	listpackHash      encoding = 16
	listpackSortedSet encoding = 17
	quickList2        encoding = 18
	stream2           encoding = 19
	listpackSet       encoding = 20
	stream3           encoding = 21

	valkeyExpiringHash encoding = 22
	valkeyPathHash     encoding = 23

	redisExpiringHash         encoding = 24
	redisExpiringListpackHash encoding = 25
	redisStream4              encoding = 26
	redisStream5              encoding = 27
	redisArray                encoding = 28
	redisTemplateListpackHash encoding = 30
	redisTemplateHash         encoding = 32
	redisExpiringListpackSet  encoding = 34
	redisExpiringSet          encoding = 35
)

var errUnknown = errors.New("the snapshot is damaged, or of a newer server than this release knows")

// layout is the encoding of a collection.
type layout struct {
	holds  shard.Type
	packed packing // Nil if its words follow a count one by one.
}

var layouts = map[encoding]layout{
	plainHash: {shard.TypeHash, nil}, ziplistHash: {shard.TypeHash, ziplist}, listpackHash: {shard.TypeHash, listpack},
	plainSet: {shard.TypeSet, nil}, integerSet: {shard.TypeSet, intset}, listpackSet: {shard.TypeSet, listpack},
	plainSortedSet: {shard.TypeSortedSet, nil}, sortedSetOfTexts: {shard.TypeSortedSet, nil},
	ziplistSortedSet: {shard.TypeSortedSet, ziplist}, listpackSortedSet: {shard.TypeSortedSet, listpack},
	plainList: {holds: shard.TypeList}, ziplistList: {holds: shard.TypeList}, quickList: {holds: shard.TypeList}, quickList2: {holds: shard.TypeList},
}

// visit reads all of a key's value, whether or not the visitor wants it.
func (r *reader) visit(e encoding, key *Key, visit Visitor) error {
	layout, unread := layouts[e]
	if r.isStream(e) {
		layout.holds, unread = shard.TypeStream, true
		key.LastIDOnly = e == stream1
	}
	if r.hasDeadlines(e) {
		layout.holds, unread = shard.TypeHash, true
	}
	switch {
	case unread:
		key.Type, key.Members = layout.holds, func(yield func(command.Member) bool) {
			unread = false
			wanted := true
			r.members(e, func(m command.Member) { wanted = wanted && r.err == nil && yield(m) })
		}
	case e == plainString:
		key.Value = r.string()
	case (e == redisTemplateListpackHash || e == redisTemplateHash) && r.version < firstOfValkey:
		r.hashOfTemplate(e, key)
	default:
		if key.Foreign = r.skipForeign(e); key.Foreign == "" {
			return fmt.Errorf("%w: it has a record of type %d, at the key %.100q, and its server had the version %.20q", errUnknown, e, key.Name, r.server)
		}
	}
	if r.err != nil {
		return r.err
	}
	err := visit(key)
	if unread && err == nil {
		r.members(e, func(command.Member) {})
	}
	return cmp.Or(r.err, err)
}

// hasDeadlines reports the encoding of a hash in which a field has had a lifetime. Redis and Valkey number those differently.
func (r *reader) hasDeadlines(e encoding) bool {
	if r.version < firstOfValkey {
		return e == redisExpiringHash || e == redisExpiringListpackHash
	}
	return e == valkeyExpiringHash
}

func (r *reader) fieldsWithDeadlines(e encoding, take func(command.Member)) {
	if e == valkeyExpiringHash { // No deadline is -1.
		r.repeat(func() {
			take(command.Member{Name: r.string(), Value: r.string(), ExpiresAt: shard.WallTime(max(r.integer(timeBytes), 0))})
		})
		return
	}
	earliest := shard.WallTime(r.integer(timeBytes))
	if e == redisExpiringHash { // Deadlines count from the earliest, which is 1.
		r.repeat(func() {
			var at shard.WallTime
			if later := r.length(); later > 0 {
				at = earliest + shard.WallTime(later-1)
			}
			take(command.Member{Name: r.string(), Value: r.string(), ExpiresAt: at})
		})
		return
	}
	const wordsOfAField = 3
	for field := range slices.Chunk(r.unpack(listpack), wordsOfAField) {
		at, ok := command.ParseInteger(field[len(field)-1])
		if len(field) < wordsOfAField || !ok || at < 0 {
			r.fail(ErrDamaged)
			return
		}
		take(command.Member{Name: field[0], Value: field[1], ExpiresAt: shard.WallTime(at)})
	}
}

func (r *reader) readTemplate() {
	id := r.length()
	if r.templates == nil {
		r.templates = map[uint64][][]byte{}
	}
	r.templates[id] = nil
	r.repeat(func() { r.templates[id] = append(r.templates[id], r.string()) })
}

// hashOfTemplate reads one that has the number of a template, and then only its values.
func (r *reader) hashOfTemplate(e encoding, key *Key) {
	var names, values [][]byte
	if e == redisTemplateHash {
		names = r.templates[r.length()]
		for range names {
			values = append(values, r.string())
		}
	} else if words := r.unpack(listpack); len(words) > 0 {
		if id, err := strconv.ParseUint(string(words[0]), 10, 64); err == nil {
			names, values = r.templates[id], words[1:]
		}
	}
	if len(names) == 0 || len(names) != len(values) {
		r.fail(ErrDamaged)
		return
	}
	members := make([]command.Member, len(names))
	for i := range members {
		members[i] = command.Member{Name: bytes.Clone(names[i]), Value: values[i]}
	}
	key.Type, key.Members = shard.TypeHash, slices.Values(members)
}

func (r *reader) members(e encoding, take func(command.Member)) {
	if r.hasDeadlines(e) {
		r.fieldsWithDeadlines(e, take)
		return
	}
	layout := layouts[e]
	if r.isStream(e) {
		r.streamMembers(e, take)
		return
	}
	if layout.holds == shard.TypeList {
		r.listMembers(e, take)
		return
	}
	if layout.packed != nil {
		r.packedMembers(layout, take)
		return
	}
	r.repeat(func() {
		m := command.Member{Name: r.string()}
		switch e {
		case plainHash:
			m.Value = r.string()
		case plainSortedSet:
			m.Score = math.Float64frombits(uint64(r.integer(8)))
		case sortedSetOfTexts:
			m.Score = r.scoreText()
		}
		take(m)
	})
}

func (r *reader) listMembers(e encoding, take func(command.Member)) {
	const plainNode, packedNode = 1, 2
	var place int64
	takeAll := func(values ...[]byte) {
		for _, value := range values {
			take(command.ListMember(place, value))
			place++
		}
	}
	switch e {
	case plainList:
		r.repeat(func() { takeAll(r.string()) })
	case ziplistList:
		takeAll(r.unpack(ziplist)...)
	case quickList:
		r.repeat(func() { takeAll(r.unpack(ziplist)...) })
	default:
		r.repeat(func() {
			switch r.length() {
			case plainNode:
				takeAll(r.string())
			case packedNode:
				takeAll(r.unpack(listpack)...)
			default:
				r.fail(ErrDamaged)
			}
		})
	}
}

func (r *reader) packedMembers(l layout, take func(command.Member)) {
	for words := r.unpack(l.packed); len(words) > 0; words = words[1:] {
		m := command.Member{Name: words[0]}
		switch {
		case l.holds == shard.TypeSet:
		case len(words) == 1:
			r.fail(ErrDamaged)
		case l.holds == shard.TypeHash:
			m.Value, words = words[1], words[1:]
		default:
			m.Score, words = r.parseScore(words[1]), words[1:]
		}
		take(m)
	}
}

func (r *reader) scoreText() float64 {
	const infinity, minusInfinity = 254, 255
	switch size := r.byte(); size {
	case infinity:
		return math.Inf(1)
	case minusInfinity:
		return math.Inf(-1)
	default:
		return r.parseScore(r.bytes(uint64(size)))
	}
}

func (r *reader) parseScore(text []byte) float64 {
	score, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		r.fail(ErrDamaged)
	}
	return score
}
