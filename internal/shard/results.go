package shard

// Results yields each op's result and reply, and copies nothing. A write that has failed has none.
func (p PackedOutcome) Results(yield func(result int64, reply []byte) bool) {
	r := reader{rest: p}
	first := Failure(r.number())
	for first&^outcomeFlags == NoFailure && len(r.rest) > 0 {
		if !yield(r.result(first)) {
			return
		}
	}
}

// result reads one op's part of an outcome that began with first.
func (r *reader) result(first Failure) (result int64, reply []byte) {
	zigzag := r.number()
	if first&withReplies != 0 {
		reply = r.bytes()
	}
	return int64(zigzag>>1) ^ -int64(zigzag&1), reply
}

// Unlogged marks p as the outcome of a write that succeeded, changed nothing, and has no entry. It is for
// an outcome that Pack has just returned, and for a sender whose write has an Answered. No other knows the mark.
func (p PackedOutcome) Unlogged() PackedOutcome {
	p[0] |= byte(withoutEntry)
	return p
}

// Binds reports that the write's id is certainly in the log, so that every other attempt gets this outcome too.
// Otherwise the outcome holds only if it answers a Repeat, or if no other attempt was sent (W2).
func (p PackedOutcome) Binds() bool {
	r := reader{rest: p}
	return Failure(r.number())&^withReplies == NoFailure
}
