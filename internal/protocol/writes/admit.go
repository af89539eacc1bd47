package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Bounds on what waits at a primary.
const (
	maxShardWrites = 16384
	maxShardBytes  = 16 << 20
	// DefaultWaitingBytes is the default of Memory.Waiting, of which one shard may take half.
	DefaultWaitingBytes = 64 << 20
)

// Result is the answer to one attempt at a write.
type Result struct {
	Refusal  *wire.Refusal
	Config   shard.Config // With a refusal, the newest known.
	Position shard.Position
	Outcome  shard.PackedOutcome
	Parts    []wire.Answer // For a series.
}

// Reply takes a write's Result, exactly once. It must not call back.
type Reply func(Result)

// Write takes one attempt at a write. It keeps no reference to w.
func (t *Term) Write(w *shard.Write, reply Reply) {
	if refusal := t.admit(w); refusal != nil {
		reply(Result{Refusal: refusal, Config: t.copy.Config()})
		return
	}
	r := &t.node.arrived
	*r = request{write: w, reply: reply, since: t.host.Now}
	if len(w.Parts) > 0 {
		r.series = newSeries(w, reply)
	}
	if t.leader.InDoubt() {
		r.needs = OneMember
	}
	if t.placeBehind(r) || r.needs != Unchecked || !t.advance(r) {
		t.hold(*r)
	}
	*r = request{}
}

// admit returns why a write that has just arrived is refused, or else counts it.
func (t *Term) admit(w *shard.Write) *wire.Refusal {
	if refusal := t.refusal(w); refusal != nil {
		return refusal
	}
	switch {
	case len(t.waiters)+len(t.held) >= maxShardWrites || t.node.heldBytes >= t.node.maxBytes:
		return t.errTooMany()
	case t.leader.Paces(w):
		return wire.Refuse(wire.Overloaded, "a secondary of shard %d, or most of its followers, are behind", t.copy.ID)
	case !t.node.postmarks.Admit(w, t.host.Now, t.beganAt):
		return errOvertaken()
	}
	return nil
}

// refusal returns why a write cannot be logged now, or nil. It is asked again for one that was held.
func (t *Term) refusal(w *shard.Write) *wire.Refusal {
	if refusal := t.leader.Refusal(w); refusal != nil {
		return refusal
	}
	id := t.copy.ID
	switch {
	case !t.index.Ready():
		return wire.RefuseEveryWrite("the new primary of shard %d is still reading the ids of recent writes", id)
	case t.index.awaitedBy(w):
		return wire.Refuse(wire.Unavailable, "the new primary of shard %d is still reading the ids of older writes, and this may repeat one", id)
	case t.lacksLevel(w):
		return wire.Refuse(wire.Unavailable, "the write needs a higher feature level than the primary of shard %d has", id)
	case t.full():
		return t.errTooMany()
	case t.host.State.Backlogged():
		return wire.Refuse(wire.Overloaded, "the disk of shard %d's primary is behind", id)
	case t.node.receipts.spent(id, 1):
		return wire.Refuse(wire.Overloaded, "the primary of shard %d has little memory left for request ids", id)
	}
	return t.refuseInTie(w)
}

func errOvertaken() *wire.Refusal {
	return wire.Refuse(wire.Conflict, "the write was held up, and a later one of the same key may have gone ahead")
}

func (t *Term) errTooMany() *wire.Refusal {
	return wire.Refuse(wire.Overloaded, "too many writes wait on shard %d's primary", t.copy.ID)
}

// full reports that the entries which wait for their commit leave room for no more.
func (t *Term) full() bool {
	return t.bytes >= min(maxShardBytes, t.node.maxBytes/2) || t.node.pendingBytes >= t.node.maxBytes
}

// lacksLevel reports that a write needs a higher feature level. Its sender may only have heard of the rise sooner.
func (t *Term) lacksLevel(w *shard.Write) bool {
	level := t.host.Level.Number()
	return level < shard.NewestLevel && slices.ContainsFunc(w.Ops, func(op shard.Op) bool { return command.LevelOf(&op) > level })
}
