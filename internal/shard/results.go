package shard

// Results yields each op's result and reply, and copies nothing. A write that has failed has none.
func (p PackedOutcome) Results(yield func(result int64, reply []byte) bool) {
	r := reader{rest: p}
	first := Failure(r.number())
	for first&^withReplies == NoFailure && len(r.rest) > 0 {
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
