package route

import (
	"bytes"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Plan says how to carry out one request. The zero Plan is the usual one.
type Plan struct {
	// Timeout bounds all attempts together. Zero means DefaultTimeout, and a
	// write gets MaxWriteTimeout at most.
	Timeout time.Duration
	// StartWithin, if set, marks a bulk write, which may start for only so long. See bulk.go.
	StartWithin time.Duration
	// Node, if set, gets the only attempt, which is never held back to share a frame.
	Node shard.NodeID
	// Session, if set, raises a Get's or Scan's least position, and observes
	// the position of the answer to a Get, Scan or Change.
	Session *Session
	// Wanted, if set, is for a write whose caller may leave before the timeout. It is asked under
	// the router's lock before each late repeat, and the attempts are brief. See brief.go.
	Wanted func() bool
	// Postmark, if set beside Wanted, gives a write its postmark, and a new one whenever it has been overtaken. The
	// write fails if that yields no later than the last. See postmark.go.
	Postmark func(grace time.Duration) shard.Postmark
	// Stopped, if set beside Postmark, is told that the clock may have stopped since the write's postmark,
	// before Postmark and Wanted are asked again. See stops.go.
	Stopped func()
	// AskAlways has Wanted asked before quick repeats too. They only seem quick if a pause has stopped the clock.
	AskAlways bool
	// Audience, if set, is for a Get with queries. It is asked under the router's lock. Do takes it from its context.
	Audience Audience
	// Keeps, if set, is shown the answer before Do copies it. If it reports false, Do fails with ErrUnkept.
	Keeps func(*wire.Response) bool
	// Single says that a read is all that its caller submits before it waits. Submit may then send it itself.
	Single bool
	// FurtherCallers is how many more callers share a read. They show whether holding it back slows its callers.
	FurtherCallers int
	// Relayed says that the caller is another router, which stops listening at the same deadline. A call
	// that has met a refusal then ends a little sooner, so that the other learns of it.
	Relayed bool
}

// Result is how a call ended.
type Result struct {
	// Response is the answer if Err is nil. A write whose condition failed has
	// an answer: see wire.Explain.
	Response wire.Response
	Shard    shard.ID
	Node     shard.NodeID // Who answered.
	Err      *Error
}

// Clone returns a Result that shares no memory with the connection.
func (r *Result) Clone() Result {
	own := *r
	answer := &own.Response
	answer.Outcome, answer.Document = bytes.Clone(answer.Outcome), bytes.Clone(answer.Document)
	answer.Rows, answer.Entries = slices.Clone(answer.Rows), slices.Clone(answer.Entries)
	new(Keeper).Detach(answer.Rows, 0)
	answer.Parts = slices.Clone(answer.Parts)
	for i := range answer.Parts {
		answer.Parts[i].Outcome = bytes.Clone(answer.Parts[i].Outcome)
	}
	for i, e := range answer.Entries {
		answer.Entries[i], _ = shard.ParseEntry(bytes.Clone(e.Bytes())) // These bytes parsed once already.
	}
	return own
}

// Reply returns a forwarded write's end, as the answer to the client's own call.
func (r *Result) Reply(call wire.CallID) wire.Response {
	if r.Err != nil {
		return wire.Response{Call: call, Verb: wire.Change, Refusal: r.Err.Refusal}
	}
	response := r.Response
	response.Call, response.Forwarded = call, true
	return response
}

// Keeper moves rows' keys and values out of a connection's buffer. Small ones share
// an allocation, so a caller that keeps one holds sharedBytes at most.
type Keeper struct{ room []byte }

const sharedBytes = 4 << 10

// Detach moves some rows, and is told how many more will follow.
func (k *Keeper) Detach(rows []shard.Row, more int) {
	left := 0
	for i := range rows {
		left += len(rows[i].Key) + len(rows[i].Value)
	}
	left += left / max(1, len(rows)) * more
	for i := range rows {
		row := &rows[i]
		row.Key, row.Value = k.keep(row.Key, left), k.keep(row.Value, left-len(row.Key))
		left -= len(row.Key) + len(row.Value)
	}
}

// keep copies the first of some bytes that are left.
func (k *Keeper) keep(b []byte, left int) []byte {
	if len(b) == 0 || len(b) > sharedBytes/4 {
		return bytes.Clone(b)
	}
	if len(b) > len(k.room) {
		k.room = make([]byte, min(left, sharedBytes))
	}
	n := copy(k.room, b)
	b, k.room = k.room[:n:n], k.room[n:]
	return b
}

// Receiver is told how a call ended, exactly once. It runs on one of the
// router's goroutines, or inside Submit, Cancel or Close. It may submit, and
// must not block. The Result and its bytes last only until it returns.
type Receiver interface{ Receive(*Result) }

// ReceiverFunc makes a Receiver of a function.
type ReceiverFunc func(*Result)

// Receive calls f.
func (f ReceiverFunc) Receive(r *Result) { f(r) }
