package writes

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/cascade-kv/cascade/internal/shard"
)

// senderBytes is about the memory that a sender takes in unanswered, beside its outcomes.
const senderBytes = 96

// unanswered has the large outcomes that their senders may still ask for again. See shard.Answered.
type unanswered struct {
	senders map[shard.Sender]*senderOutcomes // None of them is empty.
	bytes   int
}

type senderOutcomes struct {
	answered shard.Serial // The highest that the sender has reported.
	kept     []keptOutcome
}

// keptOutcome is one of a list that is in the order of the log.
type keptOutcome struct {
	position shard.Position
	serial   shard.Serial
	outcome  shard.PackedOutcome
}

func (k *keptOutcome) bytes() int { return int(unsafe.Sizeof(*k)) + len(k.outcome) }

// add drops the outcomes that a receipt reports as answered, and reports whether it keeps the receipt's own.
func (u *unanswered) add(r *shard.Receipt) (kept bool) {
	if r.Answered == 0 {
		return false
	}
	sender, answered := r.Request.Sender(), r.AnsweredUpTo()
	s := u.senders[sender]
	if r.Outcome.Droppable() {
		if s == nil {
			s = u.addSender(sender)
		}
		own := keptOutcome{r.Position, r.Request.Serial(), bytes.Clone(r.Outcome)}
		s.kept, kept = append(s.kept, own), true
		u.bytes += own.bytes()
	}
	if s != nil && answered > s.answered {
		s.answered = answered
		u.drop(sender, func(k keptOutcome) bool { return k.serial <= answered })
	}
	return kept
}

func (u *unanswered) addSender(sender shard.Sender) *senderOutcomes {
	if u.senders == nil {
		u.senders = make(map[shard.Sender]*senderOutcomes)
	}
	u.senders[sender] = new(senderOutcomes)
	u.bytes += senderBytes
	return u.senders[sender]
}

func (u *unanswered) drop(sender shard.Sender, needless func(keptOutcome) bool) {
	s := u.senders[sender]
	s.kept = slices.DeleteFunc(s.kept, func(k keptOutcome) bool {
		if !needless(k) {
			return false
		}
		u.bytes -= k.bytes()
		return true
	})
	if len(s.kept) == 0 {
		delete(u.senders, sender)
		u.bytes -= senderBytes
	}
}

// forgetBefore drops what senders have left behind that never wrote again.
func (u *unanswered) forgetBefore(position shard.Position) {
	for sender := range u.senders {
		u.drop(sender, func(k keptOutcome) bool { return k.position < position })
	}
}

// find returns the outcome of a sender's write at a position, or shard.Dropped.
func (u *unanswered) find(sender shard.Sender, position shard.Position) shard.PackedOutcome {
	if s := u.senders[sender]; s != nil {
		i, found := slices.BinarySearchFunc(s.kept, position, func(k keptOutcome, p shard.Position) int { return cmp.Compare(k.position, p) })
		if found {
			return s.kept[i].outcome
		}
	}
	return shard.Dropped
}
