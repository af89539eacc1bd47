package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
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

// writes is a primary's state for W1 and W2.
type writes struct {
	waiters       []waiter              // In order of arrival.
	held          []heldWrite           // Likewise.
	heldScopes    map[command.Scope]int // How many of their ops each has.
	bytes         int
	reservedBytes int // For the receipts of entries that are not yet applied.
	uncommitted   map[shard.RequestID]shard.Position
	overlay       command.Overlay
	deletions     *command.Term
	inheritedAt   shard.Instant
	// No waiter is settled by this commit position and this proof.
	checked struct {
		position shard.Position
		proven   shard.Instant
	}
	// The shard's clock read timeBase at timeBaseAt.
	timeBase   shard.LogTime
	timeBaseAt shard.Instant
}

// waiter is a write whose answer is known, and waits to become true.
type waiter struct {
	reply    Reply
	position shard.Position
	outcome  shard.PackedOutcome
	bytes    int
	since    shard.Instant
	unlogged bool // A failed condition. It is a read, so it waits for a round too (W1).
}

// inherit takes up the requests and the clock of the log that a takeover keeps.
func (p *primary) inherit() {
	_, p.timeBase = p.host.State.Applied(p.copy.ID)
	p.timeBaseAt, p.uncommitted = p.host.Awake(), make(map[shard.RequestID]shard.Position)
	p.deletions = p.node.deletions.Begin(p.copy.Last().Position)
	p.inheritedAt = p.host.Now
	for _, e := range p.copy.After(p.copy.Applied()) {
		receipt := e.Receipt()
		p.timeBase, p.uncommitted[receipt.Request] = receipt.Time, e.Position
	}
}

// append gives a draft the next position, the epoch, the shard's time and a date.
func (p *primary) append(d shard.Draft) shard.Entry {
	d.Epoch = p.copy.Config().Epoch
	d.Time = p.logTime()
	agreed := p.host.TimeOfDay()
	d.Date = min(max(p.host.Wall, agreed.Earliest), agreed.Latest)
	e := d.After(p.copy.Last())
	p.copy.Append(e)
	p.deletions.Note(d.Effects, e.Position)
	return e
}

// Write takes one attempt at a write. It keeps no reference to w.
func (s *Set) Write(w *shard.Write, reply Reply) {
	refusal := s.admit(w)
	if refusal == nil {
		refusal = s.pace(w)
	}
	if refusal == nil && !s.node.postmarks.Admit(w, s.host.Now, s.primary.inheritedAt) {
		refusal = wire.Refuse(wire.Conflict, "the write was held up, and a later one of the same key may have gone ahead")
	}
	if refusal != nil {
		reply(Result{Refusal: refusal, Config: s.copy.Config()})
	} else if !s.primary.hold(w, reply) {
		s.begin(w, reply)
	}
}

func (s *Set) begin(w *shard.Write, reply Reply) {
	if len(w.Parts) > 0 {
		s.takeSeries(w.Split(), reply)
	} else {
		s.take(w, reply)
	}
}

// takeSeries answers once every write that it took is settled. All of them are
// logged, so the only refusal left is Unknown, and it stands for the whole series.
//
// A write's entry may be far larger than its ops. So a series stops where the
// queue is full, and its repeat goes on from there.
func (s *Set) takeSeries(writes []shard.Write, reply Reply) {
	all, open := Result{Parts: make([]wire.Answer, len(writes))}, len(writes)
	for i := range writes {
		if i > 0 && s.primary.endsSeries() {
			all.Refusal, open = wire.Refuse(wire.Unknown, "shard %d had room for only part of the series", s.copy.ID), i
			return
		}
		s.take(&writes[i], func(r Result) {
			all.Parts[i], all.Position = wire.Answer{Position: r.Position, Outcome: r.Outcome}, max(all.Position, r.Position)
			if r.Refusal != nil {
				all.Refusal, all.Config = wire.Refuse(wire.Unknown, "%s", r.Refusal.Reason), r.Config
			}
			if open--; open == 0 {
				reply(all)
			}
		})
	}
}

