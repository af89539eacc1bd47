package cascade

import (
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Error is the type of every failed call. It has the fields Code, Reason, Shard
// and Node. Match its kind with errors.Is, and reach it with errors.As. A call
// that ran out of time or was cancelled also matches the context's error.
type Error = route.Error

// The kinds of Error. Only after ErrUnknown may a failed write still commit.
var (
	ErrStale       error = route.Word(wire.Stale)       // No copy had a proof young enough.
	ErrBehind      error = route.Word(wire.Behind)      // No copy had applied the position.
	ErrNoCopy      error = route.Word(wire.NoCopy)      // The node named by Local does not hold the shard.
	ErrConflict    error = route.Word(wire.Conflict)    // A condition failed.
	ErrUnavailable error = route.Word(wire.Unavailable) // No node took the request in time.
	ErrOverloaded  error = route.Word(wire.Overloaded)  // A queue was full. Slow down.
	ErrUnknown     error = route.Word(wire.Unknown)     // Repeat the write with the same RequestID to find out.
	ErrTooLarge    error = route.Word(wire.TooLarge)    // Past a limit on size.
	ErrInvalid     error = route.Word(wire.Invalid)     // Bad input; ERR in RESP.
	ErrNoAuth      error = route.Word(wire.NoAuth)      // No valid access token.
	ErrNoPerm      error = route.Word(wire.NoPerm)      // The access token does not allow this.
	ErrTrimmed     error = route.Word(wire.Trimmed)     // No log still holds the position that a Watch asked for.
	ErrWrongType   error = route.Word(wire.WrongType)   // The key holds another type than the call is for.
)

// ErrClosed also matches calls that Close ended, and those made after it.
var ErrClosed = route.ErrClosed

func invalid(format string, args ...any) error {
	return &Error{Refusal: *wire.Refuse(wire.Invalid, format, args...)}
}
