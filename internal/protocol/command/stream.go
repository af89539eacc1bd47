package command

import (
	"bytes"
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// stream is the entries and groups of one key.
type stream struct {
	streamHead
	runner    *Runner
	key       []byte
	expiresAt shard.WallTime
	exists    bool
	changed   bool
}

func (r *Runner) openStream(key []byte) (*stream, *wire.Refusal) {
	s, row := &stream{runner: r, key: key}, r.source.Row(key)
	switch {
	case !row.Exists():
	case row.Type != shard.TypeStream|shard.Large:
		return s, wire.ErrWrongType
	default:
		s.streamHead, s.expiresAt, s.exists = parseStreamHead(row.Value), row.ExpiresAt, true
	}
	return s, nil
}

// withStream runs do on the stream of the first key, and saves any change.
func (r *Runner) withStream(do func(*stream) *wire.Refusal) *wire.Refusal {
	s, bad := r.openStream(r.keys[0])
	if bad == nil {
		bad = do(s)
		s.save()
	}
	return bad
}

// create comes before the first change of a stream that may be absent.
func (s *stream) create() {
	if !s.exists {
		s.runner.store.Apply(Clear(s.key))
		s.exists, s.changed = true, true
	}
}

// save logs the head, if anything has changed. It comes before any change to another key.
func (s *stream) save() {
	if s.changed {
		const headNumbers = 9
		head := s.appendTo(s.runner.room(headNumbers * binary.MaxVarintLen64))
		s.runner.store.Apply(shard.Effect{Kind: shard.Put, Key: s.key, Type: shard.TypeStream | shard.Large, Value: head, ExpiresAt: s.expiresAt})
	}
}

func (s *stream) element(name []byte) (value []byte, found bool) {
	if r := s.runner; s.exists && r.visit() {
		value, found = r.source.Element(s.key, name)
		r.spend(len(value) / BytesPerVisit)
	}
	return value, found
}

// change logs an element, whose value must outlast the command.
func (s *stream) change(kind shard.EffectKind, name, value []byte) {
	r := s.runner
	s.changed = true
	if r.visit() {
		r.store.Apply(shard.Effect{Kind: kind, Key: shard.AppendElementKey(r.room(2+len(s.key)+len(name)), s.key, name), Value: value})
	}
}

// walk visits elements, during which the stream must not change.
func (s *stream) walk(w shard.Walk, visit func(name, value []byte) bool) {
	const expectAtMost = 128 // A walk may end early.
	if r := s.runner; s.exists && !r.Stopped() {
		w.Expect = min(w.Expect, expectAtMost)
		r.source.Walk(s.key, w, func(name, value []byte) bool { return r.spend(1+len(value)/BytesPerVisit) && visit(name, value) })
	}
}

// walkIDs visits up to count of the elements whose names are a prefix and an id.
func (s *stream) walkIDs(prefix []byte, ids idRange, d direction, count int, visit func(StreamID, []byte) bool) {
	if count <= 0 || ids.to.before(ids.from) {
		return
	}
	edge := append(s.runner.room(len(prefix)+StreamIDBytes+1), prefix...)
	end := ids.to
	if d == forward {
		edge = ids.from.appendStored(edge)
	} else {
		edge, end = append(ids.to.appendStored(edge), 0), ids.from
	}
	s.walk(shard.Walk{Prefix: prefix, Edge: edge, Reverse: d == backward, Expect: count}, func(name, value []byte) bool {
		id := StoredStreamID(name)
		count--
		return !id.before(ids.from) && !ids.to.before(id) && visit(id, value) && count > 0 && id != end
	})
}

// each visits up to count entries. It starts within the stream's own range, and so passes none that trimming has deleted.
func (s *stream) each(ids idRange, d direction, count int, visit func(id StreamID, fields []byte) bool) {
	if ids.from.before(s.first) {
		ids.from = s.first
	}
	if s.Last.before(ids.to) {
		ids.to = s.Last
	}
	s.walkIDs(entryPrefix, ids, d, min(count, s.length), visit)
}

func (s *stream) entryName(id StreamID) []byte {
	r := s.runner
	r.name = id.appendStored(append(r.name[:0], entryMark))
	return r.name
}

// fields returns nil if there is no such entry.
func (s *stream) fields(id StreamID) []byte {
	if fields, found := s.element(s.entryName(id)); found {
		return fields
	}
	return nil
}

// add stores an entry that the stream does not have.
func (s *stream) add(id StreamID, fields []byte) {
	if s.length++; s.length == 1 || id.before(s.first) {
		s.first = id
	}
	if s.Last.before(id) {
		s.Last = id
	}
	s.change(shard.PutElement, s.entryName(id), fields)
}

// drop removes an entry that the stream has. findFirst must follow the last such call.
func (s *stream) drop(id StreamID) {
	s.length--
	s.change(shard.DeleteElement, s.entryName(id), nil)
}

func (s *stream) findFirst() {
	var first StreamID
	s.each(allIDs, forward, 1, func(id StreamID, _ []byte) bool {
		first = id
		return false
	})
	s.first = first
}

// trimming says which entries a stream loses from its start.
type trimming struct {
	byLength, byID bool
	length         int
	least          StreamID
	approximate    bool
	limit          int // Of an approximate one. Zero sets none.
}

// An approximate trim removes whole runs of entries, as in Redis, so that most additions need no walk. It also stops well within a write's budget.
const trimRun, usualTrimLimit, trimBytes = 100, 5000, 8 << 20

func (s *stream) trim(t trimming) (removed int) {
	most := s.length
	if t.byLength {
		most = max(s.length-t.length, 0)
	}
	if t.approximate && t.limit > 0 {
		most = min(most, t.limit)
	}
	if t.approximate && t.byLength && most < s.length {
		most -= most % trimRun
	}
	switch {
	case most == 0 || !t.byLength && !s.first.before(t.least):
		return 0
	case most == s.length && s.groups == 0 && (t.byLength || s.Last.before(t.least)):
		s.runner.store.Apply(Clear(s.key))
		s.length, s.first, s.changed = 0, StreamID{}, true
		return most
	}
	var ids []StreamID
	var first StreamID
	walked := 0
	s.each(allIDs, forward, most+1, func(id StreamID, fields []byte) bool {
		if len(ids) == most || t.byID && !id.before(t.least) || t.approximate && walked > trimBytes {
			first = id
			return false
		}
		ids, walked = append(ids, id), walked+len(fields)+len(s.key)
		return true
	})
	for _, id := range ids {
		s.drop(id)
	}
	s.first = first
	return len(ids)
}

// writeEntries replies with up to count entries, and returns how many. If gave is set, it hears of each, and may stop the walk before it.
func (s *stream) writeEntries(ids idRange, d direction, count int, gave func(id StreamID, bytes int) bool) (written int) {
	r, start := s.runner, len(s.runner.out.Buf)
	s.each(ids, d, count, func(id StreamID, fields []byte) bool {
		if gave != nil && !gave(id, len(fields)) || !r.holdEntry(fields) {
			return false
		}
		r.out.entry(id, fields)
		written++
		return true
	})
	r.out.headerAt(start, '*', written)
	return written
}

// entryOverhead is about what a reply spends on an entry beside its fields.
const entryOverhead = 48

func (r *Runner) holdEntry(fields []byte) bool {
	r.heldBytes += entryOverhead
	return r.hold(item{value: fields})
}

// hasGapFrom reports that XDEL has removed an entry at or after an id.
func (s *stream) hasGapFrom(id StreamID) bool {
	return s.length > 0 && !s.GreatestDeleted.isZero() && !s.GreatestDeleted.before(id)
}

// addedThrough returns how many entries the stream had had with an id, where Redis can tell that too. Otherwise it returns unknownRead.
func (s *stream) addedThrough(id StreamID) int64 {
	switch {
	case s.Added == 0:
		return 0
	case s.Last.before(id):
		return unknownRead
	case s.length == 0 || id == s.Last:
		return s.Added
	case !id.isZero() && id.before(s.GreatestDeleted), !s.GreatestDeleted.isZero() && !s.GreatestDeleted.before(s.first), s.first.before(id):
		return unknownRead
	case id == s.first:
		return s.Added - int64(s.length) + 1
	}
	return s.Added - int64(s.length)
}

// putStreamMembers takes pairs of a name and a value, as Members and MemberOf give them. It is to a stream what putValues is to a list.
func putStreamMembers(r *Runner) *wire.Refusal {
	if len(r.args)%2 != 0 {
		return ErrArity(r.command.Name)
	}
	for i := 0; i < len(r.args); i += 2 {
		if m := (Member{Name: r.args[i], Value: r.args[i+1]}); len(m.Value) > shard.MaxValueBytes || !m.FitsStream() {
			return invalid("a stream cannot have the member %.*q with that value", MaxQuotedBytes, m.Name)
		}
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		s.create()
		for i := 0; i < len(r.args); i += 2 {
			s.put(streamElement(r.args[i]), r.args[i+1])
		}
		r.out.count(s.length)
		return nil
	})
}

