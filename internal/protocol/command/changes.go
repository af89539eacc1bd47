package command

import (
	"bytes"
	"iter"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file shows stored and logged collections as members, for feeds and backups.

// Member is a field of a hash with its Value, a member of a sorted set with its Score, a member of a set, a ListMember, or a part of a stream as streamformat.go has it.
type Member struct {
	Name, Value []byte
	Score       float64
	ExpiresAt   shard.WallTime // Of a field. Zero means never.
}

// HasLifetime reports a field that expires.
func (m Member) HasLifetime() bool { return m.ExpiresAt != 0 }

func (it item) member(kind shard.Type) Member {
	switch kind {
	case shard.TypeSortedSet:
		return Member{Name: it.name, Score: it.score()}
	case shard.TypeSet:
		return Member{Name: it.name}
	default:
		return Member{Name: it.name, Value: it.value}
	}
}

// Size returns how many members the collection with this head has.
func Size(head shard.Row) int {
	size, _ := cutCount(head.Value)
	return size
}

// Members yields those that lie in a head: all of a small collection, and of a large one only a stream's state.
func Members(head shard.Row) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		if head.Type == shard.TypeList {
			var l list
			l.parse(head)
			for i, value := range l.values {
				if !yield(ListMember(int64(l.first)+int64(i), value)) {
					return
				}
			}
		} else if head.Type == shard.TypeStream|shard.Large {
			yield(parseStreamHead(head.Value).Member())
		} else if _, items := cutCount(head.Value); !head.Type.IsLarge() {
			eachItem(items, func(it item) bool { return yield(it.member(head.Type)) })
		}
	}
}

// MemberOf returns the member that an element holds. It reports false for one that only orders a sorted set.
func MemberOf(name, value []byte) (_ Member, ok bool) {
	if isListElement(name) {
		return ListMember(int64(placeIn(name)), value), true
	}
	if isStreamElement(name) {
		return streamMember(name, value), true
	}
	if len(name) > hashBytes && name[0] == hashMark {
		f := fieldOf(name, value)
		return Member{Name: f.name, Value: f.value, ExpiresAt: f.deadline}, true
	}
	for kind, prefix := range memberPrefixes {
		if prefix != nil && len(name) > hashBytes && name[0] == prefix[0] {
			return itemOf(name, value).member(shard.Type(kind)), true
		}
	}
	return Member{}, false
}

// AddOp returns an op that adds at least one member to a collection, or replaces those of the same names.
func AddOp(key []byte, t shard.Type, members []Member) shard.Op {
	call := Call{Keys: [][]byte{key}}
	if slices.ContainsFunc(members, Member.HasLifetime) {
		for _, m := range members {
			call.Arguments = append(call.Arguments, m.Name, m.Value, strconv.AppendInt(nil, int64(m.ExpiresAt), 10))
		}
		call.Command = byName["cs.hput"]
		return call.Op(shard.RESP2)
	}
	for _, m := range members {
		switch t &^ shard.Large {
		case shard.TypeHash, shard.TypeList, shard.TypeStream:
			call.Arguments = append(call.Arguments, m.Name, m.Value)
		case shard.TypeSortedSet:
			call.Arguments = append(call.Arguments, AppendScore(nil, m.Score), m.Name)
		default:
			call.Arguments = append(call.Arguments, m.Name)
		}
	}
	call.Command = byName[[...]string{shard.TypeHash: "hset", shard.TypeSet: "sadd", shard.TypeSortedSet: "zadd", shard.TypeList: "cs.lput", shard.TypeStream: "cs.xput"}[t&^shard.Large]]
	return call.Op(shard.RESP2)
}

// Change is an effect on a key or a tag. If it puts a collection, it has no Value, and its Type is without shard.Large.
type Change struct {
	shard.Effect
	Size    int      // Of the collection, afterwards.
	Whole   bool     // Members has all of them.
	Members []Member // Those that were stored.
	Removed [][]byte
}

// Word returns what feeds call the change.
func (c *Change) Word() string {
	if c.Type.IsCollection() {
		return "members"
	}
	if c.Kind == shard.DeleteTag && shard.DatabaseOfTag(c.Key) != 0 {
		return "flushdb"
	}
	return [...]string{shard.Put: "set", shard.Delete: "del", shard.DeleteTag: "deltag", shard.SetExpiry: "expire"}[c.Kind]
}

// Changes yields an entry's effects, with those on elements gathered into the change of their key.
// It leaves out a restore's own keys, which are no data.
func Changes(entry shard.Entry) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		var c Change
		for effect := range entry.Effects() {
			if effect.Kind.OfElements() {
				c.gather(effect)
				continue
			}
			c.Finish(effect)
			if !c.IsRestores() && !yield(c) {
				return
			}
			c = Change{}
		}
	}
}

// gather relies on the order of a command's effects: those on a key's elements come directly before that on its head.
func (c *Change) gather(effect shard.Effect) {
	switch name := shard.ElementKey(effect.Key).Name(); {
	case effect.Kind == shard.ClearElements:
		*c = Change{Whole: true}
	case isStreamElement(name):
		c.gatherInStream(effect.Kind, streamMember(name, effect.Value))
	case len(name) <= hashBytes || name[0] == placeMark:
	case effect.Kind == shard.DeleteElement && isListElement(name):
		c.remove(ListMember(int64(placeIn(name)), nil).Name)
	case effect.Kind == shard.DeleteElement:
		c.remove(itemOf(name, nil).name)
	default:
		member, _ := MemberOf(name, effect.Value)
		c.Members = append(c.Members, member)
		if last := len(c.Removed) - 1; name[0] == hashMark && last >= 0 && bytes.Equal(c.Removed[last], member.Name) {
			c.Removed = c.Removed[:last] // A field moves when its lifetime changes.
		}
	}
}

// remove takes a member out of a whole change, which has stored it before. Readers drop the Removed first, and so would keep it.
func (c *Change) remove(name []byte) {
	if c.Whole {
		c.Members = slices.DeleteFunc(c.Members, func(m Member) bool { return bytes.Equal(m.Name, name) })
	} else {
		c.Removed = append(c.Removed, name)
	}
}

// gatherInStream allows for an XADD that trims its own entry. No other command removes what it has stored.
func (c *Change) gatherInStream(kind shard.EffectKind, m Member) {
	if len(c.Members) == 1 && bytes.Equal(c.Members[0].Name, m.Name) {
		c.Members = nil
	}
	if kind == shard.PutElement {
		c.Members = append(c.Members, m)
	} else {
		c.Removed = append(c.Removed, m.Name)
	}
}

// Finish takes the effect on the key itself.
func (c *Change) Finish(effect shard.Effect) {
	if !effect.Type.IsCollection() {
		*c = Change{Effect: effect}
		return
	}
	head := shard.Row{Value: effect.Value, Type: effect.Type, ExpiresAt: effect.ExpiresAt}
	effect.ExpiresAt = KeyDeadline(head)
	c.Effect, c.Size, c.Whole = effect, Size(head), c.Whole || !effect.Type.IsLarge()
	c.Value, c.Type, c.Members = nil, effect.Type&^shard.Large, slices.AppendSeq(c.Members, Members(head))
}
