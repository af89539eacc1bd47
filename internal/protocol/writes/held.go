package writes

import (
	"iter"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A request that cannot be taken at once is held, and reserves its keys. Later writes of those keys wait behind it,
// so it cannot overwrite one that its caller sent after giving up, and a worker can rely on what it has read.
// Writes of other keys pass it.

// heldOpBytes is about the memory of a held request for each op and once more, beside its keys and values.
const heldOpBytes = 256

// line is a term's held requests.
type line struct {
	held      []*request // In order of arrival.
	reserved  map[command.Scope]reservation
	lastTurn  turn
	listed    bool // In Node.holding.
	worksLong bool // A worker has a long write of this term, which may have been given up.
}

// turn numbers the held requests in order.
type turn uint64

// reservation is the held requests that touch one scope. Those of a key end in their order, and those of a tag in any.
type reservation struct {
	latest *request
	ops    int
}

// placeBehind notes which held requests a new one must wait for, and reports whether there are any.
// The latest of each key is enough, since that waits in turn for the earlier ones.
func (l *line) placeBehind(r *request) (waits bool) {
	if len(l.held) == 0 {
		return false
	}
	if earlier := l.reserved[command.WholeShard].latest; earlier != nil {
		r.after = append(r.after, earlier)
	}
	ops := r.write.KeyByKey()
	for i := range ops {
		_, follows := command.ScopesOf(&ops[i])
		for _, scope := range follows {
			earlier := l.reserved[scope].latest
			if earlier == nil {
				continue
			}
			r.afterAll = r.afterAll || ops[i].Kind == shard.OpDeleteTag
			r.needs = max(r.needs, min(earlier.needs, OneMember)) // It will probably need the time too, and one ping then serves both.
			r.after = append(r.after, earlier)
		}
	}
	r.after = slices.Compact(r.after)
	return len(r.after) > 0
}

// reserves reports that a held request may touch a key.
func (l *line) reserves(key []byte) bool {
	if len(l.held) == 0 {
		return false
	}
	_, follows := command.ScopesOf(&shard.Op{Key: key})
	return l.reserved[follows[0]].ops+l.reserved[follows[1]].ops+l.reserved[command.WholeShard].ops > 0
}

// hold copies a request out of its caller's memory, and puts it at the end of the line.
func (t *Term) hold(arrived request) {
	r := &arrived
	r.write = r.write.Clone()
	if r.series != nil {
		r.series.writes = r.write.Split()
	}
	if t.reserved == nil {
		t.reserved = make(map[command.Scope]reservation)
	}
	t.lastTurn++
	r.turn = t.lastTurn
	for scope := range r.scopes() {
		t.reserve(scope, r)
	}
	r.bytes = r.write.Bytes() + heldOpBytes*(len(r.write.Ops)+1)
	t.node.heldBytes += r.bytes
	t.held = append(t.held, r)
	if !t.listed {
		t.listed, t.node.holding = true, append(t.node.holding, t)
	}
	if r.checked < r.needs {
		t.leader.AskTime()
	} else if len(r.after) == 0 && !r.afterAll {
		t.startWork(r)
	}
}

func (l *line) reserve(scope command.Scope, r *request) {
	all := l.reserved[scope]
	if all.latest == nil || all.latest.turn < r.turn {
		all.latest = r
	}
	all.ops++
	l.reserved[scope] = all
}

// scopes yields what a request reserves.
func (r *request) scopes() iter.Seq[command.Scope] {
	return func(yield func(command.Scope) bool) {
		for _, scope := range r.claims {
			if !yield(scope) {
				return
			}
		}
		ops := r.write.KeyByKey()
		for i := range ops {
			touches, _ := command.ScopesOf(&ops[i])
			if !yield(touches[0]) || !yield(touches[1]) {
				return
			}
		}
	}
}

// ReviewHeld goes on with each held request that waits for nothing, in their order. The older ones run out of time first,
// so none ends before one that it waits for.
func (t *Term) ReviewHeld() {
	inDoubt := t.leader.InDoubt()
	first := true        // Every earlier request has ended.
	timeAwaited := false // A request has had no answer yet, so no later one has.
	t.held = slices.DeleteFunc(t.held, func(r *request) bool {
		if r.checked < r.needs && !timeAwaited {
			r.checked = t.leader.TimeCheck(r.since)
		}
		ended := !inDoubt && r.mayGoOn(first) && t.resume(r, first)
		if !ended && t.host.Now.Sub(r.since) > answerWithin {
			t.refuse(r, t.errHeldTooLong(r))
			ended = true
		}
		if ended {
			t.free(r)
		} else if r.checked < r.needs && !timeAwaited {
			timeAwaited = r.checked == Unchecked
			t.leader.AskTime()
		}
		first = first && ended
		return ended
	})
}

// mayGoOn reports that a held request waits for no earlier one, no member and no worker.
func (r *request) mayGoOn(first bool) bool {
	if r.afterAll && !first {
		return false
	}
	for len(r.after) > 0 && r.after[0].ended {
		r.after[0], r.after = nil, r.after[1:]
	}
	return len(r.after) == 0 && r.checked >= r.needs && (r.work == nil || r.work.finished)
}

// resume reports whether a held request has ended. If it needs a worker, it gets one.
func (t *Term) resume(r *request, first bool) (ended bool) {
	if r.work == nil && r.place == longWorker && t.worksLong {
		return false
	}
	refusal := t.refusal(r.write)
	if startBy := r.write.StartBy; refusal == nil && startBy != 0 && t.host.Now.Add(t.host.Lost) > startBy {
		refusal = wire.Refuse(wire.Unavailable, "the write's deadline passed while it waited on the primary of shard %d", t.copy.ID)
	}
	if refusal != nil {
		t.refuse(r, refusal)
		return true
	}
	if t.advance(r) {
		return true
	}
	if r.mayGoOn(first) {
		t.startWork(r)
	}
	return false
}

func (t *Term) errHeldTooLong(r *request) *wire.Refusal {
	if r.checked < r.needs || t.leader.InDoubt() {
		return ErrNoTime(t.copy.ID)
	}
	return wire.Refuse(wire.Overloaded, "the write has waited too long for the disk, or behind long writes, on shard %d's primary", t.copy.ID)
}

// free gives up what a request that has ended had reserved. A worker that still has it works in vain.
func (t *Term) free(r *request) {
	for scope := range r.scopes() {
		left := t.reserved[scope]
		left.ops--
		if left.ops == 0 {
			delete(t.reserved, scope)
		} else {
			t.reserved[scope] = left
		}
	}
	r.dropWork()
	t.node.heldBytes -= r.bytes
	*r = request{ended: true}
}

// dropHeld refuses every held request.
func (t *Term) dropHeld(why string) {
	for _, r := range t.held {
		t.refuse(r, wire.Refuse(wire.Unavailable, "shard %d: %s", t.copy.ID, why))
		t.free(r)
	}
	t.held = nil
}
