package shard

import "encoding/binary"

// Type says what a key holds. The row of a collection is its head, which every change of the
// collection rewrites. So the head alone has its version and its expiry.
type Type uint8

// The types. A small collection lies whole in its head's value.
const (
	TypeString Type = iota
	TypeHash
	TypeSet
	TypeSortedSet
	TypeList   // It needs Level5.
	TypeStream // Likewise. It is always Large.

	// Large is added to the type of a collection whose elements are rows of their own.
	Large Type = 1 << 7
)

// IsLarge reports that the key has elements beside its head. Any other key's are left over, and never read.
func (t Type) IsLarge() bool { return t&Large != 0 }

// IsCollection reports that t is a type that this release knows, other than TypeString.
func (t Type) IsCollection() bool { return t&^Large != TypeString && t&^Large <= TypeStream }

// String returns the word that Redis has for the type.
func (t Type) String() string {
	if !t.IsCollection() {
		return "string"
	}
	return [...]string{TypeHash: "hash", TypeSet: "set", TypeSortedSet: "zset", TypeList: "list", TypeStream: "stream"}[t&^Large]
}

// Walk selects the elements of a collection whose names start with Prefix, in one direction.
type Walk struct {
	Prefix []byte
	// Edge, unless it is empty, is where the walk starts: at that name, or with Reverse just below it.
	Edge    []byte
	Reverse bool
	Expect  int // About how many will be taken.
	// Passed, if set, is charged for the deleted and hidden rows that the walk passes, with no lock held.
	// The walk ends once it returns false.
	Passed func(rows int) bool
}

// Pass charges some rows that the walk does not show, and reports whether it may go on.
func (w *Walk) Pass(rows int) bool { return w.Passed == nil || w.Passed(rows) }

// MaxMemberBytes bounds a member of a set or a sorted set, and the name of a field. See journal/long-members.md.
const MaxMemberBytes = 64 << 10

// MaxMemberBytes returns the longest member that may be stored at this level.
func (l Level) MaxMemberBytes() int {
	if l < Level6 {
		return MaxKeyBytes
	}
	return MaxMemberBytes
}

const (
	ownerLengthBytes = 2
	// memberLeadBytes of an element's name may precede its member: a sorted set's mark and score.
	memberLeadBytes = 1 + 8
)

// ElementKey is where an element of a large collection lies:
//
//	length:2 key name
//
// The elements of one collection sort together, by name. They are kept apart from the rows of keys.
type ElementKey []byte

// AppendElementKey appends the ElementKey of a name in the collection with this key.
func AppendElementKey(dst, key, name []byte) ElementKey {
	return append(append(binary.BigEndian.AppendUint16(dst, uint16(len(key))), key...), name...)
}

// Valid reports whether e is well formed. The other methods require that.
func (e ElementKey) Valid() bool {
	if len(e) < ownerLengthBytes {
		return false
	}
	owner := int(binary.BigEndian.Uint16(e))
	name := len(e) - ownerLengthBytes - owner
	return owner <= MaxKeyBytes+DatabaseBytes && name >= 0 && name <= memberLeadBytes+MaxMemberBytes
}

// Suits reports that a program which supports this level takes e for well formed.
func (e ElementKey) Suits(l Level) bool { return len(e.Name()) <= memberLeadBytes+l.MaxMemberBytes() }

// Prefix returns what all of the collection's element keys start with.
func (e ElementKey) Prefix() ElementKey {
	return e[:ownerLengthBytes+int(binary.BigEndian.Uint16(e))]
}

// Owner returns the collection's key.
func (e ElementKey) Owner() []byte { return e.Prefix()[ownerLengthBytes:] }

// Name returns the element's name within its collection.
func (e ElementKey) Name() []byte { return e[len(e.Prefix()):] }
