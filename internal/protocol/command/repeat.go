package command

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
)

// reused is the answer to a write whose id another one has taken.
var reused = shard.Outcome{Failure: shard.RequestReused, Results: []int64{0}}.Pack()

// Repeated returns the answer to a write whose id has been logged with some outcome (W2).
// A lone command is the same write in either dialect, and gets the first reply in its own.
func Repeated(ops []shard.Op, first shard.PackedOutcome) shard.PackedOutcome {
	if first.Answers(ops) {
		return first
	}
	if len(ops) != 1 || ops[0].Kind != shard.OpCommand || len(ops[0].Value) == 0 {
		return reused
	}
	if c := Of(&ops[0]); c != nil && c.Keys == StreamKeys { // Reword cannot turn its reply into a map.
		return reused
	}
	other := ops[0]
	other.Value = bytes.Clone(other.Value)
	if other.Value[0] = byte(shard.RESP2+shard.RESP3) - other.Value[0]; !first.Answers([]shard.Op{other}) {
		return reused
	}
	outcome := first.Unpack()
	for i, reply := range outcome.Replies {
		outcome.Replies[i] = Reword(ops[0].Value, reply)
	}
	return outcome.Pack()
}
