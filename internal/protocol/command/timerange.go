package command

import (
	"encoding/binary"
	"math"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// TimeRange is a condition on the primary's time of day. Servers of release 6e8a7280 send those, since they
// work out ahead what a transaction will do. Later ones send only Never.
//
// A range travels in the Value of an OpCheck.
type TimeRange struct {
	// From and To bound each end of the primary's time, and are included.
	From, To walltime.Span
}

const windowBytes = 4 * 8

// Never returns a TimeRange that does not hold, for a write that only asks for the time.
func Never() TimeRange { return TimeRange{From: walltime.Exactly(math.MaxInt64)} }

// Bind makes an OpCheck require the range too. If that holds, its result is the primary's time. Otherwise see Missed.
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

// Missed takes the results of a write that failed. If a range was the cause, it returns
// the primary's time.
func Missed(results []int64) (_ walltime.Span, missed bool) {
	if len(results) != 3 {
		return walltime.Span{}, false
	}
	return walltime.Span{Earliest: shard.WallTime(results[1]), Latest: shard.WallTime(results[2])}, true
}
