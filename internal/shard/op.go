package shard

import "slices"

// OpKind says what an Op does, and what its result means.
type OpKind uint8

// The kinds of Op. An optional op whose condition fails has the result 0.
const (
	OpPut       OpKind = iota + 1 // Stores Value. Result: 1.
	OpDelete                      // Result: 1 if the key existed, else 0.
	OpIncrement                   // Adds Number to a decimal int64, absent being 0, and keeps the expiry. Result: the sum.
	OpExpire                      // Changes only the expiry. Result: 1 if the key exists, else 0; with ExpiryNever, 1 only if it had one.
	OpCheck                       // Only tests the condition; see also Unchanged and command.TimeRange. Result: 1.
	OpDeleteTag                   // Deletes every key whose tag is Key. Takes no condition. Result: 1.
	// OpCommand runs the Command in Value, whose first key is Key. Result: its reply, if that is an
	// integer. Any other is among the outcome's Replies.
	OpCommand
	// OpRead has the key's row as its reply, with the value as its Number says; see ReadNoValue and command.RowIn. Result: the time of day.
	OpRead
	OpTryIncrement // An OpIncrement whose failure is only its own, and becomes its reply.
)

// The Numbers of an OpRead.
const (
	ReadNoValue = iota
	ReadValue
	// ReadShortValue fails the write with EffectsTooLarge if the value is over MaxSparingReplyBytes. It needs Level5.
	ReadShortValue
)

// Condition is what an Op requires of its key.
type Condition uint8

// The conditions.
const (
	Always    Condition = iota
	IfVersion           // The key's version is Op.Version. Zero means "absent".
	IfExists
	IfString // The key exists, and holds one.
	IfNoCollection
	// These test the expiry of a key that exists. No expiry counts as later than any.
	IfPersistent
	IfExpiring
	IfExtends          // The op's expiry is later than the key's.
	IfShortens         // It is sooner.
	IfShortensExpiring // It is sooner, and the key has one.
	// IfStillAbsent is Unchanged for a key that was absent at the position in Op.Version.
	IfStillAbsent
)

// Expiry says when the key of an OpPut or OpExpire expires.
type Expiry uint8

// The kinds of Expiry. A time that has passed deletes the key.
const (
	ExpiryNever Expiry = iota
	ExpiryKeep         // As the key does now.
	ExpiryAfter        // Op.Number milliseconds from now.
	ExpiryAt           // At the WallTime in Op.Number.
)

// Op is one step of a write. A write's ops apply in order and atomically, and
// each sees the ones before it.
type Op struct {
	Kind     OpKind
	Key      []byte
	Value    []byte
	Number   int64
	Expiry   Expiry
	If       Condition
	Version  Position
	Optional bool // A failed condition skips this op, and does not fail the write. Nor does the error of an OpCommand.
}

// Unchanged returns an op that fails if a key has been written since a read found it
// with this version at this position. An absent key has no version to show that, so
// Number is then the first position at which it must not have been deleted.
func Unchanged(key []byte, version, readAt Position) Op {
	op := Op{Kind: OpCheck, Key: key, If: IfVersion, Version: version}
	if version == 0 {
		op.Number = int64(readAt + 1)
	}
	return op
}

// The flags in the Number of an OpCommand.
const (
	ownChange = 1 << iota // It has been SetApart.
	// LoneScript marks a script that is all of its caller's write. Should it share an entry with others, and that
	// not be short, the write fails with EffectsTooLarge. Its sender then tries again in parts, so nobody waits for it.
	LoneScript
	// ForwardsMessages marks a script whose sender publishes its messages for other shards: see command.CutMessages.
	// A primary of an earlier release takes no note of it, and refuses those messages.
	ForwardsMessages
)

// SetApart marks the first OpCommand among the ops of one caller's write, which is to share an entry with others. The changes
// before it then stay in the log, for feeds to show.
func SetApart(ops []Op) {
	if i := slices.IndexFunc(ops, func(op Op) bool { return op.Kind == OpCommand }); i >= 0 {
		ops[i].Number |= ownChange
	}
}