// put takes no name for the state.
func (s *stream) put(name, value []byte) {
	if name == nil {
		s.putState(parseStreamState(value))
		return
	}
	_, found := s.element(name)
	if !found && name[0] == entryMark {
		s.add(StoredStreamID(name), value)
		return
	}
	if !found && bytes.HasPrefix(name, groupPrefix) {
		s.groups++
	}
	s.change(shard.PutElement, name, value)
}

// putState leaves Last no lower than the last entry, which a new one could otherwise replace.
func (s *stream) putState(state StreamState) {
	if last, found := s.lastAfter(state.Last); found {
		state.Last = last
	}
	s.StreamState, s.changed = state, true
}

// lastAfter returns the id of the last entry, if that comes after another id.
func (s *stream) lastAfter(other StreamID) (last StreamID, found bool) {
	s.each(idsAfter(other), backward, 1, func(id StreamID, _ []byte) bool {
		last, found = id, true
		return false
	})
	return last, found
}

// deleteStreamMembers takes their names.
func deleteStreamMembers(r *Runner) *wire.Refusal {
	return r.withStream(func(s *stream) *wire.Refusal {
		for _, member := range r.args {
			name := streamElement(member)
			if name == nil {
				continue
			}
			switch _, found := s.element(name); {
			case !found:
			case name[0] == entryMark:
				s.drop(StoredStreamID(name))
			default:
				if s.change(shard.DeleteElement, name, nil); bytes.HasPrefix(name, groupPrefix) {
					s.groups--
				}
			}
		}
		s.findFirst()
		r.out.count(s.length)
		return nil
	})
}

// scanStreamMembers is scanValues for a stream. A cursor is 0, or the name of the member from which to go on.
func scanStreamMembers(r *Runner) *wire.Refusal {
	count, ok := parseCount(r.args[2], 1)
	if !ok {
		return ErrSyntax
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		from, cursor := streamElement(r.args[0]), []byte(nil)
		if state := s.Member(); from == nil && s.exists {
			r.pick(item{state.Name, state.Value})
			from = s.first.appendStored([]byte{entryMark})
		}
		for _, prefix := range [...][]byte{entryPrefix, groupsPrefix} {
			if bytes.Compare(from, prefix) < 0 {
				from = prefix
			}
			if cursor != nil || from[0] != prefix[0] {
				continue
			}
			s.walk(shard.Walk{Prefix: prefix, Edge: from, Expect: count}, func(name, value []byte) bool {
				member := streamMember(name, value)
				if r.picked.len() >= count || r.heldBytes > shard.MaxPageBytes {
					cursor = member.Name
					return false
				}
				return r.pick(item{member.Name, value})
			})
		}
		if r.out.Array(2); cursor == nil {
			cursor = []byte("0")
		}
		r.out.bulk(cursor)
		r.out.pairs(shard.TypeStream, &r.picked, false)
		return nil
	})
}
