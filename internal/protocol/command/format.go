package command

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file has the stored forms, which can never change. Numbers are varints, and bytes follow their length.
//
//	small head = count (name:bytes value:bytes)...
//	large head = count floor:bytes ceiling:bytes
//
// A member's value is empty in a set, and its score in a sorted set. A small sorted set is in order, and any
// other small collection in the order of insertion. A large one has an element with each member's value:
//
//	mark hash:4 name
//
// The mark tells the type. The order of the hashes makes a number enough for a cursor, and lets a seek
// draw a member. A sorted set has a second, empty element for each member, at its place:
//
//	's' place
//	place = score:8 name
const (
	hashMark  = 'h'
	setMark   = 'e'
	scoreMark = 'm'
	placeMark = 's'

	hashBytes  = 4
	scoreBytes = 8
)

var (
	memberPrefixes = [...][]byte{shard.TypeHash: {hashMark}, shard.TypeSet: {setMark}, shard.TypeSortedSet: {scoreMark}}
	placePrefix    = []byte{placeMark}
)

// elementPrefixes returns those of all the elements of a large collection.
func elementPrefixes(t shard.Type) [][]byte {
	if t == shard.TypeSortedSet || t == shard.TypeHash {
		return [][]byte{memberPrefixes[t], placePrefix}
	}
	if t == shard.TypeStream {
		return [][]byte{entryPrefix, groupsPrefix}
	}
	if t == shard.TypeList {
		return [][]byte{listPrefix}
	}
	return [][]byte{memberPrefixes[t]}
}

// maxSmallBytes of members lie in a head, all of which each change logs. A collection that has passed it stays large.
const maxSmallBytes = 1 << 10

// item is a member as it is stored.
type item struct{ name, value []byte }

func (it item) score() float64 { return scoreIn(it.value) }

func (it item) place() []byte {
	return append(append(make([]byte, 0, len(it.value)+len(it.name)+1), it.value...), it.name...)
}

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func cutBytes(from []byte) (b, rest []byte) {
	if len(from) > 0 && int(from[0]) < min(len(from), 0x80) { // The length is one byte.
		end := 1 + int(from[0])
		return from[1:end:end], from[end:]
	}
	length, n := binary.Uvarint(from)
	if n <= 0 || length > uint64(len(from)-n) {
		return nil, nil
	}
	end := n + int(length)
	return from[n:end:end], from[end:]
}

func cutItem(from []byte) (it item, rest []byte) {
	it.name, rest = cutBytes(from)
	it.value, rest = cutBytes(rest)
	return it, rest
}

func cutCount(head []byte) (count int, rest []byte) {
	number, n := binary.Uvarint(head)
	return int(number), head[max(n, 0):]
}

// nameHash orders the members of a large collection.
type nameHash uint32

func hashOf(name []byte) nameHash { return nameHash(xxh3.Hash(name)) }

func appendHash(dst []byte, t shard.Type, hash nameHash) []byte {
	return binary.BigEndian.AppendUint32(append(dst, memberPrefixes[t]...), uint32(hash))
}

// itemOf returns the member that an element of either kind stands for.
func itemOf(name, value []byte) item {
	if name[0] == placeMark {
		return item{name[1+scoreBytes:], name[1 : 1+scoreBytes]}
	}
	return item{name[1+hashBytes:], value}
}

const signBit = 1 << 63

// ordered maps scores to numbers in the same order. Both zeros are one score.
func ordered(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | signBit
}

func storedScore(score float64) []byte { return binary.BigEndian.AppendUint64(nil, ordered(score)) }

func scoreIn(stored []byte) float64 {
	bits := binary.BigEndian.Uint64(stored)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}
