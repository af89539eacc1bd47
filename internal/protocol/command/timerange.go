package command

import (
	"encoding/binary"
	"math"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// TimeRange is a condition on the primary's time of day. A node that works out ahead what a
// write will do cannot know that time. So it guesses, and lets the write happen only at the
// times which give the same result.
//
// A range travels in the Value of an OpCheck.
type TimeRange struct {
	// From and To bound each end of the primary's time, and are included.
	From, To walltime.Span
}

const windowBytes = 4 * 8

// AnyTime returns the TimeRange that always holds.
func AnyTime() TimeRange { return TimeRange{To: walltime.Exactly(math.MaxInt64)} }

// Never returns a TimeRange that does not hold, for a write that only asks for the time.
func Never() TimeRange { return TimeRange{From: walltime.Exactly(math.MaxInt64)} }

// Bind makes an OpCheck require the range too. See Began and Missed for its results.
func (r TimeRange) Bind(check *shard.Op) {
	check.Value, _ = binary.Append(nil, binary.LittleEndian, r) // Its size is fixed.
}

// timeRangeOf returns the range that an op is bound to, if it is.
func timeRangeOf(op *shard.Op) (r TimeRange, bound bool) {
	if op.Kind != shard.OpCheck || len(op.Value) != windowBytes {
		return TimeRange{}, false
	}
	_, err := binary.Decode(op.Value, binary.LittleEndian, &r)
	return r, err == nil
}

func (r TimeRange) holds(now walltime.Span) bool {
	return r.From.Earliest <= now.Earliest && now.Earliest <= r.To.Earliest && r.From.Latest <= now.Latest && now.Latest <= r.To.Latest
}

// Began takes the result of a bound check that held. It returns the time from which the
// write's lifetimes count, unless the primary ignored the range.
func Began(result int64) (_ shard.WallTime, told bool) { return shard.WallTime(result), result > 1 }

// Missed takes the results of a write that failed. If a range was the cause, it returns
// the primary's time.
func Missed(results []int64) (_ walltime.Span, missed bool) {
	if len(results) != 3 {
		return walltime.Span{}, false
	}
	return walltime.Span{Earliest: shard.WallTime(results[1]), Latest: shard.WallTime(results[2])}, true
}
