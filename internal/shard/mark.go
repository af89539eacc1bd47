package shard

import (
	"encoding/binary"
	"slices"
)

// Mark records a Redis watch as the request id of a write that changes nothing. That outlasts any fault, shows in no
// read, and is forgotten after RequestMemory. See journal/lost-watches.md.
type Mark struct {
	Subject Subject
	Watch   WatchID
	Kind    MarkKind
}

// Subject is a hash of what a Mark is about, up to MaxSubject.
type Subject uint64

// WatchID tells the marks of one Subject apart. It goes up to MaxWatchID.
type WatchID uint64

// MarkKind is what a Mark says.
type MarkKind uint8

// The kinds of Mark.
const (
	WatchBegun MarkKind = iota
	WatchEnded
	TransactionTaken
)

// A mark's id has its watch, its kind, its subject and then markSign.
const (
	MaxWatchID WatchID = 1<<watchBits - 1
	MaxSubject Subject = 1<<48 - 1

	watchBits = 40
	subjectAt = 6
	signAt    = 12
	markSign  = "\xffwat"
)

// MaxMarks is the most that an Inquiry may ask about, or is told of.
const MaxMarks = 4 * MaxBatchKeys

// ID returns the request id that stands for m.
func (m Mark) ID() (id RequestID) {
	binary.LittleEndian.PutUint64(id[:], uint64(m.number()))
	binary.LittleEndian.PutUint64(id[subjectAt:], uint64(m.Subject))
	copy(id[signAt:], markSign)
	return id
}

// As returns the mark of another kind for the same watch.
func (m Mark) As(kind MarkKind) Mark { return Mark{m.Subject, m.Watch, kind} }

func (m Mark) number() int64 { return int64(m.Watch) | int64(m.Kind)<<watchBits }

func markOf(subject Subject, number int64) Mark {
	return Mark{subject & MaxSubject, WatchID(number) & MaxWatchID, MarkKind(number >> watchBits)}
}

// Mark returns the mark that id stands for, if there is one.
func (id RequestID) Mark() (Mark, bool) {
	if string(id[signAt:]) != markSign {
		return Mark{}, false
	}
	return markOf(Subject(binary.LittleEndian.Uint64(id[subjectAt:])), int64(binary.LittleEndian.Uint64(id[:]))), true
}

// noVersion is one that no key has, and that no Redis client can name.
const noVersion Position = 1 << 63

// Inquiry returns a write that only asks the shard of a key for marks. A WatchBegun stands for every watch of its subject,
// and any other mark for itself. The write fails, with an outcome for MarksIn. A primary of an earlier release names none.
func Inquiry(key []byte, asked []Mark) Write {
	op := Op{Kind: OpCheck, Key: key, If: IfVersion, Version: noVersion}
	for _, m := range asked {
		id := m.ID()
		op.Value = append(op.Value, id[:]...)
	}
	return Write{Ops: []Op{op}}
}

// Asked returns what an Inquiry asks for, and nil for any other write.
func (w *Write) Asked() (asked []Mark) {
	if len(w.Ops) != 1 || w.Ops[0].Kind != OpCheck || w.Ops[0].If != IfVersion || w.Ops[0].Version != noVersion {
		return nil
	}
	for piece := range slices.Chunk(w.Ops[0].Value, len(RequestID{})) {
		var id RequestID
		copy(id[:], piece)
		if m, ok := id.Mark(); ok && len(asked) < MaxMarks {
			asked = append(asked, m)
		}
	}
	return asked
}

// AnswerWith returns the outcome of an Inquiry. A watch that has ended may be left out, or else has both its marks.
func AnswerWith(found []Mark) Outcome {
	o := Outcome{Failure: ConditionFailed, Results: []int64{0}}
	for _, m := range found[:min(len(found), MaxMarks)] {
		o.Results = append(o.Results, int64(m.Subject), m.number())
	}
	return o
}

// MarksIn takes the results of an Inquiry. If it returns MaxMarks, there may be more.
func MarksIn(results []int64) (found []Mark) {
	for i := 2; i < len(results); i += 2 {
		found = append(found, markOf(Subject(results[i-1]), results[i]))
	}
	return found
}
