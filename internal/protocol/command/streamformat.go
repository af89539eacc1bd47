package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// This file has the stored forms of a stream, which can never change, and the members as which feeds and backups show them.
// A stream is always large, and exists also without entries. An id is two varints in the head, and 16 bytes in a name.
//
//	head = length groups added first:id last:id greatestDeleted:id
//
//	element                       member's name                  value
//	                              state                          LAST GREATEST-DELETED ADDED
//	'x' id                        entry ID                       Its fields and values, as an array in RESP
//	'y' 'g' group                 group GROUP                    LAST READ CONSUMERS PENDING FIRST-PENDING
//	'y' 'c' length:2 group name   consumer LENGTH:GROUP NAME     PENDING SEEN ACTIVE
//	'y' 'p' length:2 group id     pending LENGTH:GROUP ID        DELIVERED COUNT CONSUMER
//
// LENGTH is that of the group's name, and times are in milliseconds since 1970. READ and ACTIVE may be -1.
// Each member stands by itself, so a restore may store them in any order. See journal/streams.md.
const (
	entryMark, groupsMark                = 'x', 'y'
	groupMark, consumerMark, pendingMark = 'g', 'c', 'p'

	// With these, the name of each member fits shard.MaxKeyBytes.
	maxGroupBytes, maxConsumerBytes = 400, 600
)

var (
	entryPrefix, groupsPrefix = []byte{entryMark}, []byte{groupsMark}
	groupPrefix               = []byte{groupsMark, groupMark}
)

func isStreamElement(name []byte) bool {
	return len(name) > 1 && (name[0] == entryMark || name[0] == groupsMark)
}

func groupName(group []byte) []byte { return slices.Concat(groupPrefix, group) }

// prefixIn returns that of a group's consumers, or of its pending entries.
func prefixIn(group []byte, mark byte) []byte {
	return slices.Clip(append(binary.BigEndian.AppendUint16([]byte{groupsMark, mark}, uint16(len(group))), group...))
}

// streamHead is a stream's row.
type streamHead struct {
	length, groups int
	first          StreamID // That of the first entry, or zero.
	StreamState
}

// StreamState is what a stream remembers of the entries that it has had.
type StreamState struct {
	Last, GreatestDeleted StreamID
	Added                 int64
}

func (h *streamHead) appendTo(dst []byte) []byte {
	for _, n := range [...]uint64{uint64(h.length), uint64(h.groups), uint64(h.Added)} {
		dst = binary.AppendUvarint(dst, n)
	}
	for _, id := range [...]StreamID{h.first, h.Last, h.GreatestDeleted} {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, id.Time), id.Sequence)
	}
	return dst
}

func parseStreamHead(stored []byte) (h streamHead) {
	next := func() uint64 {
		number, n := binary.Uvarint(stored)
		stored = stored[max(n, 0):]
		return number
	}
	h.length, h.groups, h.Added = int(next()), int(next()), int64(next())
	for _, id := range [...]*StreamID{&h.first, &h.Last, &h.GreatestDeleted} {
		id.Time, id.Sequence = next(), next()
	}
	return h
}

// record is the words of a value that have yet to be taken. One that is missing or malformed is taken as zero.
type record []byte

func (r *record) word() (word []byte) {
	word, *r, _ = bytes.Cut(*r, []byte(" "))
	return word
}

func (r *record) number() int64 {
	n, _ := ParseInteger(r.word())
	return n
}

func (r *record) id() StreamID {
	id, _ := parseID(r.word(), 0)
	return id
}

const stateName = "state"

// Member returns the state as a backup has it.
func (s StreamState) Member() Member {
	return Member{Name: []byte(stateName), Value: fmt.Appendf(nil, "%v %v %d", s.Last, s.GreatestDeleted, s.Added)}
}

func parseStreamState(r record) StreamState { return StreamState{r.id(), r.id(), max(r.number(), 0)} }

// unknownRead is a Group's Read when that cannot be told.
const unknownRead = -1

// Group is a consumer group.
type Group struct {
	Last               StreamID // The last entry that it has been given.
	Read               int64    // How many the stream had had by then.
	Consumers, Pending int64
	FirstPending       StreamID // Zero if there is none.
}

func (g Group) value() []byte {
	return fmt.Appendf(nil, "%v %d %d %d %v", g.Last, g.Read, g.Consumers, g.Pending, g.FirstPending)
}

func parseGroup(r record) Group { return Group{r.id(), r.number(), r.number(), r.number(), r.id()} }

// Member returns the group as a backup has it.
func (g Group) Member(name []byte) Member { return streamMember(groupName(name), g.value()) }

// Consumer is one of a group's. It has been Active if that is not negative.
type Consumer struct {
	Pending      int64
	Seen, Active shard.WallTime
}

func (c Consumer) value() []byte {
	return fmt.Appendf(nil, "%d %d %d", c.Pending, int64(c.Seen), int64(c.Active))
}

