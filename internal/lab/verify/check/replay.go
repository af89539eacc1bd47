package check

import (
	"slices"
	"sort"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// replica is what a key must hold at a point of its replay.
type replica struct {
	value    history.Value
	writer   touch            // Who set value; zero at first, and after an expiry.
	seenBy   *history.Op      // The last read that agreed.
	known    history.Position // Up to where the value is certain.
	floating []touch          // Not yet used to explain a change.
	shown    shownVersion     // By the last read that gave one.
}

// replay walks a key's log in position order. A read must show the last write
// at or before its position. Any other change needs a write with an unknown
// outcome to explain it, and each of those explains only one.
func (r *run) replay(k *key) {
	state := replica{floating: slices.Clone(k.floating)}
	reads, writes := 0, 0
	for _, t := range k.placed {
		switch t.item.Action {
		case history.Saw, history.Expected:
			reads++
			r.replayRead(&state, t)
		case history.Added:
			writes++
			if t.item.Value == history.Absent { // The sum was not returned.
				state.write(t, state.value+1)
				continue
			}
			if !state.reach(t.item.Value-1, t.at()-1, t) {
				r.blame(&state, t, t.item.Value-1)
			}
			state.write(t, t.item.Value)
		default:
			writes++
			state.write(t, t.item.Value)
		}
	}
	r.count(ExactReads, reads)
	r.count(AppliedOnce, writes)
}

func (s *replica) write(t touch, value history.Value) {
	s.value, s.writer, s.seenBy, s.known = value, t, nil, t.at()
}

func (r *run) replayRead(s *replica, t touch) {
	if !s.reach(t.item.Value, t.at(), t) {
		r.blame(s, t, t.item.Value)
		return
	}
	version := t.item.Version
	wrongVersion := version > t.at() || s.value == history.Absent ||
		s.writer.fact != nil && s.writer.placed() && version != s.writer.least && !renames(version, s.writer.least)
	if version != 0 && t.Kind != history.Feed {
		shown := shownVersion{write: s.writerOp(), in: generationOf(t.at()), version: version}
		if wrongVersion || shown.contradicts(s.shown) {
			r.fail(ExactReads, proof{s.writerOp(), t.Op}, "key #%d showed the wrong version, %d", t.item.Slot, version)
		}
		s.shown = shown
	}
	s.seenBy, s.known = t.Op, t.at()
}

// reach reports whether the key can hold value at a position, and if so moves
// there.
func (s *replica) reach(value history.Value, at history.Position, reader touch) bool {
	if value == s.value {
		return true
	}
	if at <= s.known {
		return false
	}
	if reader.item.Slot == history.CounterSlot {
		for s.value < value && s.use(reader, func(i *history.Item) bool { return i.Action == history.Added }) {
			s.value++
		}
		return s.value == value
	}
	expires := func(i *history.Item) bool { return i.Action == history.StoredBrief }
	switch {
	case value == history.Absent && s.writer.fact != nil && expires(s.writer.item):
		s.writer = touch{}
	case s.use(reader, func(i *history.Item) bool { return i.Value == value }):
	case value == history.Absent && s.use(reader, expires):
	default:
		return false
	}
	s.value = value
	return true
}

// use spends a floating write that matches and was sent before the read ended.
func (s *replica) use(reader touch, matches func(*history.Item) bool) bool {
	i := slices.IndexFunc(s.floating, func(w touch) bool { return w.Start <= reader.End && matches(w.item) })
	if i < 0 {
		return false
	}
	s.writer = s.floating[i]
	s.floating = slices.Delete(s.floating, i, i+1)
	return true
}

func (s *replica) writerOp() *history.Op {
	if s.writer.fact == nil {
		return nil
	}
	return s.writer.Op
}

// blame reports that t found got where the log has something else, under the
// rule that says most about the cause.
func (r *run) blame(s *replica, t touch, got history.Value) {
	rule, writer := ExactReads, s.writerOp()
	switch {
	case t.Kind == history.Dump:
		rule = Dumps
	case t.item.Slot == history.CounterSlot && got > s.value:
		rule = AppliedOnce
	case writer != nil && writer.Result != history.OK:
		rule = NoDirtyReads
	case writer != nil && (t.Is(history.Final) || t.item.Action == history.Added):
		rule = Durable
	case t.item.Action == history.Expected:
		rule = Linearizable
	}
	r.fail(rule, proof{writer, s.seenBy, t.Op}, "key #%d held %v at position %d, where its log has %v",
		t.item.Slot, got, t.at(), s.value)
}

// replayPrivate checks a key that one session writes and reads in turn, without
// positions. Such a session must always see its own last write.
func (r *run) replayPrivate(k *key) {
	var state replica
	for _, t := range k.private {
		switch {
		case t.item.Changes() && t.Result == history.OK:
			state.write(t, t.item.Value)
		case t.item.Changes():
			state.floating = append(state.floating, t)
		case state.reach(t.item.Value, unbounded, t):
			state.seenBy = t.Op
		default:
			rule := Sessions
			if t.Is(history.Final) {
				rule = Durable
			}
			r.fail(rule, proof{state.writerOp(), state.seenBy, t.Op},
				"key #%d showed %v after its session had written or seen %v", k.slot, t.item.Value, state.value)
		}
	}
	if len(k.private) > 0 {
		r.count(Sessions, len(k.private))
	}
}

// boundPlainReads narrows the position of each read that named none to the span
// in which the key held the value that it showed.
func (k *key) boundPlainReads() {
	if len(k.plain) == 0 {
		return
	}
	index := map[history.Value]int{}
	var removals []int // Writes after which the key may be absent.
	for i, w := range k.writes {
		index[w.item.Value] = i
		if w.item.Action == history.Deleted || w.item.Action == history.StoredBrief {
			removals = append(removals, i)
		}
	}
	// earliest[i] is when the first of removals[i:] was sent.
	earliest := make([]history.Time, len(removals))
	for i := len(removals) - 1; i >= 0; i-- {
		earliest[i] = k.writes[removals[i]].Start
		if i+1 < len(removals) {
			earliest[i] = min(earliest[i], earliest[i+1])
		}
	}
	floatingRemoval := slices.ContainsFunc(k.floating, func(w touch) bool { return w.item.Action != history.Stored })
	for _, read := range k.plain {
		i, found := index[read.item.Value]
		switch {
		case read.item.Value != history.Absent && found:
			read.least = max(read.least, k.writes[i].least)
		case read.item.Value != history.Absent || floatingRemoval:
			continue
		default:
			i = -1
			if n := sort.Search(len(earliest), func(n int) bool { return earliest[n] > read.End }); n > 0 {
				i = removals[n-1]
			}
		}
		if i+1 < len(k.writes) {
			read.most = min(read.most, k.writes[i+1].least-1)
		}
	}
}