// take queues the answer to a write that was admitted.
func (s *Set) take(w *shard.Write, reply Reply) {
	p := s.primary
	answer := p.recall(w)
	if answer.position == 0 {
		answer = p.evaluate(w)
	}
	answer.reply, answer.since = reply, s.host.Now
	p.waiters = append(p.waiters, answer)
	if answer.bytes == 0 {
		p.checked.position = 0 // It may be settled already.
	} else {
		s.node.gathering.arrive(s.host.Now, answer.bytes, s.node.pendingBytes > 0, w.Urgent)
	}
	p.bytes += answer.bytes
	s.node.pendingBytes += answer.bytes
	s.copy.Touch()
}

func (s *Set) admit(w *shard.Write) *wire.Refusal {
	id, p := s.copy.ID, s.primary
	switch {
	case s.host.Err != nil || !s.Leads():
		return wire.RefuseEveryWrite("%s is not the primary of shard %d", s.host.Self.Node, id)
	case p.blocked() || p.stranded():
		return wire.RefuseEveryWrite("shard %d commits nothing: %s", id, p.problem())
	case p.receipts == nil:
		return wire.RefuseEveryWrite("the new primary of shard %d is still reading the ids of recent writes", id)
	case s.awaitsIndex(w):
		return wire.Refuse(wire.Unavailable, "the new primary of shard %d is still reading the ids of older writes, and this may repeat one", id)
	case p.renewing() || p.lockedAgainst(w):
		return wire.Refuse(wire.Unavailable, "shard %d takes no writes until `cascade restore` has finished; if that was interrupted, run it with --resume", id)
	case p.lacksLevel(w):
		return wire.Refuse(wire.Unavailable, "the write needs a higher feature level than the primary of shard %d has", id)
	case p.awaitsClocks():
		return p.errNoTime()
	case len(p.waiters)+len(p.held) >= maxShardWrites || p.node.heldBytes >= maxNodeBytes || p.full():
		return wire.Refuse(wire.Overloaded, "too many writes wait on shard %d's primary", id)
	case s.host.State.Backlogged():
		return wire.Refuse(wire.Overloaded, "the disk of shard %d's primary is behind", id)
	case s.node.receipts.spent(id, 1):
		return wire.Refuse(wire.Overloaded, "the primary of shard %d has little memory left for request ids", id)
	case p.lacksRoom(w):
		return wire.Refuse(wire.Overloaded, "shard %d: %s", id, p.refusing())
	}
	return p.refuseInTie(w)
}

// pace charges a write's ops to the throttle.
func (s *Set) pace(w *shard.Write) *wire.Refusal {
	if !s.node.throttle.admit(s.copy.ID, opBytes(w), s.host.Now) {
		return wire.Refuse(wire.Overloaded, "a secondary of shard %d, or most of its followers, are behind", s.copy.ID)
	}
	return nil
}

// full reports that the entries which wait for their commit leave room for no more.
func (p *primary) full() bool {
	return p.bytes >= maxShardBytes || p.node.pendingBytes >= maxNodeBytes
}

// blocked reports that nothing has committed for so long that more writes would
// only end as Unknown.
func (p *primary) blocked() bool {
	return len(p.batches) > 0 && p.host.Now.Sub(max(p.batches[0].at, p.host.AwokeAt)) > blockedAfter
}

// recall answers a write whose id the log holds. Otherwise the position is zero (W2).
func (p *primary) recall(w *shard.Write) waiter {
	if w.ID == (shard.RequestID{}) {
		return waiter{}
	}
	receipt := p.receipts.find(w.ID)
	if position, ok := p.uncommitted[w.ID]; ok {
		receipt = p.copy.After(position - 1)[0].Receipt()
	}
	if receipt.Position != 0 {
		receipt.Outcome = command.Repeated(w.Ops, receipt.Outcome)
	}
	return waiter{position: receipt.Position, outcome: receipt.Outcome}
}

