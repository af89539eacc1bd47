package wire

import (
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// untoldLag is how far a client's count may be behind without a reminder.
const untoldLag = 100 * time.Millisecond

// noCall is an id that no client counts up to.
const noCall CallID = math.MaxUint64

// Reminder tells one client the time, if its count has fallen behind (R4). Either its frame has waited or its
// clock has stopped, and only the client can tell which. A stop would hide an equal one of the server's.
type Reminder struct{ last Sent }

// For takes the last Sent that the client gave. It returns an answer to no call, or nil if none is due.
func (r *Reminder) For(sent Sent, arrival shard.Instant) *Response {
	fresh := sent != r.last
	if r.last = sent; !fresh || sent == Untold || arrival.Sub(sent.Latest) <= untoldLag {
		return nil
	}
	return &Response{Call: noCall, Verb: Time, Clock: arrival}
}
