package writes

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// advance takes as many of a request's writes as it can now, and reports whether the request has ended.
// Otherwise the request says what it waits for.
func (t *Term) advance(r *request) (ended bool) {
	for {
		answer, refusal := t.settle(r)
		if refusal != nil {
			t.refuse(r, refusal)
			return true
		}
		if answer.position == 0 {
			return false
		}
		var last bool
		answer.reply, last = r.takeNext()
		t.await(answer)
		if last {
			return true
		}
		// A write's entry may be far larger than its ops, so a series that was admitted whole may not fit.
		if t.full() || t.node.receipts.spent(t.copy.ID, int(time.Second/Tick)) {
			t.refuse(r, wire.Refuse(wire.Overloaded, "shard %d had room for only part of the series", t.copy.ID))
			return true
		}
	}
}

// settle returns the answer to a request's next write, which it logs if need be. The position is zero if the write must wait.
func (t *Term) settle(r *request) (waiter, *wire.Refusal) {
	w, done := r.next(), r.work
	r.work = nil
	// Another attempt may have taken the id while a worker had this one.
	if first := t.recall(w); first.position != 0 {
		return first, nil
	}
	if asked := w.Asked(); asked != nil {
		return t.unlogged(shard.AnswerWith(t.findMarks(asked)).Pack()), nil
	}
	// Many workers may have begun while there was room for large replies. This one starts over, and is then sparing.
	if done != nil && t.node.receipts.tight() && done.hasLargeReplies() {
		done = nil
	}
	for {
		var e *evaluation
		switch {
		case done != nil:
			e, done = &done.evaluation, nil
		case r.place == inStep:
			e = t.evaluateInStep(r)
			e.findOverwritten(t.duePlacesOf(e))
		default:
			return waiter{}, nil
		}
		switch e.obstacle {
		case none:
			if t.isOvertaken(r, e) {
				return waiter{}, errOvertaken()
			}
			// The deletes of due keys come first, so that no later read or primary finds what this write did not.
			if t.expireFound(e) {
				return t.log(w, e), nil
			}
		case uncheckedTime:
			r.needs, r.checked = e.needs, t.leader.TimeCheck(r.since)
			if r.place == shortWorker {
				r.place = inStep // It has left the rows in memory.
			}
			if r.checked < r.needs {
				return waiter{}, nil
			}
		case notNow:
			r.place = shortWorker
		case overBudget:
			if e.failIfCrowded(w.Ops) {
				return t.log(w, e), nil
			}
			r.place = longWorker
		case behindDeletes:
			r.place = longWorker
		case unreservedKey:
			t.claim(r, e.wanted)
			return waiter{}, nil
		case disputedLife:
			return waiter{}, t.errNoLifetimes()
		case disputedTime:
			return waiter{}, wire.Refuse(wire.Overloaded, "shard %d cannot tell the time: its primary %s %v", t.copy.ID, t.host.Self.Node, t.host.Clocks.Tie)
		case disputedKey:
			return waiter{}, t.errDisputed()
		case failedDisk:
			t.host.Fail(e.err)
			return waiter{}, wire.RefuseEveryWrite("the disk of shard %d's primary has failed", t.copy.ID)
		}
	}
}

// recall answers a write whose id the log holds. Otherwise the position is zero (W2).
func (t *Term) recall(w *shard.Write) waiter {
	if w.ID == (shard.RequestID{}) {
		return waiter{}
	}
	receipt := t.index.receipts.find(w.ID)
	if position := t.unapplied.find(w.ID, t.copy.Applied()); position != 0 {
		receipt = t.copy.After(position - 1)[0].Receipt()
	}
	if receipt.Position != 0 {
		receipt.Outcome = t.repeated(w, receipt.Outcome)
	}
	return waiter{position: receipt.Position, outcome: receipt.Outcome}
}

// repeated returns the answer to a write whose id has had some outcome.
func (t *Term) repeated(w *shard.Write, first shard.PackedOutcome) (answer shard.PackedOutcome) {
	defer t.host.OnBug.Catch(func() { answer = shard.Dropped })
	return command.Repeated(w.Ops, first)
}

// log gives a write its entry (W1), unless it has changed nothing and no other attempt at it can be on its way.
func (t *Term) log(w *shard.Write, e *evaluation) waiter {
	draft := shard.Draft{Request: w.ID, Outcome: e.outcome.Pack(), Effects: e.effects, Answered: w.Answered}
	switch {
	case w.Repeat: // Without an entry, the earlier attempt could still apply after this answer.
	case e.outcome.Failure != shard.NoFailure:
		return t.unlogged(draft.Outcome)
	case len(e.effects) == 0 && draft.Answered != 0: // An older sender would believe this answer even after it had sent a repeat.
		return t.unlogged(draft.Outcome.Unlogged())
	}
	// Only an id that a caller chose can be used twice, and such a write is always a Repeat.
	if w.Repeat && !t.index.receipts.counted(w.ID) {
		draft.Outcome = draft.Outcome.WithFingerprint(shard.FingerprintOf(w.Ops))
	}
	entry, logged := t.Append(draft)
	if !logged {
		e.failAsTooLarge()
		return t.log(w, e)
	}
	t.unapplied.add(w.ID, entry.Position, t.copy.Applied())
	t.index.reserve(draft.Outcome)
	t.leader.Logged(w, e.effects, len(entry.Bytes()))
	return waiter{position: entry.Position, outcome: draft.Outcome, bytes: len(entry.Bytes())}
}

// unlogged returns the answer to a write that has only read the end of the log.
func (t *Term) unlogged(outcome shard.PackedOutcome) waiter {
	t.copy.Want(t.host.Now)
	return waiter{position: t.copy.Last().Position, outcome: outcome, unlogged: true}
}