// evaluate runs a write against the end of the log, and logs its effects (W1).
func (p *primary) evaluate(w *shard.Write) waiter {
	last, scratch, before := p.copy.Last().Position, &p.node.scratch, p.node.lookedUp
	if asked := w.Asked(); asked != nil {
		p.copy.Want(p.host.Now)
		return waiter{position: last, outcome: shard.AnswerWith(p.findMarks(asked)).Pack(), unlogged: true}
	}
	scratch.Sparing = p.node.receipts.tight() // One large reply would then hold up all writes for seconds.
	effects, outcome := scratch.Evaluate(w.Ops, p, last+1, p.host.TimeOfDay())
	p.chargeWork(w, effects, before)
	if len(scratch.Due) > 0 && p.host.Err == nil {
		// Their deletes come first, so that no later read or primary finds what this write did not.
		if p.expire(scratch.Due); outcome.Failure != shard.EffectsTooLarge {
			return p.evaluate(w)
		}
		last = p.copy.Last().Position // Another try would look up as much again.
	}
	if outcome.Failure != shard.NoFailure && !w.Repeat || p.host.Err != nil {
		p.copy.Want(p.host.Now)
		return waiter{position: last, outcome: outcome.Pack(), unlogged: true}
	}
	draft := shard.Draft{Request: w.ID, Outcome: outcome.Pack(), Effects: effects}
	if p.host.Level >= shard.Level5 {
		draft.Answered = w.Answered
	}
	// Only an id that a caller chose can be used twice, and such a write is always a Repeat.
	if w.Repeat && !p.receipts.counted(w.ID) {
		draft.Outcome = draft.Outcome.WithFingerprint(shard.FingerprintOf(w.Ops))
	}
	e := p.append(draft)
	p.uncommitted[w.ID] = e.Position
	p.reserveReceipt(draft.Outcome)
	return waiter{position: e.Position, outcome: draft.Outcome, bytes: len(e.Bytes())}
}

// DeletedFrom implements command.Log.
func (p *primary) DeletedFrom(key []byte, from shard.Position) bool {
	return p.deletions.DeletedFrom(key, from)
}

// Row implements command.Log.
func (p *primary) Row(key []byte) shard.Row {
	applied := p.copy.Applied()
	if row, ok := p.overlay.Lookup(key, applied, p.copy.After(applied)); ok {
		return row
	}
	row, err := p.host.State.Lookup(p.copy.ID, key)
	p.host.Fail(err)
	p.node.lookedUp += len(row.Value)
	return row
}

// answer replies to the writes whose answers have become true.
func (p *primary) answer() {
	if !p.started() || !p.mayConfirm() || p.host.Err != nil {
		return
	}
	position, proven := p.copy.Committed().Position, p.copy.Date().Anchor
	if position == p.checked.position && proven == p.checked.proven {
		return
	}
	p.checked.position, p.checked.proven = position, proven
	p.release(func(w *waiter) bool {
		if w.position > position || w.unlogged && proven < w.since {
			return false
		}
		p.host.Counts.Writes++
		w.reply(Result{Position: w.position, Outcome: w.outcome})
		return true
	})
}

// release removes the waiters for which answered returns true.
func (p *primary) release(answered func(*waiter) bool) {
	kept := 0
	for i := range p.waiters {
		if w := &p.waiters[i]; answered(w) {
			p.bytes -= w.bytes
			p.node.pendingBytes -= w.bytes
			continue
		}
		if kept != i {
			p.waiters[kept] = p.waiters[i]
		}
		kept++
	}
	p.waiters = slices.Delete(p.waiters, kept, len(p.waiters))
}

// giveUp answers a write that this primary can no longer settle. Its entry stays.
func (p *primary) giveUp(w *waiter, why string) bool {
	code := wire.Unknown
	if w.unlogged {
		code = wire.Unavailable
	}
	w.reply(Result{Refusal: wire.Refuse(code, "shard %d: %s", p.copy.ID, why), Config: p.copy.Config()})
	return true
}

func (p *primary) expireWaiters() {
	late := func(w *waiter) bool { return p.host.Now.Sub(w.since) > answerWithin }
	if len(p.waiters) > 0 && late(&p.waiters[0]) {
		why := "its members did not answer in time"
		if problem := p.problem(); problem != "" {
			why += ": " + problem
		}
		p.release(func(w *waiter) bool { return late(w) && p.giveUp(w, why) })
	}
}

func (p *primary) abandon() {
	p.dropHeld()
	p.release(func(w *waiter) bool { return p.giveUp(w, "its primary was replaced during the write") })
}