func parseConsumer(r record) Consumer {
	return Consumer{r.number(), shard.WallTime(r.number()), shard.WallTime(r.number())}
}

// Member returns the consumer as a backup has it.
func (c Consumer) Member(group, name []byte) Member {
	return streamMember(append(prefixIn(group, consumerMark), name...), c.value())
}

// Delivery is an entry that a consumer has been given, and has not acknowledged.
type Delivery struct {
	At       shard.WallTime
	Count    int64
	Consumer []byte
}

func (d Delivery) value() []byte {
	return fmt.Appendf(nil, "%d %d %s", int64(d.At), d.Count, d.Consumer)
}

func parseDelivery(r record) Delivery {
	at, count := r.number(), r.number()
	return Delivery{shard.WallTime(at), count, bytes.Clone(r[:min(len(r), maxConsumerBytes)])}
}

// Member returns the delivery as a backup has it.
func (d Delivery) Member(group []byte, id StreamID) Member {
	return streamMember(id.appendStored(prefixIn(group, pendingMark)), d.value())
}

// encodeFields returns an entry's value, which is its part of any reply.
func encodeFields(fields [][]byte) []byte {
	const framing = 12
	size := framing
	for _, field := range fields {
		size += len(field) + framing
	}
	o := Writer{Buf: make([]byte, 0, size)}
	o.Array(len(fields))
	for _, field := range fields {
		o.Bulk(field)
	}
	return o.Buf
}

// EntryMember returns an entry as a backup has it.
func EntryMember(id StreamID, fields [][]byte) Member {
	return streamMember(id.appendStored([]byte{entryMark}), encodeFields(fields))
}

// streamMember takes an element.
func streamMember(name, value []byte) Member {
	if name[0] == entryMark {
		return Member{Name: StoredStreamID(name).appendText([]byte("entry ")), Value: value}
	}
	mark, rest := name[1], name[len(groupPrefix):]
	if mark == groupMark {
		return Member{Name: fmt.Appendf(nil, "group %s", rest), Value: value}
	}
	length, rest := int(binary.BigEndian.Uint16(rest)), rest[2:]
	if mark == consumerMark {
		return Member{Name: fmt.Appendf(nil, "consumer %d:%s %s", length, rest[:length], rest[length:]), Value: value}
	}
	return Member{Name: fmt.Appendf(nil, "pending %d:%s %v", length, rest[:length], StoredStreamID(rest)), Value: value}
}

// streamElement undoes streamMember for a name. It returns nil for one that no element has.
func streamElement(member []byte) (name []byte) {
	kind, rest, _ := bytes.Cut(member, []byte(" "))
	var group []byte
	if string(kind) == "consumer" || string(kind) == "pending" {
		digits, after, _ := bytes.Cut(rest, []byte(":"))
		length, err := strconv.Atoi(string(digits))
		if err != nil || length < 0 || length >= len(after) {
			return nil
		}
		group, rest = after[:length], after[length+1:]
	}
	switch id, bad := parseID(rest, 0); {
	case len(group) > maxGroupBytes:
	case string(kind) == "entry" && bad == nil && !id.isZero():
		name = id.appendStored([]byte{entryMark})
	case string(kind) == "group" && len(rest) <= maxGroupBytes:
		name = groupName(rest)
	case string(kind) == "consumer" && len(rest) <= maxConsumerBytes:
		name = append(prefixIn(group, consumerMark), rest...)
	case string(kind) == "pending" && bad == nil:
		name = id.appendStored(prefixIn(group, pendingMark))
	}
	if name == nil || !bytes.Equal(streamMember(name, nil).Name, member) {
		return nil
	}
	return name
}

// FitsStream reports that a stream can have the member.
func (m Member) FitsStream() bool {
	name := streamElement(m.Name)
	if name == nil || name[0] != entryMark {
		return name != nil || string(m.Name) == stateName
	}
	fields := Texts(m.Value)
	return len(fields) > 0 && len(fields)%2 == 0 && bytes.Equal(encodeFields(fields), m.Value)
}

// CountsIn reports that the member is one of those which its collection's Size counts.
func (m Member) CountsIn(t shard.Type) bool {
	return t&^shard.Large != shard.TypeStream || bytes.HasPrefix(m.Name, []byte("entry "))
}

// Replicated returns the part of the value of a stream's member that Redis keeps the same on its replicas.
// It reports false for a consumer, which they may lack. lastIDOnly is for a Redis before 7, which keeps no more of a StreamState.
func (m Member) Replicated(lastIDOnly bool) (part []byte, ok bool) {
	name, r := record(m.Name), record(m.Value)
	switch string(name.word()) {
	case "consumer":
		return nil, false
	case "group":
		return r.word(), true
	case "pending":
		return parseDelivery(r).Consumer, true
	case stateName:
		if lastIDOnly {
			return r.word(), true
		}
	}
	return m.Value, true
}
