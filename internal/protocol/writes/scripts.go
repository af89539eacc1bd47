package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A script shows only as it runs whether it needs the time, and which keys it uses. Within a step it may use any key
// that no held request has reserved. On a worker it may use only what it has reserved itself. At any other key it stops,
// claims that key's tag, and starts over once every earlier request has ended. The run that stopped has had no effect.

// claims are the scopes that a request has reserved for its scripts. The list only grows, so a worker may share it.
type claims []command.Scope

// maxClaims bounds how often a script starts over. Its next claim is the whole shard.
const maxClaims = 16

// cover takes the scopes that an op must not swap places with.
func (c claims) cover(follows [2]command.Scope) bool {
	return slices.Contains(c, follows[0]) || slices.Contains(c, follows[1]) || slices.Contains(c, command.WholeShard)
}

// reach is the keys that an evaluation's scripts may use.
type reach struct {
	write  *shard.Write // All of the request.
	claims claims
	line   *line           // Nil on a worker.
	named  map[string]bool // The keys of the write, once they have been needed.
}

func (r *reach) has(key []byte) bool {
	_, follows := command.ScopesOf(&shard.Op{Key: key})
	if r.line != nil && !r.line.reserves(key) || r.claims.cover(follows) {
		return true
	}
	if r.named == nil {
		r.named = map[string]bool{}
		for _, op := range r.write.KeyByKey() {
			r.named[string(op.Key)] = r.named[string(op.Key)] || op.Kind != shard.OpDeleteTag
		}
	}
	return r.named[string(key)]
}

// Reach implements command.Guard.
func (e *evaluation) Reach(key []byte) {
	e.reached = append(e.reached, shard.Op{Kind: shard.OpPut, Key: key})
	if e.obstacle == none && !e.reach.has(key) {
		e.wanted = key
		e.stop(unreservedKey)
	}
}

// UseTime implements command.Guard.
func (e *evaluation) UseTime(startsLife bool) {
	switch {
	case e.obstacle != none:
	case startsLife && e.disputedUntil != 0:
		e.stop(disputedLife)
	case e.checked == Unchecked:
		e.needs = OneMember
		e.stop(uncheckedTime)
	}
}

// claim reserves a key's tag for a request, or the key if it has none. The later requests that touch it go behind
// this one, and whatever a worker has found for them is dropped. A script that is dropped would most likely come to claim the same,
// and drop all behind it again. So it takes the claim at once, and the scripts form one line.
func (t *Term) claim(r *request, key []byte) {
	before := len(r.claims)
	switch tag := shard.Tag(key); {
	case before >= maxClaims:
		r.claims = append(r.claims, command.WholeShard)
	case tag != nil:
		touches, _ := command.ScopesOf(&shard.Op{Kind: shard.OpDeleteTag, Key: tag})
		r.claims = append(r.claims, touches[:]...)
	default:
		touches, _ := command.ScopesOf(&shard.Op{Key: key})
		r.claims = append(r.claims, touches[0])
	}
	r.afterAll = true
	if r.turn == 0 {
		return
	}
	added, ahead := r.claims[before:], r
	for _, scope := range added {
		t.reserve(scope, r)
	}
	for _, later := range t.held {
		if later.turn <= r.turn || !later.meets(added) {
			continue
		}
		later.after = append(later.after, ahead)
		if later.work != nil && reachesFurther(later.next()) && !slices.Contains(later.claims, added[0]) {
			later.claims, later.afterAll, ahead = append(later.claims, added...), true, later
			for _, scope := range added {
				t.reserve(scope, later)
			}
		}
		later.dropWork()
	}
}

// reachesFurther reports that a write may use keys which it does not name.
func reachesFurther(w *shard.Write) bool {
	return slices.ContainsFunc(w.Ops, func(op shard.Op) bool { return op.Kind == shard.OpCommand && command.ReachesFurther(op.Value) })
}

// isOvertaken is the check of postmarks (W5) for the keys that a request's scripts have used without naming them.
func (t *Term) isOvertaken(r *request, e *evaluation) bool {
	if len(e.reached) == 0 {
		return false
	}
	return !t.node.postmarks.Admit(&shard.Write{Postmark: r.write.Postmark, Ops: e.reached}, r.since, t.beganAt)
}

// meets reports that a request has reserved one of some scopes.
func (r *request) meets(others claims) bool {
	for scope := range r.scopes() {
		if slices.Contains(others, scope) || scope == command.WholeShard || others[0] == command.WholeShard {
			return true
		}
	}
	return false
}

func (r *request) dropWork() {
	if r.work != nil {
		r.work.cancelled.Store(true)
		r.work = nil
	}
}

func isLoneScript(op shard.Op) bool {
	return op.Kind == shard.OpCommand && op.Number&shard.LoneScript != 0
}

// failIfCrowded turns an evaluation that is not short into a failure, if a shard.LoneScript shares it with other ops.
// The failure names an op that starts some caller's part, and not the first, so the sender tries again with fewer.
func (e *evaluation) failIfCrowded(ops []shard.Op) bool {
	if len(ops) == 1 || !slices.ContainsFunc(ops, isLoneScript) {
		return false
	}
	stoppedAt := len(ops) - 1
	if e.outcome.Failure != shard.NoFailure {
		stoppedAt = int(e.outcome.Results[0])
	}
	blamed := 0
	for i := 0; i < len(ops) && (i <= stoppedAt || blamed == 0 && !isLoneScript(ops[0])); i++ {
		if isLoneScript(ops[i]) {
			blamed = i
		}
	}
	e.effects, e.outcome = nil, shard.Outcome{Failure: shard.EffectsTooLarge, Results: []int64{int64(max(blamed, 1))}}
	return true
}
