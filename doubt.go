package cascade

import (
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

// widen words the failure of a write that has a RequestID. Any such call may be the repeat
// of one that has committed or still can, from this client or another. A refusal speaks only
// for the call that met it, so it must not tell the caller that the write never happens.
func widen(failure *Error) {
	if failure == nil {
		return
	}
	switch failure.Code {
	case wire.Unavailable, wire.Overloaded, wire.NoCopy, wire.NoAuth, wire.NoPerm:
		failure.Reason = failure.Refusal.Error() // With its word, which tells what to mend.
		failure.MakeUnknown()
	default: // Bad input, for which an earlier call was refused too.
	}
}

// namedFunc is the writtenFunc of a write that has a RequestID.
type namedFunc writtenFunc

func (done namedFunc) Receive(r *route.Result) {
	widen(r.Err)
	writtenFunc(done).Receive(r)
}
