package writes

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// answerWithin is how long a write may be held, and then how long it may wait for its commit.
const answerWithin = 3 * time.Second

// answers are those of a term that are known, and wait to become true.
type answers struct {
	waiters []waiter // The oldest first.
	bytes   int      // Of their entries.
	// No waiter is settled by this commit position and this proof.
	checked struct {
		position shard.Position
		proven   shard.Instant
	}
}

type waiter struct {
	reply    Reply
	position shard.Position
	outcome  shard.PackedOutcome
	bytes    int
	since    shard.Instant
	unlogged bool // It is a read, so it waits for a round too (W1).
}

func (t *Term) await(answer waiter) {
	answer.since = t.host.Now
	t.waiters = append(t.waiters, answer)
	if answer.bytes == 0 {
		t.checked.position = 0 // It may be settled already.
	} else {
		t.node.pending++
	}
	t.bytes += answer.bytes
	t.node.pendingBytes += answer.bytes
	t.copy.Touch()
}

// Answer replies to the writes whose answers have become true. It is for a primary that may confirm them.
func (t *Term) Answer() {
	position, proven := t.copy.Committed().Position, t.copy.Date().Anchor
	if position == t.checked.position && proven == t.checked.proven {
		return
	}
	t.checked.position, t.checked.proven = position, proven
	t.release(func(w *waiter) bool {
		if w.position > position || w.unlogged && proven < w.since {
			return false
		}
		t.host.Counts.Writes++
		w.reply(Result{Position: w.position, Outcome: w.outcome})
		return true
	})
}

// release removes the waiters for which answered returns true.
func (t *Term) release(answered func(*waiter) bool) {
	kept := 0
	for i := range t.waiters {
		if w := &t.waiters[i]; answered(w) {
			if w.bytes > 0 {
				t.node.pending--
			}
			t.bytes -= w.bytes
			t.node.pendingBytes -= w.bytes
			continue
		}
		if kept != i {
			t.waiters[kept] = t.waiters[i]
		}
		kept++
	}
	t.waiters = slices.Delete(t.waiters, kept, len(t.waiters))
}

// giveUp answers a write that this primary can no longer settle. Its entry stays.
func (t *Term) giveUp(w *waiter, why string) bool {
	code := wire.Unknown
	if w.unlogged {
		code = wire.Unavailable
	}
	w.reply(Result{Refusal: wire.Refuse(code, "shard %d: %s", t.copy.ID, why), Config: t.copy.Config()})
	return true
}

// Tick gives up the writes that have waited too long for their commit.
func (t *Term) Tick() {
	late := func(w *waiter) bool { return t.host.Now.Sub(w.since) > answerWithin }
	if len(t.waiters) > 0 && late(&t.waiters[0]) {
		why := "its members did not answer in time"
		if problem := t.leader.Problem(); problem != "" {
			why += ": " + problem
		}
		t.release(func(w *waiter) bool { return late(w) && t.giveUp(w, why) })
	}
}
