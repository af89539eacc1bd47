package check

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	// chunkOps bounds one search. Porcupine's memory is quadratic in the
	// length of a history, so a key's is cut up in position order.
	// checkRealTime covers the order between chunks.
	chunkOps = 128
	// blindSteps bounds the search that ignores positions. It is exponential in
	// the number of concurrent writes, and a failover piles those up.
	blindSteps = 50_000
	// maxProofOps is how much of a failed chunk is shown.
	maxProofOps = 8
)

// step is an operation as the model sees it.
type step struct {
	touch
	index int // In position order, or -1 for a floating write.
}

// register is the model's state.
type register struct {
	value   history.Value
	settled bool // A chunk starts with any value.
	brief   bool // The value may expire.
	next    int  // The index that comes next, when following positions.
}

// search has porcupine look for a linearization of a key's writes and age-0
// reads, from values and times alone.
func (r *run) search(k *key) {
	var strong []touch
	for _, t := range k.placed {
		exact := t.item.Action == history.Saw && t.MaxAge == 0 && t.Kind != history.Feed && t.Kind != history.Dump
		if exact || t.item.Changes() {
			strong = append(strong, t)
		}
	}
	for chunk := range slices.Chunk(strong, chunkOps) {
		switch r.searchChunk(chunk, k.floating) {
		case porcupine.Illegal:
			r.fail(Linearizable, r.shrink(chunk, k.floating), "no order of the operations on key #%d explains their results", k.slot)
		case porcupine.Unknown:
			r.update(Linearizable, func(f *Finding) { f.Undecided++ })
		case porcupine.Ok:
		}
	}
}

// searchChunk falls back on the order of positions if the blind search takes
// too long. A linearization found either way is a linearization.
func (r *run) searchChunk(chunk, floating []touch) porcupine.CheckResult {
	left := time.Until(r.deadline)
	if left <= 0 {
		return porcupine.Unknown
	}
	ops := operations(chunk, floating)
	steps := 0
	blind := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			steps++
			ok, after := state.(register).apply(input.(step))
			return ok && steps <= blindSteps, after
		},
	}
	if result := porcupine.CheckOperationsTimeout(blind, ops, left); result != porcupine.Illegal || steps <= blindSteps {
		return result
	}
	guided := porcupine.Model{
		Init: blind.Init,
		Step: func(state, input, _ any) (bool, any) {
			before, s := state.(register), input.(step)
			if s.index >= 0 && s.index != before.next {
				return false, before
			}
			ok, after := before.apply(s)
			after.next = max(before.next, s.index+1)
			return ok, after
		},
	}
	return porcupine.CheckOperationsTimeout(guided, ops, left)
}

// operations adds to a chunk the floating writes that could explain something
// in it. They never return, so the search may also put them after everything.
func operations(chunk, floating []touch) []porcupine.Operation {
	var ops []porcupine.Operation
	var end history.Time
	for i, t := range chunk {
		returned := t.End
		if t.Result != history.OK && t.witness != nil {
			returned = t.witness.End
		}
		end = max(end, returned)
		ops = append(ops, porcupine.Operation{Input: step{t, i}, Call: int64(t.Start), Return: int64(returned)})
	}
	for _, w := range floating {
		seen := func(t touch) bool { return t.item.Value == w.item.Value }
		if w.Start <= end && (w.item.Action != history.Stored || slices.ContainsFunc(chunk, seen)) {
			ops = append(ops, porcupine.Operation{Input: step{w, -1}, Call: int64(w.Start), Return: math.MaxInt64})
		}
	}
	return ops
}

func (s register) apply(op step) (bool, register) {
	after := register{value: op.item.Value, settled: true, brief: op.item.Action == history.StoredBrief}
	switch op.item.Action {
	case history.Saw:
		after.brief = after.value != history.Absent && (s.brief || !s.settled)
		return !s.settled || after.value == s.value || s.brief && after.value == history.Absent, after
	case history.Added:
		if op.item.Value == history.Absent { // The sum was not returned.
			return true, register{value: s.value + 1, settled: s.settled}
		}
		return !s.settled || after.value == s.value+1, after
	}
	return true, after
}

// shrink cuts a failed chunk down to a short stretch that still fails.
func (r *run) shrink(chunk, floating []touch) proof {
	fails := func(part []touch) bool { return r.searchChunk(part, floating) == porcupine.Illegal }
	for len(chunk) > 1 && fails(chunk[:len(chunk)-1]) {
		chunk = chunk[:len(chunk)-1]
	}
	for len(chunk) > 1 && fails(chunk[1:]) {
		chunk = chunk[1:]
	}
	var ops proof
	for i, t := range chunk {
		if i < maxProofOps/2 || i >= len(chunk)-maxProofOps/2 {
			ops = append(ops, t.Op)
		}
	}
	return ops
}
