package mutate

import (
	"encoding/binary"
	"math"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Window is a condition on the primary's time of day. A node that works out ahead what a
// write will do cannot know that time. So it guesses, and lets the write happen only at the
// times which give the same result.
//
// A window travels in the Value of an OpCheck.
type Window struct {
	// From and To bound each end of the primary's time, and are included.
	From, To walltime.Span
}

const windowBytes = 4 * 8

// AnyTime returns the Window that always holds.
func AnyTime() Window { return Window{To: walltime.Exactly(math.MaxInt64)} }

// Never returns a Window that does not hold, for a write that only asks for the time.
func Never() Window { return Window{From: walltime.Exactly(math.MaxInt64)} }

// Bind makes an OpCheck require the window too. See Began and Missed for its results.
func (w Window) Bind(check *shard.Op) {
	check.Value, _ = binary.Append(nil, binary.LittleEndian, w) // Its size is fixed.
}

// windowOf returns the window that an op is bound to, if it is.
func windowOf(op *shard.Op) (w Window, bound bool) {
	if op.Kind != shard.OpCheck || len(op.Value) != windowBytes {
		return Window{}, false
	}
	_, err := binary.Decode(op.Value, binary.LittleEndian, &w)
	return w, err == nil
}

func (w Window) holds(now walltime.Span) bool {
	return w.From.Earliest <= now.Earliest && now.Earliest <= w.To.Earliest && w.From.Latest <= now.Latest && now.Latest <= w.To.Latest
}

// Began takes the result of a bound check that held. It returns the time from which the
// write's lifetimes count, unless the primary ignored the window.
func Began(result int64) (_ shard.WallTime, told bool) { return shard.WallTime(result), result > 1 }

// Missed takes the results of a write that failed. If a window was the cause, it returns
// the primary's time.
func Missed(results []int64) (_ walltime.Span, missed bool) {
	if len(results) != 3 {
		return walltime.Span{}, false
	}
	return walltime.Span{Earliest: shard.WallTime(results[1]), Latest: shard.WallTime(results[2])}, true
}