// IsApart reports that SetApart has marked the op.
func (o *Op) IsApart() bool { return o.Kind == OpCommand && o.Number&ownChange != 0 }

// Adds reports whether the op may add data to a disk.
func (o Op) Adds() bool {
	switch o.Kind {
	case OpDelete, OpDeleteTag, OpCheck, OpRead:
		return false
	case OpCommand:
		switch string(Command(o.Value).Name()) {
		case "del", "unlink", "getdel", "delifeq":
			return false
		}
	}
	return true
}

// Due reports whether the key's time has come by now.
func (r Row) Due(now WallTime) bool { return r.ExpiresAt != 0 && r.ExpiresAt <= now }

// Shard returns the shard that the op belongs to.
func (o *Op) Shard(shards int) ID {
	switch o.Kind {
	case OpDeleteTag:
		return OfTag(o.Key, shards)
	case OpPublish:
		return Of(o.Message().Home(), shards)
	}
	return Of(o.Key, shards)
}

// Write is a request to change one shard.
type Write struct {
	ID RequestID
	// Answered may be set if the ID is counted, and not a caller's own.
	Answered Answered
	// Repeat says that an earlier attempt may still be on its way. The primary
	// then logs a failure, or a write that changes nothing, so that the earlier attempt cannot succeed later.
	Repeat bool
	// Urgent says that its caller's next writes wait for this one's answer, so a busy primary
	// does not hold it back for company.
	Urgent bool
	// Modest says that its token writes far less than another at the same server, so it is shed last. It is sent beside
	// each attempt that goes to a forwarder, from Level5 on.
	Modest bool
	// StartBy, if not zero, is the request's deadline on the primary's clock, with the time that that has lost (W4). It is not sent.
	StartBy Instant
	// Postmark is sent beside each attempt.
	Postmark Postmark
	Ops      []Op
	// Parts, if set, make this a series: several writes to one shard that take
	// effect in order, each in an entry of its own. ID and Repeat are then unused.
	Parts []Part
}

// Part is one write of a series. It takes the next Ops of the series' ops.
type Part struct {
	ID       RequestID
	Answered Answered
	Ops      int
}

// Series joins writes that have ids, and returns a lone one as it is.
func Series(writes []Write) (all Write) {
	if len(writes) == 1 {
		return writes[0]
	}
	for _, w := range writes {
		all.Ops, all.Parts = append(all.Ops, w.Ops...), append(all.Parts, Part{ID: w.ID, Answered: w.Answered, Ops: len(w.Ops)})
	}
	return all
}

// Split returns the writes of a series. Each logs even a failure, so a log holds a
// prefix of the series, and repeating the series completes it in order (W2).
func (w *Write) Split() []Write {
	writes, ops := make([]Write, len(w.Parts)), w.Ops
	for i, part := range w.Parts {
		writes[i], ops = Write{ID: part.ID, Answered: part.Answered, Repeat: true, Urgent: w.Urgent, Ops: ops[:part.Ops]}, ops[part.Ops:]
	}
	return writes
}

// Failure says why a write changed nothing.
type Failure uint8

// The failures.
const (
	NoFailure Failure = iota
	ConditionFailed
	NotAnInteger
	IntegerOverflow
	EffectsTooLarge
	RequestReused // Its id belongs to a different write.
	WrongType
	CommandFailed // The only one of the Replies says why.
	// OutcomeDropped answers a late duplicate of a write that was logged, and whose sender has since reported it as Answered.
	// Unlike the others, it does not say that nothing changed.
	OutcomeDropped
)

// Outcome is what a write's caller is told, the first time and on any repeat.
type Outcome struct {
	Failure Failure
	Results []int64 // One for each op. After a failure, the index of the op that failed; see also command.Missed.
	// Replies is nil, or has one for each result. It is in RESP, and empty where the result says it all.
	Replies [][]byte
}
